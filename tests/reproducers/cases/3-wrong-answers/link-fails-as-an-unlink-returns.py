"""`link` can give ENOENT for a file that exists, if it comes in the microseconds in which the removal of its only other name returns on the same mount.

Cause: the daemon has replied, and cannot tell whether the kernel has taken one link off yet. If it has not, it takes that off the count in the next lookup's reply.
Possible fix: none without a proof that a caller which keeps running has taken the reply.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor


def run(rig):
    rig.start(latency="0")
    a = rig.mount("a")
    (a / "file").touch()
    end = time.monotonic() + 5

    def repeat(directory):
        directory.mkdir()
        while time.monotonic() < end and not rig.findings:
            try:
                os.link(a / "file", directory / "other")
            except FileNotFoundError:
                return rig.expect(False, "a link to an existing file gave ENOENT")
            os.unlink(directory / "other")

    with ThreadPoolExecutor() as pool:
        list(pool.map(repeat, [a / name for name in "xyz"]))
