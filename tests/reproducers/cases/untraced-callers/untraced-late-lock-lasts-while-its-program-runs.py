"""The lock of untraced-late-lock-lasts is also given back while its program goes on running."""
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
