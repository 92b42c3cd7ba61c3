"""A program that exits with an `fcntl` lock file held keeps it until its stores to a mapping are committed, though the file's opener is not among its ancestors.

Here the descriptor comes through a socket from a program that has ended. The control is one that the parent has opened.
"""
import fcntl
import os
import socket
import subprocess
import sys

from lock_files import WAITER, start

OPENER = """
import os, socket, sys
socket.send_fds(socket.socket(fileno=0), [b"."], [os.open(sys.argv[1], os.O_RDWR)])
"""
HOLDER = """
import ctypes, fcntl, os, sys
from mmap import MAP_SHARED, PROT_WRITE
place, elsewhere, data = sys.argv[1:]
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
fcntl.lockf(os.open(f"{place}/lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
# The close of this file, on another mount, comes between those of the other two, and takes a while.
os.write(os.open(f"{elsewhere}/output", os.O_WRONLY | os.O_CREAT), b"text")
ctypes.memmove(libc.mmap(None, 3, PROT_WRITE, MAP_SHARED, int(data), 0), b"new", 3)
print(flush=True)
sys.stdin.read()
os._exit(0)
"""


def run(rig):
    rig.start(latency="100")
    a, b, c = map(rig.mount, "abc")

    def receive(path):
        ours, theirs = socket.socketpair()
        subprocess.run([sys.executable, "-c", OPENER, path], stdin=theirs, check=True)
        return socket.recv_fds(ours, 1, 1)[1][0]

    def is_handed_over(name, obtain):
        (a / name).mkdir()
        (a / name / "data").write_text("old")
        waiter = start(WAITER, b / name, "lockf")
        high = fcntl.fcntl(obtain(a / name / "data"), fcntl.F_DUPFD_CLOEXEC, 100)
        holder = start(HOLDER, a / name, c, high, pass_fds=[high])
        waiter.stdin.write(b"\n")
        assert waiter.stdout.readline()
        holder.communicate()
        return waiter.communicate()[0] == b"new"

    assert is_handed_over("inherited", lambda path: os.open(path, os.O_RDWR)), "the control failed"
    rig.expect(is_handed_over("received", receive), "the next holder found the old bytes")
