"""A program that is killed during a large write through io_uring leaves the start of it, as it does on a local disk.

Kind: lost-data
Cause: a ring's entry may have been used again, so nothing shows how long the call is. To refuse it would break Node (journal/what-a-queue-hides.md).
Control: the same on the local disk, which must cut it short too.
"""
import ctypes
import os
import signal

SIZE = 256 << 20


def kill_writer(uring, path, content):
    path.write_bytes(b"")
    if (child := os.fork()) == 0:
        uring(1, os.open(path, os.O_WRONLY), content, SIZE, ctypes.c_long(0), 0)
        os._exit(0)
    while path.stat().st_size == 0:
        pass
    os.kill(child, signal.SIGKILL)
    os.waitpid(child, 0)
    while (size := len(path.read_bytes())) != path.stat().st_size:
        pass
    return size


def run(rig):
    rig.start(latency="5")
    place = rig.home if os.environ.get("CONTROL") else rig.mount("a")
    size = kill_writer(rig.uring(), place / "file", b"n" * SIZE)
    rig.expect(size in (0, SIZE), f"the file has {size} bytes of a write of {SIZE}")
