"""Stores through a mapping outlive an outage that is longer than any call waits, though the kernel is made to write them back in it.
Nor do they replace another mount's bytes in a page whose twin is in the scratch file.

The pause keeps the daemon from getting them while it still has its read lease, as a larger mapping or a busy machine would.
"""
import mmap
import os
import time

from outage_stores import commit_beside_mapper

SMALL, LARGE = 1 << 19, 66 << 20


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "small").write_bytes(b"." * SMALL)
    (a / "large").write_bytes(b"." * LARGE)
    small, large = (mmap.mmap(os.open(b / name, os.O_RDWR), 0) for name in ("small", "large"))
    small[:] = b"x" * SMALL
    assert b"x" not in large[::4096]
    shared = LARGE - 8192
    large[shared] = ord("x")
    os.pwrite(other := os.open(a / "large", os.O_RDWR), b"other", shared + 100)
    rig.pause("b")
    closed = commit_beside_mapper(other)
    rig.control(down=True)
    time.sleep(2)
    rig.resume("b")
    time.sleep(46)
    rig.control(down=False)
    try:
        small.flush()
    except OSError as error:
        rig.expect(False, f"msync failed after the outage: {error.strerror}")
    closed.result()
    lost = (a / "small").read_bytes().count(b".")
    rig.expect(lost == 0, f"{lost} stores are lost")
    large.flush()
    rig.expect((a / "large").read_bytes()[shared] == ord("x"), "the store beside the other mount's bytes is lost")
    rig.expect(b"other" in (a / "large").read_bytes(), "the other mount's bytes are gone")
