"""On a mount with `--read-only` too, statx with AT_STATX_DONT_SYNC on an open file shows a link that another mount has made and synced."""
import ctypes
import os
import struct
import time

AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_BASIC_STATS = 0x1000, 0x4000, 0x7FF


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b", *([] if os.environ.get("CONTROL") else ["--read-only"]))
    (a / "file").write_text("content")
    time.sleep(1)
    there, here = os.open(a / "file", os.O_WRONLY), os.open(b / "file", os.O_RDONLY)
    os.link(a / "file", a / "link")
    os.fsync(there)
    time.sleep(1)
    found = ctypes.create_string_buffer(256)
    assert ctypes.CDLL(None).statx(here, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, found) == 0
    assert os.fstat(here).st_nlink == 2
    links = struct.unpack_from("I", found, 16)[0]
    rig.expect(links == 2, f"the descriptor shows {links} link")
