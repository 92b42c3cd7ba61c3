"""A program enters a directory just as its move by another mount is being raised. The events are the move's, and the directory keeps its path and the mount in it.

That holds whether the new parent is watched or not.
"""
import os
import random
import time

from rig import sh
from watching import MOVE_SELF, MOVED_FROM, MOVED_TO, Watches

MOVES = MOVED_FROM | MOVED_TO | MOVE_SELF


def race(rig, there, here, dice, is_goal_watched):
    (there / "old/work/point").mkdir(parents=True)
    (there / "new").mkdir()
    sh("mount", "-t", "tmpfs", "none", here / "old/work/point")
    watches, inside = Watches(), os.open(here / "old/work", os.O_PATH)
    due = {(watches.add(here / "old", MOVED_FROM), MOVED_FROM), (watches.add(here / "old/work", MOVE_SELF), MOVE_SELF)}
    if is_goal_watched:
        due.add((watches.add(here / "new", MOVED_TO), MOVED_TO))
    rig.tarn("catch-up", here, check=True)

    (there / "old/work").rename(there / "new/work")
    time.sleep(dice.choice([0, dice.random() * 0.004]))
    dice.choice([os.chdir, os.stat])(here / "new/work")
    rig.tarn("catch-up", here, check=True)

    unheard = due - {(watch, mask & MOVES) for watch, mask, _ in watches.events(0)}
    rig.expect(not unheard, f"{here.name}: {unheard} never came")
    rig.expect(os.readlink(f"/proc/self/fd/{inside}") == str(here / "new/work"), f"{here.name}: its path is wrong")
    rig.expect(os.path.ismount(here / "new/work/point"), f"{here.name}: the mount in it has gone")
    os.close(watches.descriptor)


def run(rig):
    rig.start(latency="5")
    a, b, dice, standing = rig.mount("a"), rig.mount("b"), random.Random(1), Watches()
    (a / "idle").mkdir()
    standing.add(b / "idle", MOVED_TO)
    for turn in range(60):
        race(rig, a / f"turn{turn}", b / f"turn{turn}", dice, turn % 2)
