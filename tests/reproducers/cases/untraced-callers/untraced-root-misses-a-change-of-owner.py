"""User 0 without capabilities gains nothing from a call that the kernel allowed just before another mount took the file away.

The daemon may not trace its callers, and is paused from before the `fchmod` until the `chown` is over, so the kernel has checked the old owner.
"""
import os
import subprocess
import sys
import time

CHANGE_MODE = "import os, sys; input(); print(flush=True); os.fchmod(int(sys.argv[1]), 0o4777)"
WITHOUT_CAPABILITIES = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.without_tracing())
    (a / "file").touch()
    held = os.open(b / "file", os.O_RDONLY)
    # This takes the other mount's lease on the file, and so the call below will have to ask for it.
    os.chmod(a / "file", 0o644)
    caller = subprocess.Popen([*WITHOUT_CAPABILITIES, sys.executable, "-c", CHANGE_MODE, str(held)], pass_fds=[held],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    time.sleep(1)
    rig.pause("b")
    caller.stdin.write(b"\n"), caller.stdout.readline()
    os.chown(a / "file", 1001, 1001)
    rig.resume("b")
    caller.wait()
    rig.expect(os.stat(a / "file").st_mode & 0o7777 == 0o644, "user 0 without capabilities made another user's file set-user-id")
