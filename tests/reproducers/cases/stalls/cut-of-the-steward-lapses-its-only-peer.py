"""Of two mounts, the steward is cut off from its peer, and yet it is the peer that loses its lock and lapses.

Both reach the store throughout. The checker's `brief-cuts --mounts 2` fails in this way.
Cause: crates/coordination/src/steward/quorum_check.rs lets the steward win a tie. Each mount sees the same, whichever one's network has failed.
Fix: none that keeps the promise that the others go on within seconds when a mount is cut off. See the journal.
"""
import fcntl
import os
import subprocess
import threading
import time


def run(rig):
    rig.start(latency="5")
    steward, peer = rig.mount("steward"), rig.mount("peer")
    held = os.open(peer / "lock", os.O_RDWR | os.O_CREAT)
    fcntl.flock(held, fcntl.LOCK_EX), os.fsync(held)
    wanted = os.open(steward / "lock", os.O_RDWR)
    # A child that is started during a cut would wait to close the descriptors that it inherits.
    healing = subprocess.Popen([*rig.host("steward"), "sh", "-c", "sleep 6; nft flush ruleset"])
    rig.cut("steward", store=False)
    threading.Thread(target=fcntl.flock, args=(wanted, fcntl.LOCK_EX), daemon=True).start()
    healing.wait()
    time.sleep(2)
    try:
        os.pwrite(held, b"work", 0), os.fsync(held)
    except OSError as error:
        rig.expect(False, f"the mount that was not cut off lost its lock: {error.strerror}")
