"""Under a daemon in a container, root can get ESTALE from moving a directory to another parent, while another mount keeps changing its owner.

Nothing is changed by such a call, and it can be made again.
Cause: not traced. The same move of a file succeeds (`Check::end` in crates/fuse/src/permissions.rs).
"""
import os
import subprocess
import sys
import time

CONTESTED = ["left/work"]
GIVE_AWAY = """import os, sys
opened = [os.open(name, os.O_RDONLY) for name in sys.argv[1:]]
print(flush=True)
while True: [os.fchown(each, user, user) for user in (1, 2) for each in opened]"""


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.container())
    for name in "left", "right":
        (a / name).mkdir()
    (a / "left/work").mkdir()
    rival = subprocess.Popen([sys.executable, "-c", GIVE_AWAY, *CONTESTED], cwd=a, stdout=subprocess.PIPE)
    rival.stdout.readline()
    old, new, deadline, moves, failures = "left", "right", time.monotonic() + 6, 0, 0
    while time.monotonic() < deadline:
        try:
            os.rename(b / old / "work", b / new / "work")
            old, new, moves = new, old, moves + 1
        except OSError:
            failures += 1
    rival.kill(), rival.wait()
    rig.expect(not failures, f"{failures} renames failed, and {moves} succeeded")
