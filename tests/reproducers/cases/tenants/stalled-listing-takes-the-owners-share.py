"""Under a daemon that may not trace its callers, a user who keeps somebody else's directory locked cannot make calls on that owner's other files fail.

Another mount changes the directory's group, and the user then opens it again and again.
"""
import ctypes
import os
import threading
import time

libc = ctypes.CDLL(None)


def run(rig):
    rig.start(latency="5")
    a, b, page = rig.mount("a", prefix=rig.without_tracing()), rig.mount("b"), rig.stalled_page()
    (a / "locked").mkdir()

    def stall():
        threading.Thread(target=libc.getdents64, args=[os.open(a / "locked", os.O_RDONLY), page, 4096]).start()
        time.sleep(0.5)

    def open_often():
        for _ in range(100):
            threading.Thread(target=os.open, args=[a / "locked", os.O_RDONLY]).start()
        time.sleep(3)

    rig.tenant(1000, stall)
    os.chown(b / "locked", -1, 1001)
    rig.tenant(1000, open_often)
    (a / "victim").touch()
    os.chmod(a / "victim", 0o640), os.chmod(b / "victim", 0o600)
    try:
        os.stat(a / "victim")
    except OSError as error:
        rig.expect(False, f"the owner's stat of another file failed: {error.strerror}")
    rig.kill("stalled")
