"""On a mount that is cut off, a create outwaits its deadline behind a rename that replaces a name, and is waiting for its second copy.

Kind: hang-or-lapse
Promise: 67.
Cause: the first call waits out the outage, since it could only give a wrong answer, and holds the kernel's lock meanwhile (journal/failed-calls.md).
"""
import contextlib
import os
import threading
import time

TIMEOUT, CUT, BOUND = 120, 50, 45


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    rig.mount("steward")
    a = rig.mount("a", env=held)
    os.symlink("1", a / "link"), os.symlink("2", a / "next")
    (a / "saved").write_text("")

    def create():
        with contextlib.suppress(OSError):
            os.open(a / "new", os.O_CREAT | os.O_WRONLY)

    def rename():
        with contextlib.suppress(OSError):
            os.rename(a / "next", a / "link")

    # This brings the leases, so that the rename is made, and then waits.
    os.rename(a / "next", a / "spare"), os.rename(a / "spare", a / "next")
    may_store.clear()
    rig.cut("a")
    swap, creation = threading.Thread(target=rename), threading.Thread(target=create)
    swap.start(), time.sleep(0.2)
    began = time.monotonic()
    creation.start()
    creation.join(CUT)
    waited = time.monotonic() - began
    may_store.set(), rig.heal("a")
    swap.join(), creation.join()
    assert waited > 5, "the create did not wait"
    rig.expect(waited < BOUND, f"a create waited {waited:.0f} s in a cut of {CUT} s")
