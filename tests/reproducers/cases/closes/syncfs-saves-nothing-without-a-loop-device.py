"""On a best-effort mount that has no loop device, `syncfs` and `sync` return without saving a file that is still open. A crash then loses its writes.

Cause: the kernel passes them on only for a mount of a block device (journal/syncfs.md).
"""
import ctypes
import os


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", prefix=["setpriv", "--bounding-set=-mknod"])
    (a / "f").write_bytes(b"old")
    file = os.open(a / "f", os.O_WRONLY)
    os.write(file, b"new")
    assert ctypes.CDLL(None).syncfs(file) == 0
    rig.kill("a")
    found = (b / "f").read_bytes()
    rig.expect(found == b"new", f"the file has {found}")
