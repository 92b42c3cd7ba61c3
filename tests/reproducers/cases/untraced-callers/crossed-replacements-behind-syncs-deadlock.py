"""Two mounts each sync the file that the other is writing by `sendfile`, and meanwhile rename it onto the one that they are writing themselves.

The kernel locks a rename's two files in the order of their addresses, so now and then all four wait for each other. The bound on a question ends that long before the deadline.
"""
import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

from crossed_renames import NEW, saved_file

TIMEOUT = 400


def run(rig):
    rig.start(latency="2")
    mounts = rig.mount("one"), rig.mount("two")
    (rig.home / "new").write_bytes(NEW)
    new = os.open(rig.home / "new", os.O_RDONLY)
    for attempt in range(1, 31):
        one, two = (mount / str(attempt) for mount in mounts)
        one.mkdir()
        moves = [(one / "y", one / "x"), (two / "x", two / "y")]
        written = [saved_file(target) for _, target in moves]
        synced = [os.open(source, os.O_RDONLY) for source, _ in moves]
        # A rewrite keeps its token for a second, so all the calls have their locks before either commit begins.
        for descriptor in written:
            os.ftruncate(descriptor, 0)
        for descriptor in written:
            os.sendfile(descriptor, new, 0, len(NEW))
        began = time.monotonic()
        with ThreadPoolExecutor(4) as pool:
            calls = [pool.submit(os.fsync, descriptor) for descriptor in synced]
            time.sleep(0.2)
            calls += [pool.submit(os.rename, *move) for move in moves]
        took = time.monotonic() - began
        errors = [call.exception() for call in calls]
        if not rig.expect(took < 15, f"in try {attempt}, the syncs and the renames took {took:.0f} s, and gave {errors}"):
            return
        for descriptor in written + synced:
            with contextlib.suppress(OSError):
                os.close(descriptor)
