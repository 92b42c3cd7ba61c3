"""When another mount exchanges two files or two directories, the watches on both get MOVE_SELF, whether or not their parent is watched."""
import os
import time

from watching import CREATE, MOVE_SELF, Watches, exchange, sync


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for parent in "files", "watched-files", "directories", "watched-directories":
        (a / parent).mkdir()
        for name in "xy":
            (a / parent / name).touch() if parent.endswith("files") else (a / parent / name).mkdir()
        sync(a)
        time.sleep(1)
        watches = Watches()
        if parent.startswith("watched"):
            watches.add(b / parent, CREATE)
        unheard = {watches.add(b / parent / name, MOVE_SELF | CREATE) for name in "xy"}
        if parent.endswith("directories"):
            os.chdir(b / parent / "y")
        time.sleep(2)
        assert exchange(a / parent / "x", a / parent / "y")
        for watch, _, _ in watches.events(20):
            if not (unheard := unheard - {watch}):
                break
        rig.expect(not unheard, f"{len(unheard)} of the two {parent} got no MOVE_SELF in 20 s")
        if parent.endswith("directories"):
            for name in "xy":
                (a / parent / name / f"in-{name}").mkdir()
                rig.expect(watches.hears(f"in-{name}"), f"the watch on {parent}/{name} has gone deaf")
            os.stat(b / parent / "x")
            rig.expect(os.getcwd() == str(b / parent / "x"), f"getcwd gives {os.getcwd()}")
