"""A rename never replaces a saved file with one whose writes another mount has lost."""
import contextlib
import os
import time


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (a / "file").write_text("old")
    os.write(os.open(a / "next", os.O_WRONLY | os.O_CREAT), b"new")
    time.sleep(2)
    os.kill(rig.pids["a"], 9)
    time.sleep(3)
    with contextlib.suppress(OSError):
        (b / "next").rename(b / "file")
    found = (b / "file").read_text()
    rig.expect(found in ("old", "new"), f"the file holds {found!r}")
