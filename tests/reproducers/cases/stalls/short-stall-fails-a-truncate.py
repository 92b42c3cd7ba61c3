"""A `truncate` that a short cut catches succeeds, though another mount appends meanwhile, and fails no later fsync."""
import os
import time
from concurrent.futures import ThreadPoolExecutor


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_bytes(bytes(100))
    time.sleep(2)
    os.truncate(a / "file", 90)
    rig.cut("a")
    with ThreadPoolExecutor() as pool:
        truncation = pool.submit(os.truncate, a / "file", 10)
        time.sleep(0.5)
        with open(b / ("other" if os.environ.get("CONTROL") else "file"), "ab") as log:
            log.write(b"line")
        time.sleep(2)
        assert not truncation.done(), "the cut did not catch the call"
        rig.heal("a")
    rig.expect(not truncation.exception(), f"truncate gave {truncation.exception()}")
    with open(a / "file", "ab", buffering=0) as log:
        log.write(b"more")
        try:
            os.fsync(log.fileno())
        except OSError as error:
            rig.expect(False, f"the next fsync gave {error}, though no accepted write was lost")
