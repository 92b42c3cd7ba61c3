"""`link` succeeds for a file that exists, while this mount and another are removing other names of it."""
import os
import time
from concurrent.futures import ThreadPoolExecutor


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").touch()
    end = time.monotonic() + 20

    def repeat(top, name):
        (top / name).mkdir()
        while time.monotonic() < end and not rig.findings:
            try:
                os.link(top / "file", top / name / "other")
            except FileNotFoundError:
                return rig.expect(False, "a link to an existing file gave ENOENT")
            os.unlink(top / name / "other")

    with ThreadPoolExecutor() as pool:
        list(pool.map(repeat, [a, a, b], "xyz"))
