"""A lock that is granted after its descriptor has been closed stays, if another process has that open file and the daemon cannot inspect the caller.

It lasts until that process closes the file too. The kernel fails the call with EBADF and tells the daemon nothing. All that the daemon gets
is a FLUSH during the wait, which the close of a duplicate sends too, and after that one the lock must be kept. A fix needs the kernel to send an unlock.
"""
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


def run(rig):
    rig.start()
    container = subprocess.Popen(["unshare", "--pid", "--fork", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
    container.stdout.readline()
    a = rig.mount("a")
    contained = rig.mount("contained", prefix=("nsenter", f"--pid=/proc/{container.pid}/ns/pid_for_children"))
    rig.expect(is_freed(a, contained), "the file is still locked 10 s after the process that locked it has ended")
