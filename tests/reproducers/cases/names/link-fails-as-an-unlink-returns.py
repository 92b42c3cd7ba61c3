"""`link` finds a file that exists, even in the microseconds in which the removal of another of its names returns on the same mount.

The kernel takes one link off as that call returns, so it must not take the lower count from a reply first.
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
