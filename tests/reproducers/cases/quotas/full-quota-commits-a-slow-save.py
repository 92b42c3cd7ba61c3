"""Even on a nearly full volume, a slow save by `ftruncate` and `write` is not committed half-way, so a crash leaves the old bytes."""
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
