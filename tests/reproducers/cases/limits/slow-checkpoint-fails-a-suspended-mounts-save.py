"""A mount that was suspended for a short stall saves its files, though the checkpoint that it must wait for takes over 40 s.

Its three parts take 16 s each, as they can on a slow link. That is overload, and no outage.
"""
import os
import threading
import time

from backlogs import MIB, lane_bytes

TIMEOUT = 300
PART_SECONDS = 16


def run(rig):
    rig.start(latency="5")
    has_stalled, ends = threading.Event(), {}

    def slow_down(method, path, _headers, forward):
        if method == "PUT" and "/index/" in path:
            has_stalled.wait()
            # Copies of a request come at any time, and only the first three parts are slow.
            end = ends.setdefault(path, time.monotonic() + PART_SECONDS * (len(ends) < 3))
            time.sleep(max(end - time.monotonic(), 0))
        return forward()

    a, b = rig.mount("a", env=rig.proxy(slow_down)), rig.mount("b")
    for number in range(84):
        (b / str(number)).write_bytes(os.urandom(3 * MIB // 4))
    assert lane_bytes(rig) >= 60 * MIB, "the files are not in the lane"
    rig.pause("b")
    (a / "83").unlink()
    while "suspending a mount" not in rig.log("a"):
        time.sleep(0.1)
    rig.resume("b")
    has_stalled.set()
    try:
        (b / "note").write_text("saved")
        rig.expect((a / "note").read_text() == "saved", "the other mount does not have the file")
    except OSError as error:
        rig.expect(False, f"a save gave {error.strerror}, after {len(ends)} parts had begun")
