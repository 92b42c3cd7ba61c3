"""While the store is down, a program's own touch of a mapped page waits for the whole outage, and so does a sendfile of that page.

The fault holds the page's lock, and failing it would kill its program (journal/bugs/waiting-fault-outwaits-deadline.md).
"""
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

TIMEOUT = 120
BOUND = 45


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    (a / "file").write_bytes(b"old")
    file = os.open(a / "file", os.O_RDONLY)
    pages = mmap.mmap(file, 0, prot=mmap.PROT_READ)
    assert pages[:] == b"old"
    rig.control(down=True)
    time.sleep(3)
    if not (child := os.fork()):
        os._exit(pages[:] != b"old")
    time.sleep(1)
    sending = ThreadPoolExecutor().submit(os.sendfile, os.memfd_create("sink"), file, 0, 3)
    rig.expect(wait([sending], BOUND).done, f"the sendfile is still waiting after {BOUND} s")
    rig.control(down=False)
    assert os.waitpid(child, 0)[1] == 0, "the fault did not outlast the outage"
