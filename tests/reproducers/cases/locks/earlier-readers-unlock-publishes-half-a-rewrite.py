"""A reader that had a file open before its rewrite began commits half of that by giving up a shared lock.

Cause: the rewriter may have inherited that descriptor, and so be the lock's holder (fuse/src/open_files/onlookers.rs).
Fix: none is known that never keeps a holder's own rewrite back (`unlock-keeps-its-holders-rewrite-back`).
"""
import subprocess


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"old")
    reader = subprocess.Popen(["sh", "-c", 'exec 3<"$0"; echo; read go; flock -s 3; flock -u 3', a / "file"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert reader.stdout.readline()
    with open(a / "file", "wb", 0) as file:
        file.write(b"half")
        reader.communicate(b"\n")
        found = (b / "file").read_bytes()
    rig.expect(found == b"old", f"another mount read {found}")
