"""A lock that a stalled mount had not stored is taken again unless another mount has meanwhile held one that conflicts, even for a moment.

The other lock is given up again before the stalled mount is back, and the steward that saw it has left.
"""
import fcntl
import os
import subprocess
import sys
import threading

SH, EX = fcntl.LOCK_SH, fcntl.LOCK_EX
HOLDER = """
import fcntl, os, sys
fcntl.lockf(os.open(sys.argv[1], os.O_RDWR), int(sys.argv[2]), 10), print(flush=True), input()
"""


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    steward = rig.mount("steward-first")
    last = "first"
    for name, ours, theirs, start, conflicts in (("writer", SH, EX, 0, True), ("reader", EX, SH, 9, True), ("apart", EX, EX, 10, False), ("beside", SH, SH, 0, False)):
        stalled = rig.mount(name, env=held)
        (stalled / name).write_text("")
        may_store.clear()
        holder = subprocess.Popen([sys.executable, "-c", HOLDER, stalled / name, str(ours)], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        holder.stdout.readline()
        rig.pause(name)
        second = os.open(steward / name, os.O_RDWR)
        fcntl.lockf(second, theirs | fcntl.LOCK_NB, 10, start)
        os.close(second)
        steward = rig.mount(f"steward-{name}")
        rig.umount(f"steward-{last}")
        last = name
        may_store.set()
        rig.resume(name)
        try:
            (stalled / f"{name}.afterwards").write_text("")
            rig.expect(not conflicts, f"{name}: the mount kept a lock that had been taken from it")
        except OSError:
            rig.expect(conflicts, f"{name}: the mount lapsed")
        holder.communicate(b"\n")
        rig.umount(name)
