"""A mount's first watches get `MOVED_TO`, `MOVE_SELF` and `DELETE_SELF` for what another mount does just after they were added."""
import os
import time

from watching import MOVE_SELF, MOVED_TO, Watches, sync

DELETE_SELF = 0x400


def run(rig):
    rig.start(latency="5")
    a, b, watches = rig.mount("a"), rig.mount("b"), Watches()
    wanted = {"MOVED_TO": MOVED_TO, "MOVE_SELF": MOVE_SELF, "DELETE_SELF": DELETE_SELF}
    for name in wanted:
        (a / name).mkdir()
    (a / "job").write_text("text")
    time.sleep(3)
    silent = {watches.add(b / name, mask): name for name, mask in wanted.items()}
    time.sleep(2 if os.environ.get("CONTROL") else 0)
    (a / "job").rename(a / "MOVED_TO/job")
    (a / "MOVE_SELF").rename(a / "elsewhere")
    (a / "DELETE_SELF").rmdir()
    sync(a)
    for watch, _, _ in watches.events(6):
        silent.pop(watch, None)
    rig.expect(not silent, f"these never came: {', '.join(silent.values())}")
