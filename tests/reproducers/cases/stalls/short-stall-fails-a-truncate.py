"""A cut of a few seconds that catches a `truncate` of a log fails it with EIO, if another mount appends meanwhile. The next program's fsync there fails too, though nothing accepted was lost.

Kind: broken-promise
Needs: one ordinary fault
Promise: 66, and semantics.md: "A call that the stall catches before then takes effect once, when the mount is back". 72 is of writes that had returned,
but this call has not, so it can simply come after the append. 134 fails an fsync only for a write that was accepted.
Cause: `truncate_by_name` in crates/fs/src/attributes.rs stages a truncation and commits it. The suspension voids the commit and takes the token, and
the second attempt meets a conflict, which `Commits::lose` records as a loss. Only read, but the log has "would destroy what another mount has saved".
Fix: after a conflict, take the call's own truncation back without recording a loss, and stage it again.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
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
