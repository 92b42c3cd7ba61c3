"""A user who races rewrites on one mount against new files on another gets no further over the quota with each race.

One mount empties every file, which puts the volume under its limit, and fills them again just as the other gives that room to a new file.
Mounts may overshoot once like that, but the overshoots do not add up.
"""
import contextlib
import os
import threading
import time

QUOTA, SIZE = 4_000_000, 3_500_000


def fill(descriptor):
    with contextlib.suppress(OSError):
        os.write(descriptor, bytes(SIZE))


def run(rig):
    rig.start("--quota", str(QUOTA), latency="200")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "first").write_bytes(bytes(SIZE))
    for number in range(4):
        held = [os.open(path, os.O_WRONLY | os.O_TRUNC) for path in list(a.iterdir())]
        for descriptor in held:
            os.fsync(descriptor)
        held.append(os.open(b / str(number), os.O_WRONLY | os.O_CREAT))
        time.sleep(2)
        writers = [threading.Thread(target=fill, args=[descriptor]) for descriptor in held]
        for step in threading.Thread.start, threading.Thread.join:
            list(map(step, writers))
        list(map(os.close, held))
        time.sleep(2)
    used = sum(path.stat().st_size for path in b.iterdir())
    rig.expect(used <= 2 * QUOTA + (2 << 20), f"{used} bytes are stored under a quota of {QUOTA}, which each mount could fill only once")
