"""In an outage, or on a mount that is cut off, `ftruncate` waits for up to 80 s, and `fallocate` for 46 s.

Cause: the kernel first asks for `security.capability`, and ignores the error that it gets after 40 s. The call's own request then has a fresh deadline.
Possible fix: have a thread's next request on that inode share the deadline of such a GETXATTR (`requests/queues.rs`).
"""
import subprocess
import sys
import time

CALLER = """
import os, sys, time
file = os.open(sys.argv[1], os.O_RDWR)
print(flush=True), sys.stdin.readline()
began = time.monotonic()
try:
    os.ftruncate(file, 100) if sys.argv[2] == "ftruncate" else os.posix_fallocate(file, 0, 9000)
except OSError:
    pass
print(time.monotonic() - began)
"""


def run(rig):
    rig.start(latency="5")
    _, a, callers = rig.mount("steward"), rig.mount("a"), {}
    for call in "ftruncate", "fallocate":
        (a / call).write_bytes(b"x" * 5000)
        callers[call] = subprocess.Popen([sys.executable, "-c", CALLER, a / call, call], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        callers[call].stdout.readline()
    rig.cut("a")
    time.sleep(3)  # for its read lease to end
    for caller in callers.values():
        caller.stdin.write(b"\n")
    time.sleep(48)
    rig.heal("a")
    for call, caller in callers.items():
        rig.expect((waited := float(caller.stdout.readline())) < 43, f"{call} waited for {waited:.0f} s")
