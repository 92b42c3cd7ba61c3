"""A mapping that is too large for the daemon to keep every page's twin in memory does not replace a byte that another mount has written and synced.
Its stores are saved too.
"""
import mmap
import os

SIZE = 80 << 20
LATE = SIZE - 20000


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"." * SIZE)
    pages, there = mmap.mmap(os.open(a / "file", os.O_RDWR), 0), os.open(b / "file", os.O_RDWR)
    assert pages.find(b"m") == -1
    pages[LATE - 8192] = ord("m")
    pages.flush()
    rig.expect(os.pread(there, 2, LATE - 8192) == b"m.", "a store into a page that nobody else changed is missing")
    assert pages.find(b"w", 0) == -1
    pages[LATE] = ord("m")
    os.pwrite(there, b"w", LATE + 1), os.fsync(there)
    pages.flush()
    rig.expect(os.pread(there, 1, LATE) == b"m", "the store is lost, and msync succeeded")
    rig.expect(os.pread(there, 1, LATE + 1) == b"w", "the page has replaced another mount's write")
