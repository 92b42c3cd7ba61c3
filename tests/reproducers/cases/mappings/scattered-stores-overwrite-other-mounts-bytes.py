"""A mapping makes tens of thousands of separate stores, which the kernel writes back. Another mount writes and syncs a byte between two of them, and that byte stays."""
import mmap
import os

SIZE = 80000


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"." * SIZE)
    here, there = os.open(a / "file", os.O_RDWR), os.open(b / "file", os.O_RDWR)
    pages = mmap.mmap(here, 0)
    pages[::2] = b"m" * (SIZE // 2)
    os.pread(here, SIZE, 0)  # This has the pages written back.
    os.pwrite(there, b"w", SIZE - 3), os.fsync(there)
    pages.flush()
    rig.expect(os.pread(there, 2, SIZE - 4) == b"mw", "the page has replaced another mount's write")
