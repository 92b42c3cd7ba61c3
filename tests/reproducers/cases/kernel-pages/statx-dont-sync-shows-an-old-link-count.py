"""statx with AT_STATX_DONT_SYNC on an open file shows a link that another mount has made and synced."""
import ctypes
import os
import struct

AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_BASIC_STATS = 0x1000, 0x4000, 0x7FF


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    there = os.open(a / "file", os.O_WRONLY | os.O_CREAT)
    here = os.open(b / "file", os.O_RDONLY)
    os.link(a / "file", a / "link")
    os.fsync(there)
    found = ctypes.create_string_buffer(256)
    assert ctypes.CDLL(None).statx(here, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, found) == 0
    assert os.fstat(here).st_nlink == 2
    links = struct.unpack_from("I", found, 16)[0]
    rig.expect(links == 2, f"the descriptor shows {links} link")
