"""The room that `command > FILE` keeps on a volume that is over its quota is freed by truncating FILE to nothing on that mount, or by removing it on any."""
import os
import subprocess
import time

QUOTA, SIZE = 10 << 20, 8 << 20


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    ways = {"rm": ((a / "log").unlink, 0), "rm elsewhere": ((b / "log").unlink, 3)}
    ways["truncate"] = lambda: os.truncate(a / "log", 0), 0
    ways["ftruncate"] = lambda: subprocess.run(["truncate", "-s0", a / "log"], check=True), 0
    for how, (free, delay) in ways.items():
        rig.tarn("quota", rig.url, 2 * QUOTA, check=True)
        (a / "log").write_bytes(bytes(QUOTA + 1))
        rig.tarn("quota", rig.url, QUOTA, check=True)
        with open(a / "log", "wb") as log:
            os.close(os.dup(log.fileno()))
            free()
            time.sleep(delay)
            try:
                (a / "other").write_bytes(bytes(SIZE))
            except OSError as error:
                rig.expect(False, f"after {how}: {error.strerror}")
        (a / "other").unlink()
