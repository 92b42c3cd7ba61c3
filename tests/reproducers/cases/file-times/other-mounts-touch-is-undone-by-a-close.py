"""A time that one mount sets, after a file's last write on another, outlasts the writer's close."""
import os
import time

CHOSEN = 1_000_000_000


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_text("old")
    file = os.open(a / "file", os.O_WRONLY)
    os.write(file, b"new")
    time.sleep(0.5)
    setter = a if os.environ.get("CONTROL") else b
    with open(setter / "file", "r+b") as other:
        os.utime(other.fileno(), (CHOSEN, CHOSEN))
        os.fsync(other.fileno())
    os.close(file)
    found = (b / "file").stat().st_mtime
    rig.expect(found == CHOSEN, f"the time was set to {CHOSEN} and synced after the last write, and is now {found:.0f}")
