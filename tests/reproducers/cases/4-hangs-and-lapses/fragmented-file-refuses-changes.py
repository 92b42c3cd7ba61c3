"""A hole or a write over more than 262,144 fragments gives EFBIG, and so does a truncation that both keeps and removes that many.

One commit must list either what it removes or what it keeps, and only a truncation can do the second (crates/fs/src/write/wholesale.rs).
"""
import ctypes
import os

FRAGMENTS, PUNCH_HOLE = 263_000, 3
libc = ctypes.CDLL(None, use_errno=True)


def run(rig):
    rig.start(latency="5")
    path = rig.mount("a") / "file"
    rig.fragment(path, FRAGMENTS)
    with open(path, "r+b", buffering=0) as file:
        failed = libc.fallocate(file.fileno(), PUNCH_HOLE, ctypes.c_long(0), ctypes.c_long(2 * FRAGMENTS))
        rig.expect(not failed, f"a hole gave: {os.strerror(ctypes.get_errno())}")
        try:
            file.write(bytes(2 * FRAGMENTS))
        except OSError as error:
            rig.expect(False, f"a write gave: {error.strerror}")
