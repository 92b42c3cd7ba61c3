"""With Tarn as a lower layer of overlayfs, no path goes through a directory once another mount has moved it."""
import os


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    for number in range(20):
        (a / f"old{number}").mkdir()
        (a / f"old{number}/file").touch()
    merged, stale = rig.overlay(b), 0
    for number in range(20):
        assert (merged / f"old{number}/file").exists()
        (a / f"old{number}").rename(a / f"new{number}")
        if number % 2:
            assert (merged / f"new{number}/file").exists()
        stale += os.path.exists(merged / f"old{number}/file")
    rig.expect(not stale, f"{stale} of 20 calls went through a directory that had been moved")
