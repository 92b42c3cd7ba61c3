"""If stores through a mapping do not fit the quota, no close fails whose descriptor cannot have made them.

That is one with O_WRONLY, or one that was opened after the last page had been filled. The writer's own close does fail.
"""
import contextlib
import mmap
import os

SIZE = 8 << 20


def closes(file):
    with contextlib.suppress(OSError):
        os.close(file)
        return True


def run(rig):
    rig.start("--quota", "4MiB", latency="5")
    a = rig.mount("a")
    writer = os.open(a / "file", os.O_RDWR | os.O_CREAT)
    os.ftruncate(writer, SIZE), os.fsync(writer)
    early = os.open(a / "file", os.O_WRONLY)
    pages = mmap.mmap(writer, 0)
    pages[:] = b"x" * SIZE
    late = os.open(a / "file", os.O_RDWR)
    rig.expect(closes(early), "the close of a descriptor with O_WRONLY failed")
    rig.expect(closes(late), "the close of a descriptor that was opened after the stores failed")
    rig.expect(not closes(writer), "the writer's close succeeded")
