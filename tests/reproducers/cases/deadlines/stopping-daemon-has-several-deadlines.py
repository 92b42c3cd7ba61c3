"""A daemon that gets SIGTERM in an outage waits once, and not for a fault, then for the close of its dying program, then for its commits."""
import mmap
import os
import signal
import time

TIMEOUT = 200
SIZE = 66 << 20


def run(rig):
    rig.start(latency="5")
    (rig.mount("steward") / "file").write_bytes(b"." * SIZE)
    pages = mmap.mmap(os.open(rig.mount("a") / "file", os.O_RDWR), 0)
    assert b"x" not in pages[::4096]
    if not os.fork():
        while True:
            for at in range(SIZE - 40 * 4096, SIZE, 4096):
                pages[at] = pages[at] % 200 + 1
            time.sleep(0.005)
    time.sleep(0.5)
    # Or they would be written back while the mount still has its read lease.
    rig.pause("a")
    rig.control(down=True)
    time.sleep(2)
    rig.resume("a")
    time.sleep(3)
    os.kill(rig.pids["a"], signal.SIGTERM)
    deadline = time.monotonic() + 62
    while rig.alive("a") and time.monotonic() < deadline:
        time.sleep(0.5)
    rig.expect(not rig.alive("a"), "the daemon is still there 62 s after SIGTERM")
    rig.control(down=False)
