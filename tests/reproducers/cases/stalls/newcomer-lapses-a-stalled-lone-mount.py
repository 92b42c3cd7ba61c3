"""The only mount stalls for 20 s just after a rename. A new mount lists that directory meanwhile, and the first lapses.

Kind: hang-or-lapse
Cause: the rename has no second copy, and a newcomer waits only 8 s for a steward whose port is open (journal/second-copy.md).
Fix: wait out the write lease, which would hold every such newcomer up for 30 s.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from held_logs import HeldLog, carries_on, sync


def run(rig):
    rig.start(latency="5")
    log = HeldLog(rig)
    lone = rig.mount("lone", env=log.env)
    (lone / "old").write_text("")
    sync(lone)
    log.hold()
    os.rename(lone / "old", lone / "new")
    with log.stall(lone):
        listing = ThreadPoolExecutor().submit(lambda: os.listdir(rig.mount("newcomer")))
        time.sleep(20)
    seen = listing.result()
    rig.expect(carries_on(lone), f"the newcomer saw {seen}, and the stalled mount lapsed")
