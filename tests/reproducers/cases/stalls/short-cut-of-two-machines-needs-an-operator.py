"""The steward's machine and one other lose the network for 4 s, just after a `mkdir`. Another mount lists that directory, and the maker refuses writes until `tarn rejoin`.

Kind: hang-or-lapse
Cause: a change has one second copy, on the steward, for the 0.6 s before it is stored.
Fix: both that were tried cost more than they gain (journal/two-machines-at-once.md).
"""
import os
import time


def run(rig):
    rig.start()
    _, a, b, _ = (rig.mount(name, "--rejoin") for name in ("steward", "a", "b", "c"))
    (b / "out").mkdir(), (b / "out/file").write_text("saved")
    time.sleep(2)
    (a / "out/new").mkdir()
    cut = ["a", "steward"]
    for name in cut:
        rig.cut(name)
    began = time.monotonic()
    os.listdir(b / "out")
    time.sleep(max(0, began + 4 - time.monotonic()))
    for name in cut:
        rig.heal(name)
    time.sleep(10)
    try:
        (a / "proof").write_text("it writes")
    except OSError as error:
        rig.expect(False, f"10 s after a cut of 4 s, a write gave: {error.strerror}")
