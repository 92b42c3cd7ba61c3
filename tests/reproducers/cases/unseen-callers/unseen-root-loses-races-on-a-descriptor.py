"""Under a daemon in a container, root can get ESTALE from `fchown`, `fchmod` or `futimens` just as another mount changes the file's owner.

So `tar x` can fail beside another mount's `chown -R`. Nothing is changed by such a call, and it can be made again. With `hostPID` it does not happen.
Cause: the kernel has checked the call by the old owner, and starts no call on a descriptor again (journal/bugs/unseen-root-loses-races.md).
Fix: have every `chown` first take the inode's lock in each kernel that has it open, which is a new round in the protocol.
"""
import os
import subprocess
import sys
import time

GIVE_AWAY = "import os; print(flush=True)\nwhile True: os.chown('file', 1, 1); os.chown('file', 2, 2)"


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.container())
    file = os.open(b / "file", os.O_WRONLY | os.O_CREAT)
    rival = subprocess.Popen([sys.executable, "-c", GIVE_AWAY], cwd=a, stdout=subprocess.PIPE)
    rival.stdout.readline()
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        try:
            os.fchown(file, 0, 0), os.utime(file, (1, 1)), os.fchmod(file, 0o644)
        except OSError as error:
            rig.expect(False, f"a call on the descriptor gives {error.strerror}")
            break
    rival.kill(), rival.wait()
