"""A member opens its caller's terminal by its path, as gpg does with an inherited `GPG_TTY`. What it writes there is not held.

Cause: the gate stands in for inherited descriptors, and a run has its caller's view of /dev/pts.
Fix: a mount namespace in which that path leads to the run's own terminal. Mounts would then have to follow the caller's both ways.
"""
from leaks import expect_held


def run(rig):
    rig.start()
    rig.mount("a")
    expect_held(rig, "a terminal", "os.write(os.open(os.readlink('terminal'), os.O_WRONLY | os.O_NOCTTY), b'x')", "os.read(screen, 1)",
                outside="screen, terminal = os.openpty(); os.symlink(os.ttyname(terminal), 'terminal')")
