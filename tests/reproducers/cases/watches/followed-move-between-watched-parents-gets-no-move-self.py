"""Another mount moves a directory between two watched parents, and a program here enters it before that is told.
Every watch gets its event, and the directory keeps its watch, its path and what is mounted in it.
"""
import os
import time

from rig import sh
from watching import MOVE_SELF, MOVED_FROM, MOVED_TO, Watches, sync


def run(rig):
    rig.start(latency="5")
    a, b, watches = rig.mount("a"), rig.mount("b"), Watches()
    (a / "old/work/point").mkdir(parents=True)
    (a / "new").mkdir()
    sync(a)
    sh("mount", "-t", "tmpfs", "none", b / "old/work/point")
    old, new, own = (watches.add(b / name, mask) for name, mask in [("old", MOVED_FROM), ("new", MOVED_TO), ("old/work", MOVE_SELF)])
    time.sleep(2)
    (a / "old/work").rename(a / "new/work")
    os.chdir(b / "new/work")
    sync(a)
    unheard = {(old, "work"), (new, "work"), (own, "")}
    for watch, _, name in watches.events(20):
        if not (unheard := unheard - {(watch, name)}):
            break
    rig.expect(not unheard, f"these never came: {unheard}")
    rig.expect(watches.add(b / "new/work", MOVE_SELF) == own, "its new name leads to another watch")
    rig.expect(os.getcwd() == str(b / "new/work"), f"getcwd gives {os.getcwd()}")
    rig.expect(os.path.ismount("point"), "the mount in it has gone")
