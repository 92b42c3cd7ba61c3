"""A reader that copies a file under a shared lock, as with `shutil.copyfile`, still publishes half of a rewrite that was opened with "w+".

It opens the file after the rewrite has begun, and nobody maps anything.

Kind: broken-promise
Needs: plain use
Promise: an unlock through a read-only descriptor leaves another process's earlier rewrite alone, if that is made without a mapping (crates/fs/README.md#locks).
Cause: `sendfile` fills pages, and the rewriter's handle could be mapped, so `may_be_dirty` is true in `only_looks_on` (crates/fuse/src/locks.rs).
Fix: write the pages back first, and then go by `has_been_stored_to` alone.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import subprocess

READER = """
import fcntl, os, sys
file = os.open(sys.argv[1], os.O_RDONLY)
if not os.environ.get("CONTROL"):
    fcntl.flock(file, fcntl.LOCK_SH)
os.sendfile(os.memfd_create("copy"), file, 0, 100)
fcntl.flock(file, fcntl.LOCK_UN)
"""


def run(rig):
    rig.start(latency="2")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_bytes(b"old")
    reader = subprocess.Popen(["python3", "-c", "input()" + READER, a / "file"], stdin=subprocess.PIPE)
    with open(a / "file", "w+b", 0) as file:
        file.write(b"half")
        reader.communicate(b"\n")
        assert reader.returncode == 0
        seen = (b / "file").read_bytes()
        rig.expect(seen == b"old", f"another mount read {seen}")
