"""Another mount moves a watched directory, and a program here follows it and watches its new parent. That watch hears no name that never was."""
import os
import time

from watching import MOVE_SELF, MOVED_FROM, Watches, sync


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for number in range(21):
        (a / str(number)).mkdir()
    (a / "0/work").mkdir()
    watches, names = Watches(), set()
    assert watches.add(b / "0/work", MOVE_SELF) > 0
    time.sleep(2)
    for number in range(20):
        (a / f"{number}/work").rename(a / f"{number + 1}/work")
        os.stat(b / f"{number + 1}/work")
        time.sleep(number * 0.01)
        assert watches.add(b / str(number + 1), MOVED_FROM) > 0
        sync(a)
        names |= {name for _, _, name in watches.events(0.5)} - {"", "work"}
    rig.expect(not names, f"a watch heard of names of {[len(name) for name in names]} bytes")
