"""A store is written back in an outage, after another mount has committed other bytes of its page.

The pause keeps the daemon from getting the store while it still has its read lease.
"""
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor


def commit_beside_mapper(*files):
    """Closes `files`, and returns once they are stored. The closes go on to wait for a mapping's mount, so this gives their future."""
    pool = ThreadPoolExecutor(len(files) + 1)
    closed = pool.submit(list, pool.map(os.close, files))
    time.sleep(6)
    return closed


def store_beside(rig, put):
    """The other mount calls `put` as it would `os.pwrite`, and that leaves the bytes staged."""
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"." * 8192)
    pages = mmap.mmap(os.open(b / "file", os.O_RDWR), 0)
    pages[0] = ord("x")
    other = os.open(a / "file", os.O_RDWR)
    _kept = put(other, b"other", 100)
    rig.pause("b")
    closed = commit_beside_mapper(other)
    rig.control(down=True)
    time.sleep(2)
    rig.resume("b")
    time.sleep(46)
    rig.control(down=False)
    try:
        pages.flush()
    except OSError as error:
        rig.expect(False, f"msync failed after the outage: {error.strerror}")
    closed.result()
    found = (a / "file").read_bytes()
    rig.expect(found.startswith(b"x"), "the store is lost")
    assert b"other" in found, "the other mount's bytes are gone"
