"""A loss that only a stalled steward knows of still bars a rename once that steward is back."""
import contextlib
import os
import signal
import time

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    file = os.open(a / "next", os.O_WRONLY | os.O_CREAT)
    (a / "file").write_text("old")
    os.write(file, b"new")
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(1)
    with contextlib.suppress(OSError):
        os.close(file)  # As at an exit, where nobody hears of it.
    rig.umount("a")
    if not CONTROL:
        rig.pause("b")
    (rig.mount("a") / "other").mkdir()
    rig.resume("b")
    time.sleep(2)
    with contextlib.suppress(OSError):
        (b / "next").rename(b / "file")
    found = (b / "file").read_text()
    rig.expect(found in ("old", "new"), f"the rename replaced a saved file with {found!r}")
