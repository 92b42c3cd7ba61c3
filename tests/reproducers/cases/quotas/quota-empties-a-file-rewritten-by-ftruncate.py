"""Under a quota, as without one, another mount does not see a file empty while a program saves it with `ftruncate` and `write`, as vim does.

What another mount can see, a crash can leave. quota-commits-a-slow-save judges saves that are held up for long.
"""
import os
import time

SIZE, BRIEF = 2_000_000, 0.2


def run(rig):
    rig.start("--quota", "100MB", latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(bytes(SIZE))
    for limit in "100MB", str(SIZE):
        rig.tarn("quota", rig.url, limit, check=True)
        for _ in range(5):
            with open(a / "file", "r+b") as file:
                began = time.monotonic()
                file.truncate(0)
                size = (b / "file").stat().st_size
                is_brief = time.monotonic() - began < BRIEF
                file.write(bytes(SIZE))
            if not rig.expect(size == SIZE or not is_brief, f"under a quota of {limit}, another mount saw {size} bytes during a save"):
                break
