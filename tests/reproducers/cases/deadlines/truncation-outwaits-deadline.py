"""On a mount that is cut off, a call that changes a file through a descriptor waits for no more than 40 s.

The kernel first asks for `security.capability`, and ignores the error that it gets after 40 s. The call's own request must share that deadline.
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
    eval(sys.argv[2])
except OSError:
    pass
print(time.monotonic() - began)
"""
CALLS = dict(ftruncate="os.ftruncate(file, 100)", fallocate="os.posix_fallocate(file, 0, 9000)", fchown="os.fchown(file, 1, 1)",
             write="os.pwrite(file, b'y', 0)", copy="os.copy_file_range(file, file, 100, 0, 4096)", reopen="os.open(f'/proc/self/fd/{file}', os.O_WRONLY | os.O_TRUNC)")


def run(rig):
    rig.start(latency="5")
    _, a, callers = rig.mount("steward"), rig.mount("a"), {}
    for call in CALLS:
        (a / call).write_bytes(b"x" * 5000)
        callers[call] = subprocess.Popen([sys.executable, "-c", CALLER, a / call, CALLS[call]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        callers[call].stdout.readline()
    rig.cut("a")
    time.sleep(3)  # for its read lease to end
    for caller in callers.values():
        caller.stdin.write(b"\n")
    time.sleep(48)
    rig.heal("a")
    for call, caller in callers.items():
        rig.expect((waited := float(caller.stdout.readline())) < 43, f"{call} waited for {waited:.0f} s")
