"""A file that has been closed and removed no longer counts against the quota, though the kernel's release of it comes late.

The kernel sends that in the background. It is a race, so there are many rounds.
"""
import os
import time

SIZE = 64 << 10


def run(rig):
    rig.start("--quota", "10MiB", latency="1")
    a = rig.mount("a")
    counted, rounds, end = 0, 0, time.monotonic() + 15
    while time.monotonic() < end:
        (a / "file").write_bytes(b"x" * SIZE)
        (a / "file").unlink()
        status = os.statvfs(a)
        counted += status.f_blocks != status.f_bfree
        rounds += 1
    rig.expect(not counted, f"df still counted the file in {counted} of {rounds} rounds")
