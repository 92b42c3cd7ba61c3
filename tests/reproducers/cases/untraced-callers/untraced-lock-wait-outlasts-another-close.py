"""A wait in `F_SETLKW` gets its lock though its process opens and closes the file meanwhile, as on ext4, even if the daemon cannot inspect it."""
import fcntl
import subprocess
import sys
import time

from late_locks import TRY

WAITER = """
import fcntl, sys, threading, time
def read_meanwhile():
    time.sleep(2)
    open(sys.argv[1]).close()
    print(flush=True)
threading.Thread(target=read_meanwhile).start()
file = open(sys.argv[1], "r+")
try:
    fcntl.lockf(file, fcntl.LOCK_EX)
    print("granted", flush=True)
except OSError as error:
    print(error.strerror, flush=True)
time.sleep(100)
"""


def run(rig):
    rig.start()
    a, untraced = rig.mount("a"), rig.mount("untraced", prefix=rig.without_tracing())
    for there, here in (rig.home, rig.home), (a, untraced):
        with open(there / "lock", "w") as holder:
            fcntl.lockf(holder, fcntl.LOCK_EX)
            program = subprocess.Popen([sys.executable, "-c", WAITER, here / "lock"], stdout=subprocess.PIPE, text=True)
            program.stdout.readline()
        outcome = program.stdout.readline().strip()
        if rig.expect(outcome == "granted", f"the wait in {here.name} ended with: {outcome}"):
            time.sleep(0.5)
            rival = subprocess.run([sys.executable, "-c", TRY, there / "lock"], capture_output=True, check=False)
            rig.expect(rival.returncode != 0, f"the lock in {here.name} has two holders")
