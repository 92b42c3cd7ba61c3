"""A program that exits while it holds a lock file, which guards another file."""
import fcntl
import os
import subprocess
import sys

HOLDER = """
import fcntl, mmap, os, sys, threading
place, how = sys.argv[1:3]
lock = os.open(f"{place}/lock", os.O_RDWR | os.O_CREAT)
(fcntl.flock if how == "flock" else fcntl.lockf)(lock, fcntl.LOCK_EX)
# The close of this file comes between those of the other two, and takes a while.
os.write(os.open(f"{place}/output", os.O_WRONLY | os.O_CREAT), b"text")

def work():
    data = os.open(f"{place}/data", os.O_RDWR)
    if how == "mapping":
        work.mapping = mmap.mmap(data, 3)
        work.mapping[:] = b"new"
    elif how == "truncation":
        os.ftruncate(data, 1)
    else:
        os.write(data, b"new")

if how == "inherited":
    os.write(int(sys.argv[3]), b"new")
else:
    thread = threading.Thread(target=work)
    thread.start()
    thread.join()
print(flush=True)
sys.stdin.read()
os._exit(0)
"""
WAITER = """
import fcntl, sys
place, how = sys.argv[1:3]
lock = open(f"{place}/lock", "a")
print(flush=True)
input()
print(flush=True)
(fcntl.flock if how == "flock" else fcntl.lockf)(lock, fcntl.LOCK_EX)
print(open(f"{place}/data").read(), end="")
"""


def start(script, *arguments, **options):
    process = subprocess.Popen([sys.executable, "-c", script, *map(str, arguments)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, **options)
    assert process.stdout.readline()
    return process


def is_handed_over(here, there, how, is_killed=False):
    """Whether the lock's next holder, at `there`, finds the change that a program made at `here` in the way `how`."""
    (here / "data").write_text("old")
    waiter = start(WAITER, there, how)
    with open(here / "data", "r+") as data:
        # A program's descriptors are closed in the order of their numbers.
        high = fcntl.fcntl(data, fcntl.F_DUPFD_CLOEXEC, 100)
    holder = start(HOLDER, here, how, high, pass_fds=[high] if how == "inherited" else [])
    waiter.stdin.write(b"\n")
    assert waiter.stdout.readline()
    if is_killed:
        holder.kill()
    holder.communicate()
    found, _ = waiter.communicate()
    os.close(high)
    assert waiter.returncode == 0
    return found == (b"o" if how == "truncation" else b"new")
