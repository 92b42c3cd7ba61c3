"""A mount that comes back from a short stall with an unsaved rename, after the steward has crashed, waits for another 30 s at each further change of steward.

All its calls wait meanwhile, and fail with `EIO` after 40 s. The others do not see the rename. If the steward stays, the wait ends after 30 s and nothing fails.

The redo waits until the dead steward is given up, and each successor counts that mount's 30 s from its own start. A steward could hand on how long it has waited.
"""
import os
import signal
import threading
import time


def run(rig):
    rig.start(latency="5")
    first, stalled = rig.mount("first"), rig.mount("stalled")
    for name in "old", "other":
        (stalled / name).write_text("")
    os.rename(stalled / "old", stalled / "new")
    rig.pause("stalled")
    # This needs the stalled mount's lease, so that mount has been suspended by the time that it returns.
    if (first / "new").exists():
        return print("the rename was stored before the pause")
    os.open(first / "other", os.O_WRONLY)
    rig.kill("first")
    os.listdir(rig.mount("second"))
    rig.resume("stalled")
    threading.Timer(20, os.kill, [rig.pids["second"], signal.SIGTERM]).start()
    began = time.monotonic()
    try:
        os.listdir(stalled)
    except OSError as error:
        rig.expect(False, f"a listing failed after {time.monotonic() - began:.0f} s: {error.strerror}")
    assert "new" in os.listdir(stalled), "the rename was lost"
    print(f"waited for {time.monotonic() - began:.0f} s")
