"""User 0 without capabilities cannot `fchmod` a file that another mount has given away, even if the daemon may not trace its callers."""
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
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.without_tracing())
    assert not may_change_mode(a / "seen", b / "seen") and not may_change_mode(b / "own", b / "own")
    rig.expect(not may_change_mode(b / "untraced", a / "untraced"), "user 0 without capabilities changed the mode of another user's file")
