"""In an outage, a rename that is queued behind other programs' swaps of links waits for no more than 40 s."""
import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    for directory in "staging", "live":
        (a / directory).mkdir()
        for name in "012":
            os.symlink(directory, a / directory / name)
    (a / "synced").write_text("so far")

    def swap(name):
        began = time.monotonic()
        with contextlib.suppress(OSError):
            os.rename(a / "staging" / name, a / "live" / name)
        return time.monotonic() - began
    rig.control(down=True)
    swaps = ThreadPoolExecutor().map(swap, "012")
    time.sleep(50)
    rig.control(down=False)
    longest = max(swaps)
    rig.expect(longest < 43, f"a rename waited for {longest:.0f} s")
