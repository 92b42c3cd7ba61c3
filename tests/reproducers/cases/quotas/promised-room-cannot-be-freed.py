"""The room that `command > FILE` keeps while it runs is freed by truncating FILE on that mount, or by removing it on any."""
import os
import time

QUOTA, SIZE = 10 << 20, 8 << 20


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    ways = {"truncate": (lambda: os.truncate(a / "log", 0), 0), "rm": ((a / "log").unlink, 0), "rm elsewhere": ((b / "log").unlink, 3)}
    for how, (free, delay) in ways.items():
        (a / "log").write_bytes(bytes(SIZE))
        with open(a / "log", "wb") as log:
            os.close(os.dup(log.fileno()))
            free()
            time.sleep(delay)
            try:
                (a / "other").write_bytes(bytes(SIZE))
            except OSError as error:
                rig.expect(False, f"after {how}: {error.strerror}")
        (a / "other").unlink()
