"""Every mount heeds the loss of an append that came after another mount's truncation."""
import contextlib
import os
import time

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (a / "file").write_text("old")
    log = os.open(a / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.fsync(log)
    os.truncate((a if CONTROL else b) / "log", 8)
    os.write(log, b"new")
    rig.restart("a")
    time.sleep(2)
    with contextlib.suppress(OSError):
        (b / "log").rename(b / "file")
    found = (b / "file").read_text()
    rig.expect(found.endswith(("old", "new")), f"the rename replaced a saved file with {found!r}")
