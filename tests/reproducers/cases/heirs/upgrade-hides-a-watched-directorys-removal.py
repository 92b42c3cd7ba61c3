"""A watch on a directory gets an event if another mount removes or moves that directory just before `tarn upgrade`. CONTROL=1 upgrades nothing."""
import os
import time

from watching import MOVE_SELF, Watches, sync

DELETE_SELF = 0x400


def run(rig):
    rig.start(latency="5")
    a, b, watches = rig.mount("a"), rig.mount("b"), Watches()
    for name in "removed", "moved":
        (a / name).mkdir()
    silent = {watches.add(b / name, DELETE_SELF | MOVE_SELF): name for name in ("removed", "moved")}
    time.sleep(3)
    (a / "removed").rmdir()
    (a / "moved").rename(a / "elsewhere")
    if not os.environ.get("CONTROL"):
        rig.tarn("upgrade", b, check=True)
    sync(a)
    for watch, _, _ in watches.events(8):
        silent.pop(watch, None)
    rig.expect(not silent, f"no event came for the directories that were {' and '.join(silent.values())}")
