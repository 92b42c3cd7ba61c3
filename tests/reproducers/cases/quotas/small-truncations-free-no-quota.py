"""Truncations and holes through descriptors that stay open free their room however small each is: at once on their own mount, and soon on another."""
import ctypes
import os
import time

SIZE, FILES, PUNCH_HOLE = 900_000, 8, 3
libc = ctypes.CDLL(None)


def punch(descriptor):
    assert libc.fallocate(descriptor, PUNCH_HOLE, ctypes.c_long(0), ctypes.c_long(SIZE)) == 0


def run(rig):
    rig.start("--quota", "10MB", latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for how, empty in ("ftruncate", lambda descriptor: os.ftruncate(descriptor, 0)), ("a hole", punch):
        for mount, delay in (a, 0), (b, 2):
            for number in range(FILES):
                (a / str(number)).write_bytes(bytes(SIZE))
            held = [os.open(a / str(number), os.O_WRONLY) for number in range(FILES)]
            list(map(empty, held))
            time.sleep(delay)
            try:
                (mount / "other").write_bytes(bytes(9_000_000))
            except OSError as error:
                rig.expect(False, f"on {mount.name}, {delay} s after {how} emptied every file: {error.strerror}")
            list(map(os.close, held))
            (mount / "other").unlink()
            time.sleep(2)
