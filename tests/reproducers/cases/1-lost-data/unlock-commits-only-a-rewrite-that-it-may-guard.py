"""Giving up a lock on a read-only descriptor commits a rewrite if it is the writer's own, or exclusive and its user's.

Another user's lock does not, even if it is exclusive, and nor does another process's shared one.
"""
import fcntl
import os
import subprocess
import sys

LOCKER = """
import fcntl, os, sys
path, call, kind, user = sys.argv[1:]
os.setuid(int(user))
fd = os.open(path, os.O_RDONLY)
print(flush=True), input()
for step in int(kind), int(kind), fcntl.LOCK_UN:
    getattr(fcntl, call)(fd, step)
"""


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for call, kind, user, expected in [("flock", fcntl.LOCK_EX, 1000, b"old"), ("lockf", fcntl.LOCK_SH, 1000, b"old"), ("flock", fcntl.LOCK_SH, 0, b"old"),
                                       ("lockf", fcntl.LOCK_SH, 0, b"old"), ("flock", fcntl.LOCK_EX, 0, b"new")]:
        (a / "file").write_bytes(b"old")
        (a / "file").chmod(0o644)
        # It starts before the open, since its `exec` would close a duplicate.
        locker = subprocess.Popen([sys.executable, "-c", LOCKER, a / "file", call, str(kind), str(user)], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        locker.stdout.readline()
        with open(a / "file", "wb", 0) as file:
            file.write(b"new")
            locker.communicate(b"\n")
            assert locker.returncode == 0
            seen = (b / "file").read_bytes()
        rig.expect(seen == expected, f"another mount read {seen} after {call}({kind}) by user {user}")
    for kind in fcntl.LOCK_SH, fcntl.LOCK_EX:
        (a / "file").write_bytes(b"old")
        with open(a / "file", "rb") as lock, open(a / "file", "wb", 0) as file:
            fcntl.flock(lock, kind)
            os.write(file.fileno(), b"new")
            fcntl.flock(lock, fcntl.LOCK_UN)
            rig.expect((b / "file").read_bytes() == b"new", f"the writer's own unlock of flock({kind}) did not commit")
