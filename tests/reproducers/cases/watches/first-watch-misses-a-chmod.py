"""A mount's first watch gets `ATTRIB` when another mount changes a mode just after it was added."""
import os
import time

from watching import ATTRIB, Watches, sync


def run(rig):
    rig.start(latency="5")
    a, missed = rig.mount("a"), []
    (a / "directory").mkdir()
    (a / "file").touch()
    for number in range(3):
        b, watches = rig.mount(f"b{number}"), Watches()
        time.sleep(1)
        assert watches.add(b, ATTRIB) > 0
        time.sleep(2 if os.environ.get("CONTROL") else 0)
        for name in "directory", "file":
            (a / name).chmod(0o700 + number)
        sync(a)
        missed += {"directory", "file"} - {name for _, _, name in watches.events(4)}
    rig.expect(not missed, f"{len(missed)} of 6 changes of mode raised no ATTRIB: {sorted(missed)}")
