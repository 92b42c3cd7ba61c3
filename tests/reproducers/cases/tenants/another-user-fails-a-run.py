"""A user who takes on the tag of another's run or batch is no member, and cannot fail it."""
import mmap
import os
import resource
import subprocess

from processes import every_pid, proc

SIZE, RLIMIT_LOCKS = 8 << 20, 10


def run(rig):
    rig.start("--quota", "4MiB", latency="5")
    a = rig.mount("a")
    for name, user in ("alice", 1000), ("eve", 2000):
        (a / name).mkdir(0o700)
        os.chown(a / name, user, user)
    for kind in "batch", "run":
        job = subprocess.Popen(["setpriv", "--reuid=1000", "--regid=1000", "--clear-groups", rig.binary, kind, a / "alice", "--", "sh", "-c",
                                f"echo work > {a}/alice/{kind}; echo started; read line; echo finished"],
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env={"PATH": os.defpath}, cwd="/")
        assert job.stdout.readline() == "started\n", job.stderr.read()

        def lose_a_write():
            texts = [proc(pid, "limits") for pid in every_pid() if "\nUid:\t1000\t" in proc(pid, "status")]
            limits = [it.split("Max file locks")[1].split()[0] for it in texts if it]
            tag, = {int(it) % (1 << 63) for it in limits if it != "unlimited"}  # A keeper adds the top bit.
            if not os.environ.get("CONTROL"):
                resource.setrlimit(RLIMIT_LOCKS, (tag, resource.RLIM_INFINITY))
            file = os.open(a / "eve" / kind, os.O_RDWR | os.O_CREAT)  # noqa: B023
            os.ftruncate(file, SIZE)
            with mmap.mmap(file, SIZE) as pages:
                pages[:] = b"x" * SIZE
            try:
                os.close(file)
            except OSError:
                return os.unlink(a / "eve" / kind)  # noqa: B023
            raise AssertionError("no write was lost")

        rig.tenant(2000, lose_a_write)
        output, errors = job.communicate("\n")
        assert (a / "alice" / kind).read_text() == "work\n"
        rig.expect((job.returncode, output) == (0, "finished\n"), f"tarn {kind} gave {job.returncode}:{errors.split(':')[1] if errors else ''}")
