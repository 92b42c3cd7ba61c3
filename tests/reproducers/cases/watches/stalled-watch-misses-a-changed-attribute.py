"""A watch hears of an extended attribute that another mount has changed while the watcher's mount was cut off."""
import os
import time

from watching import ATTRIB, MODIFY, Watches, sync


def run(rig):
    rig.start(latency="5")
    a, b, watches = rig.mount("a"), rig.mount("b"), Watches()
    (a / "file").touch()
    assert watches.add(b, ATTRIB | MODIFY) > 0
    list(watches.events(3))
    if not os.environ.get("CONTROL"):
        rig.cut("b")
    os.setxattr(a / "file", "user.tag", b"new")
    sync(a)
    time.sleep(15)
    rig.heal("b")
    assert os.getxattr(b / "file", "user.tag") == b"new"
    rig.expect(watches.hears("file", 10), "no event came in 10 s")
