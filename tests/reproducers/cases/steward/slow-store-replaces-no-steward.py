"""On a store that takes 1.7 s over every request, a steward that has died is replaced before any call fails.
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
