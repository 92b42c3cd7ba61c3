"""Under a daemon that may not trace its callers, a user whose stalled writes are to files that another mount has resized cannot hold up another user's close.

After such a change the daemon has a thread wait for the file's lock, to outlast the appends that began at the old size.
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
        files = [os.open(a / str(number), os.O_WRONLY | os.O_CREAT) for number in range(140)]
        for file in files:
            os.close(os.dup(file))
            threading.Thread(target=libc.write, args=[file, page, 1]).start()
        time.sleep(0.5)
        for number, file in enumerate(files):
            os.truncate(b / str(number), 10)
            threading.Thread(target=os.fstat, args=[file]).start()
        time.sleep(1)

    def save():
        with open(a / "victim", "wb", buffering=0) as file:
            os.close(os.dup(file.fileno()))
            os.truncate(b / "victim", 10)
            os.fstat(file.fileno())
            file.write(bytes(1000))

    rig.tenant(1000, stall)
    saver = threading.Thread(target=save, daemon=True)
    saver.start(), saver.join(20)
    rig.expect(not saver.is_alive(), "a close has waited 20 s for another user's writes to other files")
    rig.kill("stalled")
