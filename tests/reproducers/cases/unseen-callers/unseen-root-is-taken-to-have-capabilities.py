"""User 0 without capabilities cannot `fchmod` a file that another mount has given away, even if the daemon is in a container and cannot see the caller."""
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
