"""A stalled mount's uncommitted writes keep their room, since it commits them when it is back. Those of a mount that has crashed soon free it."""
import contextlib
import os
import time

QUOTA, SIZE = 10 << 20, 8 << 20


def fits(path):
    with contextlib.suppress(OSError):
        return path.write_bytes(bytes(SIZE))


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    with open(b / "staged", "wb", buffering=0) as staged:
        staged.write(bytes(SIZE))
        time.sleep(1)
        rig.pause("b")
        # This needs a lease of b's, so it returns once b is suspended.
        (a / "staged").chmod(0o600)
        fits(a / "other")
        rig.resume("b")
    total = sum(path.stat().st_size for path in a.iterdir())
    rig.expect(SIZE <= total <= QUOTA + (1 << 20), f"a volume with a quota of {QUOTA} holds {total} bytes")

    for path in list(b.iterdir()):
        path.unlink()
    os.write(os.open(b / "staged", os.O_WRONLY | os.O_CREAT), bytes(SIZE))
    time.sleep(1)
    rig.kill("b")
    # A suspended mount's place is kept for 30 s.
    deadline = time.monotonic() + 20
    while not fits(a / "other") and rig.expect(time.monotonic() < deadline, "a crashed mount's writes still count"):
        time.sleep(0.2)
