"""A lock whose close has failed in an outage is freed afterwards, even if the daemon is restarted meanwhile and a duplicate stays open."""
import contextlib
import fcntl
import os
import signal
import time


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    mine = os.open(a / "file", os.O_RDWR | os.O_CREAT)
    theirs = os.open(b / "file", os.O_RDWR)
    fcntl.lockf(mine, fcntl.LOCK_EX)
    rig.control(down=True)
    (a / "work").mkdir()
    with contextlib.suppress(OSError):
        os.close(os.dup(mine))
        raise AssertionError("the outage did not fail the close")
    if not os.environ.get("CONTROL"):
        os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(1)
    rig.control(down=False)
    (a / "later").write_text("the mount works again")
    for _ in range(15):
        with contextlib.suppress(BlockingIOError):
            return fcntl.lockf(theirs, fcntl.LOCK_EX | fcntl.LOCK_NB)
        time.sleep(1)
    rig.expect(False, "the lock was still held 15 s after the outage")
