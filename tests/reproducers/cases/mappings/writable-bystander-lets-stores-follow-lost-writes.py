"""A program whose writes have been thrown away commits no later store until it has been told, even if another has opened the file for writing and synced it.

That other descriptor could be mapped, but none of the lost writes can have been its own.
"""
import contextlib
import mmap
import os

from lost_tokens import append_during_stall

SIZE = 1 << 16


def run(rig):
    rig.start(latency="0")
    b, a = rig.mount("b"), rig.mount("a")
    for when in "before", "after":
        (a / when).write_bytes(b"." * SIZE)
        bystander = os.open(a / when, os.O_RDWR) if when == "before" else None
        file = os.open(a / when, os.O_RDWR)
        pages = mmap.mmap(file, 0)
        there = os.open(b / when, os.O_RDWR | os.O_APPEND)
        os.pwrite(file, b"record", SIZE)
        append_during_stall(rig, "a", there)
        with contextlib.suppress(OSError):
            os.fsync(bystander or os.open(a / when, os.O_RDWR))
            raise AssertionError("there was no conflict")
        pages[:4] = b"done"
        with contextlib.suppress(OSError):
            os.fsync(file)
        rig.expect(os.pread(there, 4, 0) == b"....", f"with another descriptor opened {when} the write, the store was committed without it")
