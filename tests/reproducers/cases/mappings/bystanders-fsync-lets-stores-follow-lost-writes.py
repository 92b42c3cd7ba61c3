"""A program whose writes have been thrown away commits no later store until it has been told, even if a program that cannot have stored has synced the file.

The later store may be the mark that says that the lost writes are there.
"""
import contextlib
import mmap
import os

from lost_tokens import append_during_stall

SIZE = 1 << 16


def run(rig):
    rig.start(latency="0")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_bytes(b"." * SIZE)
    file = os.open(a / "file", os.O_RDWR)
    pages = mmap.mmap(file, 0)
    there = os.open(b / "file", os.O_RDWR | os.O_APPEND)
    os.pwrite(file, b"record", SIZE)
    append_during_stall(rig, "a", there)
    with contextlib.suppress(OSError):
        os.fsync(os.open(a / "file", os.O_RDONLY))
        raise AssertionError("there was no conflict")
    pages[:4] = b"done"
    with contextlib.suppress(OSError):
        os.fsync(file)
    rig.expect(os.pread(there, 4, 0) == b"....", "the store was committed without the write that came before it")
