"""Under a daemon that may not trace its callers, somebody with many user ids cannot have a close cut another user's slow `write` short.

They take every thread that can wait for a file's lock, so the close must find the end of that call without one.
"""
import ctypes
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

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

    for user in range(100000, 100001 if os.environ.get("CONTROL") else 100006):
        rig.tenant(user, stall)
    time.sleep(1)
    file, buffers = os.open(a / "victim", os.O_WRONLY | os.O_CREAT), [b"x" * (3 << 20), page, b"y" * (1 << 20)]
    with ThreadPoolExecutor() as pool:
        written = pool.submit(os.writev, file, buffers)
        time.sleep(0.5)
        pool.submit(os.close, os.dup(file))
        time.sleep(6)
        rig.resume("stalled")
    rig.expect(written.result() == sum(map(len, buffers)), f"a write of {sum(map(len, buffers))} bytes returned {written.result()}")
