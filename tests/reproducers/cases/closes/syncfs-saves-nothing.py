"""`syncfs` and `sync` return without saving what has been written to a file that is still open. A crash then loses it.

Cause: the kernel passes them on only if it offers `FUSE_HAS_SYNCFS`, which Linux 7.3 does not, or for a mount of a block device (journal/syncfs.md).
"""
import ctypes
import os


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "f").write_bytes(b"old")
    file = os.open(a / "f", os.O_WRONLY)
    os.write(file, b"new")
    assert ctypes.CDLL(None).syncfs(file) == 0
    rig.kill("a")
    found = (b / "f").read_bytes()
    rig.expect(found == b"new", f"the file has {found}")
