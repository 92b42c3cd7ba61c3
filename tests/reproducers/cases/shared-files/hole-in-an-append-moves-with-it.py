"""A hole that is punched in an appended record stays at its offset when another mount closes an earlier write. In the control zeros are written instead."""
import contextlib
import ctypes
import os

PUNCH_HOLE = 3


def punch(descriptor):
    assert ctypes.CDLL(None).fallocate(descriptor, PUNCH_HOLE, ctypes.c_long(4), ctypes.c_long(4)) == 0


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")

    def stays_put(name, clear):
        (a / name).write_bytes(b"")
        earlier = os.open(b / name, os.O_WRONLY)
        os.pwrite(earlier, b"0123456789", 0)
        with open(a / name, "ab", 0) as log, open(a / name, "r+b", 0) as other:
            log.write(b"r" * 20)
            clear(other.fileno())
        with contextlib.suppress(OSError):
            os.close(earlier)
        return 0 not in (a / name).read_bytes()[8:]

    assert stays_put("control", lambda descriptor: os.pwrite(descriptor, bytes(4), 4)), "the control failed"
    rig.expect(stays_put("log", punch), "a hole at bytes 4 to 8 cleared later ones")
