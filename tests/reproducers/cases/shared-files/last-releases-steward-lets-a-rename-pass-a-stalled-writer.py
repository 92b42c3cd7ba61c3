"""While a daemon of f13bc70f is the steward, a mount stalls with uncommitted writes. Another's rename puts the file, empty, in place of a saved one.

Kind: broken-promise
Promise: 20.
Cause: that steward keeps no register of unsaved writes, and is replaced only once a mount knows of a loss.
"""
import os
import threading


def run(rig):
    rig.start(latency="5")
    this, rig.binary = rig.binary, os.environ["LAST_TARN"]
    rig.mount("last")
    rig.binary = this
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_text("old")
    os.write(os.open(a / "next", os.O_WRONLY | os.O_CREAT), b"new")
    rig.pause("a")
    threading.Timer(10, rig.resume, ["a"]).start()
    (b / "next").rename(b / "file")
    published = (b / "file").read_text()
    rig.expect(published == "new", f"the rename published {published!r}")
