"""Under a daemon that may not trace its callers, a user who keeps a directory locked, and opens it again and again after another mount's `chgrp`, holds up nobody else.

For each such open the daemon has a thread wait for the directory's lock. One user must not take all of those threads.
"""
import ctypes
import os
import threading
import time

libc = ctypes.CDLL(None)


def run(rig):
    rig.start(latency="5")
    a, b, page = rig.mount("a", prefix=rig.without_tracing()), rig.mount("b"), rig.stalled_page()
    a.chmod(0o1777)

    def stall():
        (a / "locked").mkdir()
        threading.Thread(target=libc.getdents64, args=[os.open(a / "locked", os.O_RDONLY), page, 4096]).start()
        time.sleep(0.5)
        os.chown(b / "locked", -1, 1001)
        for _ in range(600):
            threading.Thread(target=os.open, args=[a / "locked", os.O_RDONLY]).start()
        time.sleep(3)

    rig.tenant(1000, stall)
    (a / "victim").touch()
    os.chmod(a / "victim", 0o640), os.chmod(b / "victim", 0o600)
    try:
        os.stat(a / "victim")
    except OSError as error:
        rig.expect(False, f"another user's stat failed: {error.strerror}")
    rig.kill("stalled")
