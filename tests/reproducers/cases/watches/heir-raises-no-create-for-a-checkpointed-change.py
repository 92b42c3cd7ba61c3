"""A watch gets CREATE for a name that another mount has made and checkpointed while the watcher's daemon was stalled, before it was replaced."""
import os
import signal
import time

from watching import CREATE, Watches, sync


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", "--restart")
    daemon, watches = int((rig.home / "b.pid").read_text()), Watches()
    assert watches.add(b, CREATE) > 0
    time.sleep(2)
    os.kill(daemon, signal.SIGSTOP)
    (a / "made").mkdir()
    sync(a)
    time.sleep(12)
    os.kill(daemon, signal.SIGKILL)
    rig.expect(watches.hears("made"), "no CREATE came in 20 s")
