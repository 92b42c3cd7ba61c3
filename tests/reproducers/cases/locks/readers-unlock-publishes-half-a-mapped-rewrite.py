"""A program rewrites a file through a mapping. A reader's unlock on that mount commits the half that it has stored.

Kind: broken-promise
Cause: stores do not say whose they are, so they may be the lock holder's (`only_looks_on` in fuse/src/locks.rs).
Fix: none is known that never keeps a holder's own stores back. CONTROL=1 takes no lock.
"""
import mmap
import os
import subprocess


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"old")
    script = "read go" if os.environ.get("CONTROL") else 'read go; flock -s "$0" true; flock -x "$0" true'
    reader = subprocess.Popen(["sh", "-c", script, a / "file"], stdin=subprocess.PIPE)
    file = os.open(a / "file", os.O_RDWR | os.O_TRUNC)
    os.ftruncate(file, 8)
    pages = mmap.mmap(file, 8)
    pages[:4] = b"half"
    reader.communicate(b"\n")
    found = (b / "file").read_bytes()
    rig.expect(found == b"old", f"another mount read {found}")
