"""After two mounts' appends have raced, sendfile sends every committed byte, even if this mount's append was committed by an unlock."""
import fcntl
import os
import random
import threading
import time


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "log").touch()
    there, here = os.open(a / "log", os.O_WRONLY | os.O_APPEND), os.open(b / "log", os.O_RDWR | os.O_APPEND)
    out, size, deadline = os.open("/dev/null", os.O_WRONLY), 0, time.monotonic() + 20
    while time.monotonic() < deadline and not rig.findings:
        fcntl.flock(here, fcntl.LOCK_EX)
        os.write(there, b"there\n")
        sync = threading.Thread(target=os.fsync, args=(there,))
        sync.start()
        time.sleep(random.random() * 0.002)
        os.write(here, b"here\n")
        sync.join()
        fcntl.flock(here, fcntl.LOCK_UN)
        size += 11
        sent = os.sendfile(out, here, 0, 1 << 20)
        rig.expect(sent == size, f"sendfile sent {sent} of {size} committed bytes, in round {size // 11}")
