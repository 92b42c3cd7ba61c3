"""Under a daemon in a container, root must be able to move a file between sticky directories, while another mount keeps changing the owners of all three."""
import os
import subprocess
import sys
import time

CONTESTED = ["left", "right", "other-name"]
GIVE_AWAY = "import os, sys; print(flush=True)\nwhile True: [os.chown(name, user, user) for user in (1, 2) for name in sys.argv[1:]]"


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.container())
    for name in "left", "right":
        (a / name).mkdir(), os.chmod(a / name, 0o1777)
    (a / "left/file").touch(), os.link(a / "left/file", a / "other-name")
    rival = subprocess.Popen([sys.executable, "-c", GIVE_AWAY, *CONTESTED], cwd=a, stdout=subprocess.PIPE)
    rival.stdout.readline()
    old, new, deadline, moves, failures = "left", "right", time.monotonic() + 4, 0, 0
    while time.monotonic() < deadline:
        try:
            os.rename(b / old / "file", b / new / "file")
            old, new, moves = new, old, moves + 1
        except OSError:
            failures += 1
    rival.kill(), rival.wait()
    rig.expect(not failures, f"{failures} renames failed, and {moves} succeeded")
