"""A rewrite through a mapping stays uncommitted if a descriptor that cannot be mapped, such as that of `touch`, is closed while the stores go on.
"""
import mmap
import os

OLD = b"o" * (16 << 20)


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_bytes(OLD)
    file = os.open(a / "file", os.O_RDWR | os.O_TRUNC)
    os.ftruncate(file, len(OLD))
    pages = mmap.mmap(file, 0)
    idle = os.open(a / "file", os.O_WRONLY)
    pages[:4] = b"half"
    os.close(idle)
    rig.expect((b / "file").read_bytes() == OLD, "another mount reads half of the rewrite")
    pages[-4:] = b"rest"
    pages.close(), os.close(file)
    rig.expect((b / "file").read_bytes() == b"half" + bytes(len(OLD) - 8) + b"rest", "the rewrite is not whole")
