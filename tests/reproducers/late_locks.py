"""A lock is granted after its descriptor has been closed, while another process still has that open file."""
import fcntl
import os
import subprocess
import sys
import time

IMPATIENT = """
import fcntl, os, sys, threading
descriptor = int(sys.argv[1])
waiter = threading.Thread(target=fcntl.lockf, args=(descriptor, fcntl.LOCK_EX))
waiter.start()
waiter.join(2)
os.close(descriptor)
print(flush=True)
"""
TRY = "import fcntl, sys; fcntl.lockf(open(sys.argv[1], 'r+'), fcntl.LOCK_EX | fcntl.LOCK_NB)"


def is_freed(one, other):
    """Whether a lock that is granted late in `other` can be taken in `one` within 10 s of its program's end."""
    with open(one / "lock", "w") as holder:
        fcntl.lockf(holder, fcntl.LOCK_EX)
        shared = os.open(other / "lock", os.O_RDWR)
        program = subprocess.Popen([sys.executable, "-c", IMPATIENT, str(shared)], pass_fds=[shared], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        program.stdout.readline()
    program.wait(60)
    for _ in range(10):
        if subprocess.run([sys.executable, "-c", TRY, one / "lock"], capture_output=True).returncode == 0:
            return True
        time.sleep(1)
    return False
