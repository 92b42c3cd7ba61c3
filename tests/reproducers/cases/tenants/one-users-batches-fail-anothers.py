"""A user who begins all the batches that they may, and loses a store, does not make another's `tarn run` fail."""
import contextlib
import fcntl
import mmap
import os
import resource
import subprocess

SIZE, BEGIN_BATCH = 8 << 20, 0x80085410


def run(rig):
    rig.start("--quota", "4MiB", latency="5")
    a = rig.mount("a")
    (a / "eve").mkdir(0o700), os.chown(a / "eve", 2000, 2000)

    def take_batches():
        resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
        with contextlib.suppress(BlockingIOError):
            while os.environ.get("CONTROL") != "1":
                fcntl.ioctl(os.open(a / "eve", os.O_RDONLY), BEGIN_BATCH, bytes(8))

    def lose_a_store():
        file = os.open(a / "eve/file", os.O_RDWR | os.O_CREAT)
        os.ftruncate(file, SIZE)
        with mmap.mmap(file, SIZE) as pages:
            pages[:] = b"x" * SIZE
        with contextlib.suppress(OSError):
            os.close(file)
        os.unlink(a / "eve/file")

    rig.tenant(2000, take_batches)
    job = subprocess.Popen([rig.binary, "run", ".", "--", "sh", "-c", "echo work > file; echo; read line"], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    job.stdout.readline()
    rig.tenant(2000, lose_a_store)
    job.communicate(b"\n", timeout=60)
    assert (a / "file").read_text() == "work\n"
    rig.expect(job.returncode == 0, f"a run that lost nothing gave {job.returncode}")
