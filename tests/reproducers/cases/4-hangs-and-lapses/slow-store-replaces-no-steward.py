"""On a store that takes 1.7 s over every request, nobody replaces a steward that has died, and calls fail with EIO after 40 s.

Cause: crates/coordination/src/head.rs gives a read of the head up after 1.5 s, and an election counts on renewals that come every 0.6 s.
Fix: let the head say how long read leases last, and derive those times from that.
"""
import time


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "f").write_text("saved")
    rig.control(latency_ms="1700")
    time.sleep(5)
    rig.kill("a")
    try:
        (b / "f").stat()
    except OSError as error:
        rig.expect(False, f"stat failed: {error.strerror}")
