"""On a mount that is cut off, an `fchmod` keeps its deadline, though it is queued behind a `copy_file_range` into its file."""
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
    (steward / "source").write_bytes(os.urandom(10_000_000)), (steward / "target").write_bytes(b"old")
    source, target = os.open(a / "source", os.O_RDONLY), os.open(a / "target", os.O_RDWR)
    os.fstat(source), os.fstat(target)
    rig.cut("a")  # Its read lease answers all that comes first, so it is the copy itself that waits.
    threading.Timer(CUT, rig.heal, ["a"]).start()
    threading.Thread(target=may_fail(os.copy_file_range), args=[source, target, 100, 5_000_000, 0]).start()
    time.sleep(0.2)
    began = time.monotonic()
    with contextlib.suppress(OSError):
        os.fchmod(target, 0o600)
    waited = time.monotonic() - began
    rig.expect(waited < BOUND, f"an fchmod waited {waited:.0f} s in a cut of {CUT} s")
