"""The unlock of an exclusive lock fails if its file has lost writes meanwhile."""
import contextlib
import fcntl
import mmap
import os
import signal
import time

from lost_extensions import rejoin


def run(rig):
    rig.start("--quota", "1MB", latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    is_struck = not os.environ.get("CONTROL")

    def unlock(lock, name):
        with contextlib.suppress(OSError):
            fcntl.flock(lock, fcntl.LOCK_UN)
            found = (b / name).read_bytes()[:4]
            rig.expect(found == b"work", f"the unlock of the {name} file succeeded, but it holds {found}")

    writer, lock = os.open(a / "written", os.O_WRONLY | os.O_CREAT), os.open(a / "written", os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    os.write(writer, b"work")
    if is_struck:
        os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(1)
    unlock(lock, "written")

    rejoin(rig)
    lock, filler = (os.open(a / name, os.O_RDWR | os.O_CREAT) for name in ("mapped", "filler"))
    os.ftruncate(lock, 65536)
    with contextlib.suppress(OSError):
        while is_struck:
            os.write(filler, bytes(4096))
    fcntl.flock(lock, fcntl.LOCK_EX)
    pages = mmap.mmap(lock, 0)
    pages[:] = b"work" * 16384
    unlock(lock, "mapped")
