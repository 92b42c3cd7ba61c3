"""If the daemon cannot see its callers, a program whose fault is waiting out an outage cannot be killed, given MADV_RANDOM.

The kernel's INTERRUPT is the same for every signal, and failing the fault after one that is handled could bring SIGBUS.
"""
import mmap
import os
import signal
import time


def run(rig):
    rig.start(latency="5")
    (rig.mount("maker") / "file").write_bytes(b"old")
    rig.umount("maker")
    a = rig.mount("a", prefix=rig.container())
    pages = mmap.mmap(os.open(a / "file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    pages.madvise(mmap.MADV_RANDOM)
    assert pages[:] == b"old"
    rig.control(down=True)
    time.sleep(3)
    if not (child := os.fork()):
        os._exit(pages[0])
    time.sleep(1)
    os.kill(child, signal.SIGKILL)
    time.sleep(5)
    rig.expect(os.waitpid(child, os.WNOHANG)[0], "the program is still there 5 s after SIGKILL")
    rig.control(down=False)
