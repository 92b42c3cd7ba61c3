"""On a nearly full volume, a save by `ftruncate` and `write` that takes over 0.4 s is committed half-way, and a crash leaves it so.

Other mounts must have a truncation's room within a second, and have no way to ask for it. A record by which a refused writer
asks, and one by which it knows that waiting will help, would confine this to times when the room is really needed.
"""
import os
import time

SIZE = 2_000_000


def run(rig):
    rig.start("--quota", str(SIZE), latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_bytes(bytes(SIZE))
    os.ftruncate(os.open(a / "file", os.O_WRONLY), 0)
    time.sleep(2)
    rig.kill("a")
    size = (b / "file").stat().st_size
    rig.expect(size == SIZE, f"after a crash during its save, the file has {size} bytes")
