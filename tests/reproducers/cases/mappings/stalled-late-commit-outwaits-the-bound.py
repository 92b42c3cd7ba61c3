"""A `stat` waits no longer than is promised for a mount that has stalled with a closed file mapped and stored to."""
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
