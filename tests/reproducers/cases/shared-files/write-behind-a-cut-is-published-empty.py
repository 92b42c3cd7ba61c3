"""A program writes a new file just after its mount has been cut off. Another mount's rename then puts it, empty, in place of a saved one, until the cut ends.

Kind: broken-promise
Promise: 20.
Cause: a write does not wait for its entry in the register of unsaved writes to arrive (journal/register-of-unsaved-writes.md).
"""
import os
import threading
import time


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_text("old")
    following = os.open(a / "next", os.O_WRONLY | os.O_CREAT)
    time.sleep(1.5)
    rig.cut("a")
    threading.Timer(10, rig.heal, ["a"]).start()
    os.write(following, b"new")
    (b / "next").rename(b / "file")
    published = (b / "file").read_text()
    rig.expect(published == "new", f"the rename published {published!r}")
