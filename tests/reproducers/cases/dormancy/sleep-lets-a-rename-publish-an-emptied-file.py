"""A minute after a loss, its mount falls asleep. Another mount's rename then replaces a saved file with the emptied one.

Kind: lost-data
Promise: 20, and docs/semantics.md: after a loss, "a `rename`, a `link` and a grant of access to the file give `EIO` on every mount".
Cause: see journal/bugs/sleep-lets-a-rename-publish-an-emptied-file.md.
"""
import contextlib
import os
import signal
import time

from sleepers import await_sleep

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
        await_sleep(rig, a)
    b = rig.mount("b")
    with contextlib.suppress(OSError):
        (b / "next").rename(b / "file")
    found = (b / "file").read_text()
    rig.expect(found in ("old", "new"), f"the rename replaced a saved file with {found!r}")
