"""A directory is moved while it is open. After `rewinddir`, its listing gives `..` the inode number of its new parent."""
import ctypes
import os
import struct

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="5")
    top = rig.home if CONTROL else rig.mount("a")
    (top / "old/moved").mkdir(parents=True)
    (top / "new").mkdir()
    directory = os.open(top / "old/moved", os.O_RDONLY)
    (top / "old/moved").rename(top / "new/moved")
    os.lseek(directory, 0, os.SEEK_SET)
    lines = ctypes.create_string_buffer(4096)
    ctypes.CDLL(None).getdents64(directory, lines, len(lines))
    listed, = struct.unpack_from("Q", lines, lines.raw.index(b"\4..\0") - 18)
    rig.expect(listed == (top / "new").stat().st_ino, f"the listing gives `..` as {listed}, and the old parent is {(top / 'old').stat().st_ino}")
