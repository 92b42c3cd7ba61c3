"""A lock that a stalled mount had not stored keeps out every lock that conflicts with it, and no other.

The mount carries on, though the steward has left meanwhile.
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
        try:
            fcntl.lockf(second, theirs | fcntl.LOCK_NB, 10, start)
            rig.expect(not conflicts, f"{name}: another mount took a stalled mount's lock")
        except BlockingIOError:
            rig.expect(conflicts, f"{name}: a lock was refused that conflicts with none")
        os.close(second)
        steward = rig.mount(f"steward-{name}")
        rig.umount(f"steward-{last}")
        last = name
        may_store.set()
        rig.resume(name)
        try:
            (stalled / f"{name}.afterwards").write_text("")
        except OSError:
            rig.expect(False, f"{name}: the mount lapsed")
        holder.communicate(b"\n")
        rig.umount(name)
