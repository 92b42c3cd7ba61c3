"""A program rewrites a counter under a lock and gives that up. The next holder, on another mount, must read the new count.

That holds too for a lock on a read-only descriptor, with a change of user between the two opens, and for a shared lock that another
process asked for, as `flock -s FD` does.
"""
import fcntl
import os
import subprocess
import sys

HOLDER = """
import os, subprocess, sys
from fcntl import *
path = sys.argv[1]
lock = os.open(path, os.O_RDONLY)
def rewrite():
    os.write(os.open(path, os.O_WRONLY | os.O_TRUNC), b"1")
{}
print(flush=True), input()
"""
SCENES = {
    "control": "flock(lock, LOCK_EX); rewrite(); flock(lock, LOCK_UN)",
    "setuid": "flock(lock, LOCK_EX); os.setuid(1000); rewrite(); flock(lock, LOCK_UN)",
    "downgrade": "flock(lock, LOCK_EX); os.setuid(1000); rewrite(); flock(lock, LOCK_SH); flock(lock, LOCK_UN)",
    "fcntl": "os.setuid(1000); lockf(os.open(path, os.O_RDWR), LOCK_EX); rewrite(); os.close(lock)",
    "shared": "subprocess.run(['flock', '-s', str(lock)], pass_fds=[lock]); rewrite(); flock(lock, LOCK_UN)",
    "child": """flock(lock, LOCK_EX); done, tell = os.pipe()
if not os.fork():
    os.setuid(1000); rewrite(); os.write(tell, b"y"); input(); sys.exit()
os.read(done, 1); flock(lock, LOCK_UN); print(flush=True); os.wait(); sys.exit()""",
}


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for name, scene in SCENES.items():
        (a / name).write_bytes(b"0")
        (a / name).chmod(0o666)
        holder = subprocess.Popen([sys.executable, "-c", HOLDER.format(scene), a / name], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert holder.stdout.readline()
        with open(b / name, "r+b", 0) as file:
            (fcntl.lockf if name == "fcntl" else fcntl.flock)(file, fcntl.LOCK_EX)
            seen = int(file.read())
            os.pwrite(file.fileno(), b"%d" % (seen + 1), 0)
            os.fsync(file.fileno())
        holder.communicate(b"\n")
        left = int((b / name).read_bytes())
        assert holder.returncode == 0 and (name != "control" or left == 2), "the control failed"
        rig.expect((seen, left) == (1, 2), f"{name}: the next holder read {seen}, and two increments left {left}")
