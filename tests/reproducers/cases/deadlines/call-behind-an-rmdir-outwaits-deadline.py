"""On a mount that is cut off, an `fchmod` of a directory keeps its deadline, though it is queued behind an `rmdir` of that directory."""
import contextlib
import os
import threading
import time

from rig import may_fail

TIMEOUT = 120
CUT, BOUND = 50, 45


def run(rig):
    rig.start(latency="5")
    steward, a = rig.mount("steward"), rig.mount("a")
    (steward / "old").mkdir()
    old = os.open(a / "old", os.O_RDONLY)
    os.listdir(a)
    rig.cut("a")  # Its read lease answers the lookup, so it is the removal itself that waits.
    threading.Timer(CUT, rig.heal, ["a"]).start()
    threading.Thread(target=may_fail(os.rmdir), args=[a / "old"]).start()
    time.sleep(0.2)
    began = time.monotonic()
    with contextlib.suppress(OSError):
        os.fchmod(old, 0o700)
    waited = time.monotonic() - began
    rig.expect(waited < BOUND, f"an fchmod waited {waited:.0f} s in a cut of {CUT} s")
