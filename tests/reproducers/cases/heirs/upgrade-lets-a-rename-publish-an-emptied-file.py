"""After `tarn upgrade` of the only mount that knows of a loss, another mount's rename still does not publish the emptied file."""
import contextlib
import os
import signal
import time

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a", "--restart")
    file = os.open(a / "next", os.O_WRONLY | os.O_CREAT)
    (a / "file").write_text("old")
    os.write(file, b"new")
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(1)
    with contextlib.suppress(OSError):
        os.close(file)  # As at an exit, where nobody hears of it.
    if not CONTROL:
        rig.tarn("upgrade", a, check=True, prefix=rig.host("a"))
    b = rig.mount("b")
    with contextlib.suppress(OSError):
        (b / "next").rename(b / "file")
    found = (b / "file").read_text()
    rig.expect(found in ("old", "new"), f"the rename replaced a saved file with {found!r}")
