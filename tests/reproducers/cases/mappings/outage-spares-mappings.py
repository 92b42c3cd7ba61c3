"""A program that has a file mapped outlives an outage of the store that is longer than any call waits, and its earlier stores are kept.
Its pages are taken away as the mount's read lease ends, so its next fault waits, where an error would kill it.
"""
import mmap
import os
import time

TIMEOUT = 300


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"." * 100)
    pages = mmap.mmap(os.open(b / "file", os.O_RDWR), 100)
    if not (child := os.fork()):
        while not (rig.home / "over").exists():
            pages[0] = pages[0] % 100 + 1
            pages[1:7] = b"stored"
            time.sleep(0.01)
        pages.flush()
        os._exit(0)
    time.sleep(1)
    pages[50:54] = b"once"
    rig.control(down=True)
    # The kernel tries a failed read twice more, and each would wait for 40 s.
    time.sleep(130)
    rig.control(down=False)
    (rig.home / "over").touch()
    status = os.waitpid(child, 0)[1]
    rig.expect(status == 0, f"the program ended with status {status}")
    saved = (a / "file").read_bytes()
    rig.expect((saved[1:7], saved[50:54]) == (b"stored", b"once"), f"the file holds {saved}")
