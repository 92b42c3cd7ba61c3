"""On a mount that is cut off, `copy_file_range` from one file to another waits for no more than 40 s.

The kernel first asks for the target's `security.capability`, and ignores the error that it gets after 40 s. The copy's own request names the source, and must share that deadline.
"""
import subprocess
import sys
import time

CALLER = """
import os, sys, time
source, target = (os.open(path, os.O_RDWR) for path in sys.argv[1:])
print(flush=True), sys.stdin.readline()
began = time.monotonic()
try:
    os.copy_file_range(source, target, 100, 0, 4096)
except OSError:
    pass
print(time.monotonic() - began)
"""


def run(rig):
    rig.start(latency="5")
    _, a = rig.mount("steward"), rig.mount("a")
    for name in "source", "target":
        (a / name).write_bytes(b"x" * 5000)
    caller = subprocess.Popen([sys.executable, "-c", CALLER, a / "source", a / "target"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    caller.stdout.readline()
    rig.cut("a")
    time.sleep(3)  # for its read lease to end
    caller.stdin.write(b"\n")
    time.sleep(48)
    rig.heal("a")
    rig.expect((waited := float(caller.stdout.readline())) < 43, f"the copy waited for {waited:.0f} s")
