"""Truncations and holes keep their room until they are committed, and then free it, though their descriptors stay open.

That goes however small each is: at once on their own mount, and soon on another.
"""
import ctypes
import errno
import os
import time

SIZE, FILES, PUNCH_HOLE = 900_000, 8, 3
libc = ctypes.CDLL(None)


def by_o_trunc(path):
    return os.open(path, os.O_WRONLY | os.O_TRUNC)


def by_ftruncate(path):
    os.ftruncate(descriptor := os.open(path, os.O_WRONLY), 0)
    return descriptor


def by_a_hole(path):
    descriptor = os.open(path, os.O_WRONLY)
    assert libc.fallocate(descriptor, PUNCH_HOLE, ctypes.c_long(0), ctypes.c_long(SIZE)) == 0
    return descriptor


def fits(path):
    try:
        return path.write_bytes(bytes(9_000_000))
    except OSError as error:
        assert error.errno == errno.EDQUOT, error
        return False
    finally:
        path.unlink()


def run(rig):
    rig.start("--quota", "10MB", latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    paths = [a / str(number) for number in range(FILES)]
    for mount, delay in (a, 0), (b, 2):
        for empty in by_o_trunc, by_ftruncate, by_a_hole:
            for path in paths:
                path.write_bytes(bytes(SIZE))
            held = list(map(empty, paths))
            time.sleep(delay)
            rig.expect(not fits(mount / "other"), f"{mount.name} got the room that was freed {empty.__name__}, before its commit")
            list(map(os.fsync, held))
            time.sleep(delay)
            rig.expect(fits(mount / "other"), f"{mount.name} did not get the room that was freed {empty.__name__}, {delay} s after its commit")
            list(map(os.close, held))
            time.sleep(delay)
    paths[0].write_bytes(bytes(9_000_000))
    with open(paths[0], "r+b"):
        os.truncate(paths[0], 0)
        rig.expect(fits(a / "other"), "a truncation by name freed no room")
