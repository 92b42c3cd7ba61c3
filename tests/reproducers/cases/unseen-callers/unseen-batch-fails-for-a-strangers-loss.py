"""Under a daemon in another pid namespace, `tarn batch` exits with 125 though it has saved everything, if the quota refuses another user's stores.

So any user of the mount can fail every batch. The control is a daemon that sees the command.

Such a batch answers for all of the mount's losses, since its processes cannot be told from the rest. Their user could be.
"""
import contextlib
import mmap
import subprocess


def overfill(path):
    with contextlib.suppress(OSError), open(path, "w+b", 0) as file:
        file.truncate(40 << 20)
        with mmap.mmap(file.fileno(), 0) as pages:
            pages[:] = b"x" * len(pages)
    path.unlink()


def run(rig):
    rig.start("--quota", "20MB")
    for a in rig.mount("control"), rig.mount("unseen", prefix=rig.container()):
        a.chmod(0o1777)
        batch = subprocess.Popen([rig.binary, "batch", a, "--", "sh", "-c", ': >"$0"; echo; read go', a / "file"],
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        batch.stdout.readline()
        rig.tenant(1000, lambda: overfill(a / "sparse"))
        batch.communicate(b"\n")
        assert a.name != "control" or batch.returncode == 0, "the control failed"
        rig.expect(batch.returncode == 0, f"the batch exited with {batch.returncode}")
