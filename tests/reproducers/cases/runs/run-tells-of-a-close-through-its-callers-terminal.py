"""A member opens a terminal outside its run by a path that it has found for itself. What it writes there is not held.

Cause: the gate stands in for inherited descriptors and variables, and a run has its caller's view of /dev/pts.
Fix: a mount namespace with its own /dev/pts, which would do more harm (journal/bugs/inherited-variable-leads-round-a-runs-terminal.md).
"""
from leaks import expect_held


def run(rig):
    rig.start()
    rig.mount("a")
    expect_held(rig, "a terminal", "os.write(os.open(os.readlink('terminal'), os.O_WRONLY | os.O_NOCTTY), b'x')", "os.read(screen, 1)",
                outside="screen, terminal = os.openpty(); os.symlink(os.ttyname(terminal), 'terminal')")
