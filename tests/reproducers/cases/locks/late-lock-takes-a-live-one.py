"""A lock that is granted after its descriptor has been closed does not take with it the lock that another thread has been given.

A program gives up on a thread that waits in F_SETLKW, closes its descriptor, and locks again in a second thread. The new descriptor has the
old number or another, or is a duplicate. The second thread gets a byte that is free, or waits for the same bytes as the first, whose call then fails.
The daemon can inspect the calls, or cannot.
"""
import fcntl
import subprocess
import sys
import time

INSISTENT = """
import fcntl, os, sys, threading, time
def wait(descriptor, length):
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX, length)
        granted.append(threading.current_thread())
    except OSError:
        pass
def start(descriptor, length):
    thread = threading.Thread(target=wait, args=(descriptor, length))
    thread.start()
    time.sleep(0.5)
    return thread
granted, (path, how, length) = [], sys.argv[1:]
old = os.open(path, os.O_RDWR)
first = start(old, 2)
new = os.dup(old) if how == "duplicate" else os.open(path, os.O_RDWR)
if how == "same":
    new = os.dup2(new, old)
else:
    os.close(old)
second = start(new, int(length))
print(flush=True)
first.join(), second.join()
print(second in granted, flush=True)
sys.stdin.read()
"""


def is_held(path):
    with open(path, "r+") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1)
        except BlockingIOError:
            return True
    return False


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    untraced = rig.mount("untraced", prefix=rig.without_tracing())
    paths = {mount / f"{mount.name}-{how}-{length}": (how, length) for mount in (a, untraced) for how in ("same", "other", "duplicate") for length in "12"}
    holders, programs = [open(path, "w") for path in paths], {}
    for holder, (path, words) in zip(holders, paths.items()):
        fcntl.lockf(holder, fcntl.LOCK_EX, 1, 1)
        programs[path] = subprocess.Popen([sys.executable, "-c", INSISTENT, path, *words], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    for holder, program in zip(holders, programs.values()):
        program.stdout.readline()
        holder.close()
    for path, program in programs.items():
        rig.expect(program.stdout.readline() == b"True\n", f"{path.name}: the second thread was refused")
    # Nobody waits for the release of the first descriptor's file.
    time.sleep(1)
    for path in paths:
        rig.expect(is_held(path), f"{path.name}: another process took a lock that the program holds")
