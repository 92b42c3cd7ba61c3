"""In an outage, syncfs succeeds at once though an ended program's writes are unsaved, and a crash then loses them.

Kind: lost-data
Needs: one ordinary fault (an outage of over 40 s across a writer's exit); the loss also takes a crash before its end
Promise: 133: once syncfs has succeeded, all that had been written to this mount's open files is durable. The daemon keeps this file open under 303, but its program has ended, so also 49: as on a local disk.
Cause: fuse/src/files/handles/sync_all.rs, sync_all, walks only `files`. release_after_outage keeps this handle in `releasing`. Only read.
Fix: Commit every file that has staged writes in fs's own table, as an unmount does.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import ctypes
import os
import subprocess
import time

CONTROL = os.environ.get("CONTROL") == "1"
WRITER = """
import os, sys
file = os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC)
os.write(file, b"new")
print(flush=True)
sys.stdin.read()
os._exit(0)
"""


def run(rig):
    libc = ctypes.CDLL(None, use_errno=True)
    rig.start()
    a = rig.mount("a")
    assert f"{a} fuseblk" in open("/proc/self/mounts").read(), "the mount has no loop device"  # noqa: SIM115
    (a / "f").write_bytes(b"old")
    root = os.open(a, os.O_RDONLY)
    writer = subprocess.Popen(["python3", "-c", WRITER, a / "f"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    writer.stdout.readline()
    rig.control(down=True)
    time.sleep(4)
    if not CONTROL:  # The control's writer stays, with its file open.
        writer.stdin.close()
        assert writer.wait() == 0
    began = time.monotonic()
    has_synced = libc.syncfs(root) == 0
    took = time.monotonic() - began
    rig.kill("a")
    rig.control(down=False)
    found = (rig.mount("b") / "f").read_bytes()
    print(has_synced, took, found)
    rig.expect(not has_synced or found == b"new",
               f"the writer ended with status 0 and syncfs succeeded in {took:.2f} s with the store down, but after a crash the file has {found}")
