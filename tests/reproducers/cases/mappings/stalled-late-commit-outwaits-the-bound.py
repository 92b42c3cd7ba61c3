"""A `stat` waits for 3 s, where 2.5 s is promised, if a mount has stalled with stores to that file that it has announced as a late commit.

Cause: the writer is suspected only after a second, and suspended 1.5 s later. The question is repeated once a second (`await_late_commits`).
Possible fix: suspect it sooner, or end the wait as soon as its announcement is withdrawn.
"""
import os
import time

from late_mappings import SIZE, store


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (b / "file").write_bytes(b"o" * SIZE)
    unmap = store(a / "file")
    os.stat(b / "file")
    rig.pause("a")
    began = time.monotonic()
    os.stat(b / "file")
    waited = time.monotonic() - began
    rig.resume("a")
    unmap()
    rig.expect(waited < 2.75, f"a stat on a healthy mount waited for {waited:.1f} s")
