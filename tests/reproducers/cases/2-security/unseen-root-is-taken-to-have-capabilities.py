"""User 0 without capabilities can `fchmod` a file that was its own, after another mount has given that file away.

It takes a daemon in a container, and a caller outside it who has user id 0, as in a container that has dropped its capabilities.
A local disk gives EPERM.

Cause: the kernel has checked the old owner, and the daemon cannot see the caller's capabilities. The request is the same as that of
a root who has them all, which must be allowed. The kernel repeats no call on a descriptor.

Fix: none is known, short of a kernel that sends the caller's capabilities or fetches the owner before it checks.
"""
import os
import subprocess
import sys

CHANGE_MODE = "import os, sys; os.fchmod(int(sys.argv[1]), 0o666)"
WITHOUT_CAPABILITIES = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]


def may_change_mode(here, there):
    here.touch()
    with open(here) as file:
        os.chown(there, 1001, 1001)
        command = [*WITHOUT_CAPABILITIES, sys.executable, "-c", CHANGE_MODE, str(file.fileno())]
        return subprocess.run(command, pass_fds=[file.fileno()]).returncode == 0


def run(rig):
    rig.start(latency="5")
    container = subprocess.Popen(["unshare", "--pid", "--fork", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
    container.stdout.readline()
    a, b = rig.mount("a"), rig.mount("b", prefix=["nsenter", f"--pid=/proc/{container.pid}/ns/pid_for_children"])
    assert not may_change_mode(a / "seen", b / "seen") and not may_change_mode(b / "own", b / "own")
    rig.expect(not may_change_mode(b / "unseen", a / "unseen"), "user 0 without capabilities changed the mode of another user's file")
