"""A hole over more than 262,144 fragments succeeds if it leaves fewer than that, and so does a write in its place."""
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
