"""Somebody with many user ids cannot hold up another user's close, even if the daemon may not trace its callers and cannot tell whose they are.

Each id stalls a hundred writes after their files' first ones, and closes the files meanwhile. That takes every thread that can wait for a file's lock.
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
    saver = threading.Thread(target=(a / "victim").write_bytes, args=[b"x" * (3 << 20)], daemon=True)
    saver.start(), saver.join(20)
    if rig.expect(not saver.is_alive(), "a close has waited 20 s for other users' writes to other files"):
        rig.expect((a / "victim").read_bytes() == b"x" * (3 << 20), "the file is not as it was written")
    rig.kill("stalled")
