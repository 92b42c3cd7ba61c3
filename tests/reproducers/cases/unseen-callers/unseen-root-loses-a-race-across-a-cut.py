"""Under a daemon in a container, root can get ESTALE if its mount is cut off during its call, while another mount keeps changing the inode's owner.

Nothing is changed by such a call, and it can be made again. This case usually holds.
Cause: the inode is kept for the call's second try by a lease, which a suspended mount loses (journal/bugs/unseen-root-loses-a-race-with-a-new-steward.md).
Fix: none is known, since the kernel makes no third try.
"""
import errno
import os
import subprocess
import sys
import threading
import time

GIVE_AWAY = "import os, sys; print(flush=True)\nwhile True: os.chown(sys.argv[1], 1, 1); os.chown(sys.argv[1], 2, 2)"
NAMES = "wxyz"


def run(rig):
    rig.start(latency="5")
    rig.mount("steward")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.container())
    rivals, is_over = [], threading.Event()
    for name in NAMES:
        (a / name).mkdir()
        rivals.append(subprocess.Popen([sys.executable, "-c", GIVE_AWAY, a / name], stdout=subprocess.PIPE))
        rivals[-1].stdout.readline()

    def change(name):
        while not is_over.is_set():
            try:
                os.chmod(b / name, 0o755)
            except OSError as error:
                # The mount lapses if the rival has overtaken a change that it had yet to store.
                return rig.expect(error.errno == errno.EIO, f"chmod gives {error.strerror}")

    callers = [threading.Thread(target=change, args=name) for name in NAMES]
    for caller in callers:
        caller.start()
    time.sleep(0.5)
    rig.cut("b", store=False), time.sleep(3), rig.heal("b")
    time.sleep(5)
    is_over.set()
    for caller, rival in zip(callers, rivals):
        caller.join(), rival.kill(), rival.wait()
