"""The lock of untraced-late-lock-lasts also stays while its program goes on running, though that was told EBADF.

This shows the bug every time. That case can miss it, since a lock of a program that has ended is sometimes freed by chance.
"""
import fcntl
import os
import subprocess
import sys
import time

from late_locks import IMPATIENT, TRY


def run(rig):
    rig.start()
    a, untraced = rig.mount("a"), rig.mount("untraced", prefix=rig.without_tracing())
    with open(a / "lock", "w") as holder:
        fcntl.lockf(holder, fcntl.LOCK_EX)
        shared = os.open(untraced / "lock", os.O_RDWR)
        program = subprocess.Popen([sys.executable, "-c", f"{IMPATIENT}waiter.join(), print(flush=True), input()", str(shared)], pass_fds=[shared],
                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        program.stdout.readline()
    assert program.stdout.readline() == b"\n"
    time.sleep(2)
    is_free = subprocess.run([sys.executable, "-c", TRY, a / "lock"], capture_output=True).returncode == 0
    rig.expect(is_free, "the file is still locked 2 s after the call that locked it has failed")
