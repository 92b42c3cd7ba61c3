"""A mount loses a file's writes and falls asleep, and the steward unmounts. A new mount's rename does not replace a saved file with that one."""
import contextlib
import os
import signal
import time

from sleepers import await_sleep

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="5")
    rig.mount("steward")
    a = rig.mount("a", "--restart")
    file = os.open(a / "next", os.O_WRONLY | os.O_CREAT)
    (a / "file").write_text("old")
    os.write(file, b"new")
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(1)
    with contextlib.suppress(OSError):
        os.close(file)  # As at an exit, where nobody hears of it.
    await_sleep(rig, a)
    if not CONTROL:
        rig.umount("steward").check_returncode()
    b = rig.mount("b")
    with contextlib.suppress(OSError):
        (b / "next").rename(b / "file")
    found = (b / "file").read_text()
    rig.expect(found in ("old", "new"), f"the rename replaced a saved file with {found!r}")
