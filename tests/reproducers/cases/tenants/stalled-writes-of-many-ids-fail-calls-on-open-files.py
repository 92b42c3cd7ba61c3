"""Under a daemon that may not trace its callers, somebody with many user ids and stalled writes cannot make another user's `stat` fail, whether or not the file is open.

This mount has set the file's mode, and another has changed it since.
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
        names = [f"{os.getuid()}-{number}" for number in range(64)]
        for name in names:
            file = os.open(a / name, os.O_WRONLY | os.O_CREAT)
            os.fchmod(file, 0o640)
            threading.Thread(target=libc.write, args=[file, page, 1]).start()
        time.sleep(0.2)
        for name in names:
            os.chmod(b / name, 0o600)
            threading.Thread(target=libc.access, args=[bytes(a / name), os.R_OK]).start()

    for user in range(100000, 100009):
        rig.tenant(user, stall)
    time.sleep(1)
    (a / "closed").touch(), os.open(a / "open", os.O_WRONLY | os.O_CREAT)
    for name in "closed", "open":
        os.chmod(a / name, 0o640), os.chmod(b / name, 0o600)
        try:
            os.stat(a / name)
        except OSError as error:
            rig.expect(False, f"another user's stat of the {name} file failed: {error.strerror}")
    rig.kill("stalled")
