"""A program whose unlock is waiting out an outage can be killed, and its lock is freed once the store is back."""
import fcntl
import os
import signal
import time

TIMEOUT = 180
# The unlock may use up its own deadline first, and so may the close that the program's end makes.
BOUND = 90


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "lock").touch()
    locked, tell = os.pipe()
    if not (child := os.fork()):
        file = os.open(a / "lock", os.O_RDWR)
        fcntl.flock(file, fcntl.LOCK_EX)
        os.write(file, b"under the lock")
        os.write(tell, b"y")
        time.sleep(3)
        fcntl.flock(file, fcntl.LOCK_UN)
        os._exit(0)
    os.read(locked, 1)
    rig.control(down=True)
    time.sleep(6)
    os.kill(child, signal.SIGKILL)
    deadline = time.monotonic() + BOUND
    while not (has_ended := os.waitpid(child, os.WNOHANG)[0]) and time.monotonic() < deadline:
        time.sleep(0.5)
    rig.expect(has_ended, f"the program is still there {BOUND} s after SIGKILL")
    rig.control(down=False)
    with open(b / "lock", "rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        rig.expect(file.read() == b"under the lock", "the next holder lacks the last one's bytes")
