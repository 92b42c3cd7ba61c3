"""A watch gets DELETE for a name that another mount has removed and checkpointed while the watcher's daemon was stalled, before it was replaced."""
import os
import signal
import time

from watching import DELETE, Watches, sync


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", "--restart")
    (a / "old").mkdir()
    daemon, watches = int((rig.home / "b.pid").read_text()), Watches()
    assert watches.add(b, DELETE) > 0
    time.sleep(2)
    os.kill(daemon, signal.SIGSTOP)
    (a / "old").rmdir()
    sync(a)
    time.sleep(12)
    os.kill(daemon, signal.SIGKILL)
    rig.expect(watches.hears("old"), "no DELETE came in 20 s")
