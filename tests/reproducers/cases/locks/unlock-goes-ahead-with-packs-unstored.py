"""While the store refuses a mount's packs, though nothing else, an exclusive lock is not given up without the large write that was made under it."""
import contextlib
import fcntl
import os
import threading
import time

TIMEOUT = 200
OUTAGE = 50


def run(rig):
    rig.start(latency="5")
    is_down = threading.Event()
    b = rig.mount("b")
    a = rig.mount("a", env=rig.proxy(lambda method, path, headers, forward: None if is_down.is_set() and method == "PUT" and "/pack" in path else forward()))
    holder, content = os.open(a / "database", os.O_RDWR | os.O_CREAT), os.urandom(12 << 20)
    os.fsync(holder)
    rival = os.open(b / "database", os.O_RDWR)
    fcntl.flock(holder, fcntl.LOCK_EX)
    is_down.set()
    os.write(holder, content)
    threading.Timer(OUTAGE, is_down.clear).start()
    with contextlib.suppress(OSError):
        fcntl.flock(holder, fcntl.LOCK_UN)
    fcntl.flock(rival, fcntl.LOCK_EX)
    rig.expect(os.pread(rival, len(content), 0) == content, "the next holder lacks the last one's bytes")
