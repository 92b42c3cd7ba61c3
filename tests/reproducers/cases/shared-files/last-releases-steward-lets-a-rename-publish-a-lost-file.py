"""While a daemon of f13bc70f is the steward, one mount of this release loses writes. Another's rename does not replace a saved file with that one."""
import contextlib
import os
import signal
import time

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="5")
    if CONTROL:
        rig.mount("steward")
    this, rig.binary = rig.binary, os.environ["LAST_TARN"]
    rig.mount("last")
    rig.binary = this
    a, b = rig.mount("a", "--restart"), rig.mount("b")
    (a / "file").write_text("old")
    os.write(os.open(a / "next", os.O_WRONLY | os.O_CREAT), b"new")
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(2)
    with contextlib.suppress(OSError):
        (b / "next").rename(b / "file")
    found = (b / "file").read_text()
    rig.expect(found in ("old", "new"), f"the rename replaced a saved file with {found!r}")
