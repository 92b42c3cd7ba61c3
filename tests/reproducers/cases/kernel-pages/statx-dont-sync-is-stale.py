"""statx with AT_STATX_DONT_SYNC on an open file shows the size and the mode that another mount has synced, though the kernel answers it from its own copy."""
import ctypes
import os
import struct

AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_BASIC_STATS = 0x1000, 0x4000, 0x7FF


def look(descriptor, path=b""):
    found = ctypes.create_string_buffer(256)
    assert ctypes.CDLL(None).statx(descriptor, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, found) == 0
    return struct.unpack_from("H", found, 28)[0] & 0o777, struct.unpack_from("Q", found, 40)[0]


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    there = os.open(a / "file", os.O_WRONLY | os.O_CREAT, 0o644)
    here = os.open(b / "file", os.O_RDONLY)
    os.write(there, b"new")
    os.fsync(there)
    assert look(here) == (0o644, 3)
    os.fchmod(there, 0o600)
    os.fsync(there)
    mode = look(here)[0]
    assert look(-1, bytes(b / "file")) == (0o600, 3)
    rig.expect(mode == 0o600, f"the descriptor shows the mode {mode:o}")
