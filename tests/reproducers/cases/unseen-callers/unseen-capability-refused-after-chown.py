"""A user with CAP_FOWNER can `fchmod` a file whose owner another mount has changed since the open, even if the daemon cannot see the capability."""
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
