"""An fsync does not save another mount's uncommitted writes, if that mount has since stalled for a few seconds and come back.

Kind: broken-promise
Promise: 301.
Cause: the suspension has ended the writer's token, so there is none to recall.
Fix: have a mount that comes back take the tokens of its unsaved files again.
"""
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
