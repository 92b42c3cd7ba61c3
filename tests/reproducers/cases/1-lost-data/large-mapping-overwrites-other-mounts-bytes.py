"""Once a mount has read over 64 MiB of pages that could be stored to, a further page is written back whole, over a byte that another mount has written and synced.

Cause: the twins that tell a store from the rest of its page are kept in memory, and are bounded (crates/fuse/src/nodes/twins.rs).
Fix: keep the rest on the local disk, and forget the twins of pages that the kernel has dropped.
"""
import mmap
import os

SIZE = 80 << 20


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"." * SIZE)
    pages, there = mmap.mmap(os.open(a / "file", os.O_RDWR), 0), os.open(b / "file", os.O_RDWR)
    assert pages.find(b"m") == -1
    pages[SIZE - 1] = ord("m")
    os.pwrite(there, b"w", SIZE - 2), os.fsync(there)
    pages.flush()
    rig.expect(os.pread(there, 2, SIZE - 2) == b"wm", "the page has replaced another mount's write")
