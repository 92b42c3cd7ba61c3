"""Uncommitted writes that replace a file's bytes do not become growth when another mount removes those bytes.

A user overwrites a file on one mount without closing it, empties it on another, and gives the room to a new file. Repeating that, and
then closing them all, must not leave more in the volume than mounts can overshoot by.
"""
import contextlib
import os
import time

QUOTA, SIZE = 20_000_000, 15_000_000


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    data, held = os.urandom(SIZE), []
    for number in range(4):
        with contextlib.suppress(OSError):
            (b / str(number)).write_bytes(data)
            held.append(os.open(a / str(number), os.O_WRONLY))
            os.write(held[-1], data)
        os.truncate(b / str(number), 0)
        time.sleep(3)
    for descriptor in held:
        os.close(descriptor)
    used = sum(path.stat().st_size for path in b.iterdir())
    assert held, "no file was overwritten"
    rig.expect(used <= QUOTA + (1 << 20), f"{used} bytes are stored under a quota of {QUOTA}")
