"""Under a daemon that may not trace its callers, somebody with many user ids cannot make another user's `write` fail, if it follows a close of a duplicate.

They take every thread that can wait for a file's lock, so the close has no proof from that lock that the earlier call is over.
"""
import ctypes
import os
import threading
import time

libc = ctypes.CDLL(None)


def run(rig):
    rig.start(latency="5")
    a, page = rig.mount("a", prefix=rig.without_tracing()), rig.stalled_page()
    a.chmod(0o1777)

    def stall():
        files = [os.open(a / f"{os.getuid()}-{number}", os.O_WRONLY | os.O_CREAT) for number in range(100)]
        for file in files:
            os.write(file, bytes(1000))
            threading.Thread(target=libc.write, args=[file, page, 1]).start()
        time.sleep(0.5)
        for file in files:
            threading.Thread(target=os.close, args=[os.dup(file)]).start()

    for user in range(100000, 100006):
        rig.tenant(user, stall)
    time.sleep(1)
    file = os.open(a / "victim", os.O_WRONLY | os.O_CREAT)
    for _ in range(3):
        written = libc.write(file, bytes(1000), 1000)
        rig.expect(written == 1000, f"a write of 1000 bytes returned {written}")
        os.close(os.dup(file))
    rig.kill("stalled")
