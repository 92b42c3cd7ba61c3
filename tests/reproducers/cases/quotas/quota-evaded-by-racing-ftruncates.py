"""Racing files that grow back after `ftruncate` against new files on another mount takes a volume only so far over its quota.

Beyond the limit, a truncation keeps its room for the file, so only one race can be won.
"""
import contextlib
import os
import threading
import time

QUOTA, SIZE, LEEWAY = 4_000_000, 3_500_000, 2 << 20


def fill(descriptor):
    with contextlib.suppress(OSError):
        os.write(descriptor, bytes(SIZE))


def run(rig):
    rig.start("--quota", str(QUOTA), latency="50")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "first").write_bytes(bytes(SIZE))
    for number in range(5):
        held = [os.open(path, os.O_WRONLY) for path in list(a.iterdir())]
        for descriptor in held:
            os.ftruncate(descriptor, 0)
            os.fsync(descriptor)
        held.append(os.open(b / str(number), os.O_WRONLY | os.O_CREAT))
        time.sleep(1)
        writers = [threading.Thread(target=fill, args=[descriptor]) for descriptor in held]
        for step in threading.Thread.start, threading.Thread.join:
            list(map(step, writers))
        list(map(os.close, held))
        time.sleep(1)
    used = sum(path.stat().st_size for path in b.iterdir())
    rig.expect(used <= 2 * QUOTA + LEEWAY, f"{used} bytes are stored under a quota of {QUOTA}")
