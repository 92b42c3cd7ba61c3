"""On a mount that is cut off, a write with `O_SYNC` waits for no more than 40 s.

If it goes through the page cache, the kernel first asks for `security.capability`, and ignores the error that it gets after 40 s. The WRITE must share that deadline.
"""
import subprocess
import sys
import time

CALLER = """
import os, sys, time
file = os.open(sys.argv[1], os.O_WRONLY | os.O_SYNC)
print(flush=True), sys.stdin.readline()
began = time.monotonic()
try:
    os.pwrite(file, b"y", 0)
except OSError:
    pass
print(time.monotonic() - began)
"""


def run(rig):
    rig.start(latency="5")
    _, a = rig.mount("steward"), rig.mount("a")
    (a / "file").write_bytes(b"x" * 5000)
    caller = subprocess.Popen([sys.executable, "-c", CALLER, a / "file"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    caller.stdout.readline()
    rig.cut("a")
    time.sleep(3)  # for its read lease to end
    caller.stdin.write(b"\n")
    time.sleep(48)
    rig.heal("a")
    rig.expect((waited := float(caller.stdout.readline())) < 43, f"the write waited for {waited:.0f} s")
