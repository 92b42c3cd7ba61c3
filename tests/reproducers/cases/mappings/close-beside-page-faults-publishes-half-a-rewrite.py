"""A rewrite through a mapping is committed half-way by the close of an unused O_RDWR descriptor, if a page was filled while that was open.

Cause: that descriptor may have been mapped too, and a close must save its stores (journal/bugs/idle-close-publishes-half-a-mapped-rewrite.md).
"""
import mmap
import os

OLD = b"o" * 8192


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_bytes(OLD)
    file, idle = os.open(a / "file", os.O_RDWR | os.O_TRUNC), os.open(a / "file", os.O_RDWR)
    os.ftruncate(file, len(OLD))
    pages = mmap.mmap(file, 0)
    pages[:4] = b"half"
    os.close(idle)
    rig.expect((b / "file").read_bytes() == OLD, "another mount reads half of the rewrite")
