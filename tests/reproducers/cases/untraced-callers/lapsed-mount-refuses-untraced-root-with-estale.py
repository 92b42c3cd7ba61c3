"""A lapsed mount refuses root's changes with EIO, even under a daemon that may not trace its callers, and while another mount keeps changing the owner."""
import contextlib
import errno
import fcntl
import os
import subprocess
import sys
import time

GIVE_AWAY = "import os; print(flush=True)\nwhile True: os.chown('d', 1, 1); os.chown('d', 2, 2)"


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.without_tracing())
    (a / "d").mkdir()
    # The mount lapses, since it loses a lock while it is cut off.
    holder = subprocess.Popen([sys.executable, "-c", "import fcntl, sys; file = open(sys.argv[1], 'w'); fcntl.flock(file, fcntl.LOCK_EX); print(flush=True); input()", b / "lock"],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    holder.stdout.readline()
    rig.cut("b")
    with open(a / "lock", "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX), file.write("taken")
    rig.heal("b")
    with contextlib.suppress(OSError):
        while True:
            os.utime(b), time.sleep(0.05)

    rival = subprocess.Popen([sys.executable, "-c", GIVE_AWAY], cwd=a, stdout=subprocess.PIPE)
    rival.stdout.readline()
    calls = {"chmod": lambda: os.chmod(b / "d", 0o755), "mkdir": lambda: os.mkdir(b / "d/new"), "fchmod": lambda: os.chmod(opened, 0o755)}
    opened, deadline = os.open(b / "d", os.O_RDONLY), time.monotonic() + 3
    while time.monotonic() < deadline and not rig.findings:
        for what, call in calls.items():
            try:
                call()
                rig.expect(False, f"{what} succeeds")
            except OSError as error:
                rig.expect(error.errno == errno.EIO, f"{what} gives {error.strerror}")
    rival.kill(), rival.wait()
