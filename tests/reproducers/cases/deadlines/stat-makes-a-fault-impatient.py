"""A fault on a revoked page waits out an outage even if its file was looked at in the last moments of the read lease.

The other kind of wait has a deadline, and ends in SIGBUS. It cannot be killed either, which tells the two apart sooner.
"""
import mmap
import os
import signal
import time


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    (a / "file").write_bytes(b"old")
    file = os.open(a / "file", os.O_RDONLY)
    pages = mmap.mmap(file, 0, prot=mmap.PROT_READ)
    pages.madvise(mmap.MADV_RANDOM)
    assert pages[:] == b"old"
    if not os.fork():
        try:
            while True:
                os.fstat(file)
                time.sleep(0.02)
        finally:
            os._exit(0)
    rig.control(down=True)
    time.sleep(3)
    if not (child := os.fork()):
        os._exit(pages[0])
    time.sleep(1)
    os.kill(child, signal.SIGKILL)
    deadline = time.monotonic() + 10
    while not os.waitpid(child, os.WNOHANG)[0]:
        if not rig.expect(time.monotonic() < deadline, "the program is still there 10 s after SIGKILL"):
            break
        time.sleep(0.1)
    rig.control(down=False)
