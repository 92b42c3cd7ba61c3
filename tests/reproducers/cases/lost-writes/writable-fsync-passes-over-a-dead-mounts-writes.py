"""A worker overwrites a file, and its daemon is killed. Another mount's `fsync` through a writable descriptor succeeds, though that write is lost.

Kind: wrong-answer
Cause: `collect_for_sync` (fs/src/commit/collecting.rs) passes over a dead writer's mark for a writable descriptor, since a database syncs its journal before it rolls back.
Fix: none is known that lets a database recover without an error. See journal/other-mounts-view-of-lost-writes.md.
CONTROL=1 kills nothing.
"""
import os
import subprocess
import sys

from lost_tokens import succeeds

WRITER = "import os; os.write(os.open('file', os.O_WRONLY), b'new'); print(flush=True), os.read(0, 1)"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (b / "file").write_text("old")
    writer = subprocess.Popen([sys.executable, "-c", WRITER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout.readline()
    if not os.environ.get("CONTROL"):
        rig.kill("a")
    is_synced, found = succeeds(os.fsync, os.open(b / "file", os.O_RDWR)), (b / "file").read_text()
    rig.expect(not is_synced or found == "new", f"fsync succeeded, and the file holds {found!r}")
