"""A close commits its descriptor's stores even if those needed no page fault of their own, and were written back through another descriptor.

The other one is mapped later and reads the page in. That holds while a truncation is staged, too.
"""
import mmap
import os


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    kept = []
    for flags in 0, os.O_TRUNC:
        name = f"file-{flags}"
        (a / name).write_bytes(b"old" + bytes(8189))
        other = os.open(a / name, os.O_RDWR | flags)
        if flags:
            os.ftruncate(other, 8192)
        file = os.open(a / name, os.O_RDWR)
        pages = mmap.mmap(file, 0)
        kept.append(mmap.mmap(other, 0))
        assert kept[-1][:1]
        pages[:3] = b"new"
        os.close(file)
        kept.append(pages)
        seen = (b / name).read_bytes()[:3]
        rig.expect(seen == b"new", f"{name}: after the close, another mount reads {seen}")
