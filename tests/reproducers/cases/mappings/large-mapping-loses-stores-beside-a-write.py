"""A store far into a mapping of over 64 MiB is kept, though another mount writes other bytes of its page before it is written back.

The control is a page near the start.
"""
import mmap
import os

from lost_tokens import succeeds

SIZE = 96 << 20


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    for name, at in ("control", 0), ("far", SIZE - (1 << 20)):
        (b / name).write_bytes(b"." * SIZE)
        pages, there = mmap.mmap(os.open(a / name, os.O_RDWR), 0), os.open(b / name, os.O_RDWR)
        assert pages.find(b"m") < 0
        pages[at] = ord("m")
        os.pwrite(there, b"w", at + 1), os.fsync(there)
        is_saved = succeeds(pages.flush) and os.pread(there, 2, at) == b"mw"
        assert name != "control" or is_saved, "the control failed"
        rig.expect(is_saved, "a store was lost beside another mount's write")
