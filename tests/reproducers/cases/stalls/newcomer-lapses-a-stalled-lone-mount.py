"""The only mount stalls for 20 s just after a rename, which has no second copy. A new mount waits for it, so that it does not lapse."""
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
