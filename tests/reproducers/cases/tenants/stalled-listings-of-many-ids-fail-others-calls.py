"""Under a daemon that may not trace its callers, somebody with many user ids cannot make another user's `stat` fail by keeping directories locked.

That user's file has had its attributes set on both mounts, so only a thread that takes its lock can prove the kernel's copy right.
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
        name = str(os.getuid())
        (a / name).mkdir()
        threading.Thread(target=libc.getdents64, args=[os.open(a / name, os.O_RDONLY), page, 4096]).start()
        time.sleep(0.2)
        os.chown(b / name, -1, os.getuid() + 1)
        for _ in range(70):
            threading.Thread(target=os.open, args=[a / name, os.O_RDONLY]).start()

    for user in range(100000, 100009):
        rig.tenant(user, stall)
    time.sleep(1)
    (a / "victim").touch()
    os.chmod(a / "victim", 0o640), os.chmod(b / "victim", 0o600)
    try:
        os.stat(a / "victim")
    except OSError as error:
        rig.expect(False, f"another user's stat failed: {error.strerror}")
    rig.kill("stalled")
