"""The room that a truncation frees can be used on another mount, in one burst, though that truncation is not yet committed."""
import os
import time


def run(rig):
    rig.start("--quota", "10MB", latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "log").write_bytes(bytes(4_000_000))
    os.ftruncate(os.open(a / "log", os.O_WRONLY), 0)
    time.sleep(2)
    try:
        (b / "other").write_bytes(bytes(9_000_000))
    except OSError as error:
        rig.expect(False, f"2 s after another mount emptied the only file: {error.strerror}")
