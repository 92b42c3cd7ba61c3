"""A file is shortened, and before that is committed, a mapping makes 40,000 separate stores to it. A byte that another mount writes and syncs between two of them is kept.
"""
import mmap
import os

SIZE = 80000


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"." * (SIZE + 1))
    here, there = os.open(a / "file", os.O_RDWR), os.open(b / "file", os.O_RDWR)
    os.ftruncate(here, SIZE)
    pages = mmap.mmap(here, 0)
    pages[::2] = b"m" * (SIZE // 2)
    os.pread(here, SIZE, 0)  # This has the pages written back.
    os.pwrite(there, b"w", SIZE - 3), os.fsync(there)
    pages.flush()
    rig.expect(os.pread(there, 2, SIZE - 4) == b"mw", "the page has replaced another mount's write")
