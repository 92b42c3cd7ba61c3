"""A daemon that gets SIGTERM in an outage ends in time, though a program's fault is waiting for a page that was taken away."""
import mmap
import os
import signal
import time

TIMEOUT = 300


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    (a / "file").write_bytes(b"." * 100)
    pages = mmap.mmap(os.open(a / "file", os.O_RDWR), 100)
    assert pages[:1] == b"."
    rig.control(down=True)
    time.sleep(3)
    if not os.fork():
        os._exit(pages[0])
    time.sleep(1)
    os.kill(rig.pids["a"], signal.SIGTERM)
    deadline = time.monotonic() + 200
    while rig.alive("a") and time.monotonic() < deadline:
        time.sleep(0.5)
    rig.expect(not rig.alive("a"), "the daemon is still there 200 s after SIGTERM")
