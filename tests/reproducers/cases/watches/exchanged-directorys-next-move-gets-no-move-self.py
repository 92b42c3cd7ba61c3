"""A watched directory that another mount has exchanged gets `MOVE_SELF` for its next move."""
import os
import time

from watching import CREATE, MOVE_SELF, Watches, exchange, sync


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    for name in "xy":
        (a / "site" / name).mkdir(parents=True)
    sync(a)
    watches = Watches()
    watches.add(b / "site", CREATE)
    unheard = {watches.add(b / "site" / name, MOVE_SELF) for name in "xy"}
    time.sleep(2)
    if not os.environ.get("CONTROL"):
        assert exchange(a / "site/x", a / "site/y")
    sync(a)
    list(watches.events(2))
    for name in "xy":
        (a / "site" / name).rename(a / "site" / f"{name}2")
    sync(a)
    unheard -= {watch for watch, _, _ in watches.events(5)}
    rig.expect(not unheard, f"{len(unheard)} of the two directories got no MOVE_SELF in 5 s")
