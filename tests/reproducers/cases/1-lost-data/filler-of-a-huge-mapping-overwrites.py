"""A file is shortened, and a mapping stores a byte in each of 128 MiB of pages. Another mount then syncs a byte in the last page, and the commit puts the old one back.

Cause: a truncated file is not committed early, and its filler is tracked in no more than 16 MiB of memory (crates/fs/src/filler.rs).
"""
import mmap
import os

SIZE = 128 << 20


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"." * (SIZE + 1))
    here, there = os.open(a / "file", os.O_RDWR), os.open(b / "file", os.O_RDWR)
    os.ftruncate(here, SIZE)
    pages = mmap.mmap(here, 0)
    pages[::4096] = b"m" * (SIZE // 4096)
    os.pread(here, SIZE, 0)  # This has the pages written back.
    os.pwrite(there, b"w", SIZE - 2), os.fsync(there)
    pages.flush()
    rig.expect(os.pread(there, 1, SIZE - 2) == b"w", "the other mount's byte is gone")
