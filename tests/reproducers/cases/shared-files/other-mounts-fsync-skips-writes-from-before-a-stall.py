"""An fsync saves another mount's uncommitted writes, even if that mount has since stalled and come back."""
import os
import time


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_text("old")
    os.write(os.open(a / "file", os.O_WRONLY), b"new")
    rig.pause("a")
    (b / "other").write_text("")
    time.sleep(4)
    rig.resume("a")
    time.sleep(3)
    os.fsync(os.open(b / "file", os.O_RDWR))
    found = (b / "file").read_text()
    rig.expect(found == "new", f"the file holds {found!r}")
