"""Under a daemon that may not trace its callers, a user who keeps a hundred of somebody else's directories locked cannot make calls on that owner's other inodes fail.

This mount has set the attributes of each, and another has changed its group since. The user then opens them all.
"""
import ctypes
import os
import threading
import time

libc = ctypes.CDLL(None)
NAMES = [str(number) for number in range(100)]


def run(rig):
    rig.start(latency="5")
    a, b, page = rig.mount("a", prefix=rig.without_tracing()), rig.mount("b"), rig.stalled_page()
    for name in NAMES:
        (a / name).mkdir()

    def stall():
        for name in NAMES:
            directory = os.open(a / name, os.O_RDONLY)
            os.chown(directory, -1, -1)
            threading.Thread(target=libc.getdents64, args=[directory, page, 4096]).start()
        time.sleep(0.5)

    def open_all():
        for name in NAMES:
            threading.Thread(target=os.open, args=[a / name, os.O_RDONLY]).start()
        time.sleep(3)

    rig.tenant(1000, stall)
    changers = [threading.Thread(target=os.chown, args=[b / name, -1, 1001]) for name in NAMES]
    for step in threading.Thread.start, threading.Thread.join:
        for changer in changers:
            step(changer)
    rig.tenant(1000, open_all)
    (a / "file").touch(), (a / "directory").mkdir()
    for name in "file", "directory":
        os.chmod(a / name, 0o750), os.chmod(b / name, 0o700)
        try:
            os.stat(a / name)
        except OSError as error:
            rig.expect(False, f"the owner's stat of another {name} failed: {error.strerror}")
    rig.kill("stalled")
