"""A `stat` waits for 3 s, where 2.5 s is promised, if a mount has stalled with writes to that file that it has announced as a late commit.

A daemon that cannot inspect its callers announces every write. Here it is one in another pid namespace.

Cause: the writer is suspected only after a second, and suspended 1.5 s later. The question is repeated once a second (`await_late_commits`).
Possible fix: suspect it sooner, or end the wait as soon as its announcement is withdrawn.
"""
import os
import time
from pathlib import Path


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", prefix=rig.container())
    # The pid file has the number that the daemon knows itself by.
    statuses = {int(path.parent.name): path.read_text() for path in Path("/proc").glob("[0-9]*/status")}
    rig.pids["a"], = [pid for pid, status in statuses.items() if f"NSpid:\t{pid}\t{rig.pids['a']}\n" in status]
    (b / "file").write_bytes(b"old")
    file = os.open(a / "file", os.O_WRONLY)
    os.write(file, b"new")
    os.stat(b / "file")
    rig.pause("a")
    began = time.monotonic()
    os.stat(b / "file")
    waited = time.monotonic() - began
    rig.resume("a")
    rig.expect(waited < 2.75, f"a stat on a healthy mount waited for {waited:.1f} s")
