"""Under a daemon that may not trace its callers, an idle program that has lost a lock keeps all its user's other programs from writing after a rejoin.

They get EIO until the program gives the lock up or ends.
Cause: the daemon cannot read their descriptors, and so cannot tell those programs from the lock's holder and its children
(crates/fuse/src/lost_locks.rs). To let them write would bring back `rejoined-program-writes-under-a-lost-lock`, which loses data.
"""
import fcntl
import os
import subprocess
import time

from rig import Bug


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", "--rejoin", prefix=rig.without_tracing())
    (a / "lock").touch()
    holder = subprocess.Popen(["sh", "-c", 'exec 9<"$0"; flock -s 9; echo; read end', b / "lock"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    holder.stdout.readline()
    rig.cut("b")
    fcntl.flock(os.open(a / "lock", os.O_RDONLY), fcntl.LOCK_EX)
    rig.heal("b")
    deadline = time.monotonic() + 60
    while "writes again" not in rig.log("b") and time.monotonic() < deadline:
        time.sleep(0.1)
    try:
        (b / "made").mkdir()
    except OSError as error:
        raise Bug(f"a program that had no lock gets {error.strerror}")
