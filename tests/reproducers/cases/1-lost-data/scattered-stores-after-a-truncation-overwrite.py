"""A file is shortened, and before that is committed, a mapping makes over 16,384 separate stores to it. Another mount writes and syncs a byte between two of them.
The commit puts the old byte back.

Cause: the filler between the stores is bounded (crates/fs/src/filler.rs), and a file with a staged truncation is not committed to make room, lest a rewrite be seen half done.
The twins that find the stores are bounded too, at about 2 GiB of pages.
Fix: keep a bitmap for each page in place of its stretches, and keep both on the local disk beyond the bounds.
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
