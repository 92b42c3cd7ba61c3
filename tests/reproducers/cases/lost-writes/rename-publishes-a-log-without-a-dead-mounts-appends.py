"""A worker appends to a draft, syncs it and appends more, and its daemon is killed. Another mount renames the draft over a saved file, with no error and without the last append.

Kind: lost-data
Promise: docs/semantics.md, "Every write that was accepted is either saved or reported as lost." It excepts these appends.
Cause: a file whose appends are synced, or that another mount has written, is taken for a log, and is spared the mark (fs/src/drafts.rs).
Fix: mark those too. That was tried, and slows every commit of a log. See journal/other-mounts-view-of-lost-writes.md.
CONTROL=1 kills nothing.
"""
import contextlib
import os
import subprocess
import sys

WRITER = "import os; log = os.open('draft', os.O_WRONLY | os.O_APPEND); os.write(log, b'body'), os.fsync(log), os.write(log, b'\\n'); print(flush=True), os.read(0, 1)"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_text("old\n")
    (a / "draft").write_text("header\n")
    writer = subprocess.Popen([sys.executable, "-c", WRITER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout.readline()
    if not os.environ.get("CONTROL"):
        rig.kill("a")
    with contextlib.suppress(OSError):
        os.fsync(os.open(b / "draft", os.O_RDONLY))
        (b / "draft").rename(b / "file")
    found = (b / "file").read_text()
    rig.expect(found in ("old\n", "header\nbody\n"), f"the saved file has become {found!r}")
