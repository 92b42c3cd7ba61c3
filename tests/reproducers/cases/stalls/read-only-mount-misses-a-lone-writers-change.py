"""While the only writer is stalled, a mount with read-only keys does not answer without a change that has returned."""
import os
from concurrent.futures import ThreadPoolExecutor, wait

from held_logs import HeldLog, carries_on, sync


def run(rig):
    rig.start("--read-only-keys", latency="5")
    log = HeldLog(rig)
    writer = rig.mount("writer", env=log.env)
    reader = rig.mount("reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
    (directory := writer / "directory").mkdir()
    (directory / "old").write_text("")
    sync(writer)
    log.hold()
    os.rename(directory / "old", directory / "new")
    with ThreadPoolExecutor() as pool, log.stall(writer):
        listing = pool.submit(os.listdir, reader / "directory")
        wait([listing], 8)
    seen = listing.result()
    rig.expect(seen == ["new"], f"after the rename had returned, the reader saw {seen}")
    rig.expect(carries_on(writer), "the writer has lapsed")
