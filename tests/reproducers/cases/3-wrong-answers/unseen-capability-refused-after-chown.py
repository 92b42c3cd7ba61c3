"""A user with CAP_FOWNER gets ESTALE from `fchmod`, once, if another mount has changed the file's owner since the open.

It takes a daemon in a container, and a caller outside it who is not root. A local disk allows the call, and so does a second try.

Cause: the kernel has checked the capability against the old owner, and the daemon cannot see it. The request is the same as that of
a user namespace's root whose power covers the old owner alone, which must be refused. The kernel repeats no call on a descriptor.

Fix: none is known, short of a kernel that sends the caller's capabilities or fetches the owner before it checks.
"""
import os
import subprocess
import sys

CHANGE_MODE = "import os, sys; os.fchmod(int(sys.argv[1]), 0o600)"
WITH_FOWNER = ["setpriv", "--reuid=1000", "--regid=1000", "--clear-groups", "--inh-caps=+fowner", "--ambient-caps=+fowner"]


def may_change_mode(here, there):
    here.touch()
    with open(here) as file:
        os.chown(there, 1001, 1001)
        command = [*WITH_FOWNER, sys.executable, "-c", CHANGE_MODE, str(file.fileno())]
        return subprocess.run(command, pass_fds=[file.fileno()]).returncode == 0


def run(rig):
    rig.start(latency="5")
    container = subprocess.Popen(["unshare", "--pid", "--fork", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
    container.stdout.readline()
    a, b = rig.mount("a"), rig.mount("b", prefix=["nsenter", f"--pid=/proc/{container.pid}/ns/pid_for_children"])
    assert may_change_mode(a / "seen", b / "seen") and may_change_mode(b / "own", b / "own")
    rig.expect(may_change_mode(b / "unseen", a / "unseen"), "fchmod failed for a caller with CAP_FOWNER")
