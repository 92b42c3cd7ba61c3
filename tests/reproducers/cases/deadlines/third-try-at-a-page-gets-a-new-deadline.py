"""While the store is down, a write from a mapping fails in time, though other calls take that page between its tries."""
import contextlib
import mmap
import os
import threading
import time

TIMEOUT, OUTAGE = 120, 60


def start(work, *args):
    if not os.fork():
        work(*args)
        time.sleep(TIMEOUT)
        os._exit(0)


def run(rig):
    rig.start(latency="5")
    (rig.mount("a") / "file").write_bytes(b"." * 4096)
    file, sink = os.open(rig.mount("b") / "file", os.O_RDONLY), os.memfd_create("sink")
    pages = mmap.mmap(file, 4096, prot=mmap.PROT_READ)
    ballast = os.memfd_create("ballast")
    os.write(ballast, bytes(8 << 20))
    assert pages[:1] == b"."

    def keep_memory_locked():
        """Each try takes that lock afresh, so the others get the freed page first."""
        time.sleep(42.8)
        end = time.monotonic() + 1
        while time.monotonic() < end:
            mmap.mmap(ballast, 0, flags=mmap.MAP_SHARED | mmap.MAP_POPULATE).close()

    def write():
        for _ in range(3):
            threading.Thread(target=keep_memory_locked).start()
        time.sleep(3)
        with contextlib.suppress(OSError):
            os.write(sink, pages)
        (rig.home / "returned").touch()

    def send_after(delay):
        time.sleep(delay)
        start(send)

    def send():
        with contextlib.suppress(OSError):
            os.sendfile(sink, file, 0, 100)

    rig.control(down=True)
    start(write)
    for number in range(4):
        start(send_after, 43.08 + 0.06 * number)
    time.sleep(OUTAGE)
    rig.expect((rig.home / "returned").exists(), f"the write was still waiting after an outage of {OUTAGE} s")
    rig.control(down=False)
