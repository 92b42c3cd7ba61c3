"""A freeze of all mounts for under 30 s lapses nobody, though the first to wake at once looks at a change that only the others have."""
import os
import threading
import time

from held_logs import HeldLog, carries_on, sync


def run(rig):
    rig.start(latency="5")
    log = HeldLog(rig)
    maker, keeper, first = rig.mount("maker", env=log.env), rig.mount("keeper", env=log.env), rig.mount("first")
    (maker / "old").write_text("")
    sync(maker)
    log.hold()
    os.rename(maker / "old", maker / "new")
    seen = []
    listing = threading.Thread(target=lambda: seen.extend(os.listdir(first)))
    with log.stall(maker, keeper):
        rig.pause("first")
        time.sleep(12)
        rig.resume("first")
        listing.start()
        time.sleep(7)
    listing.join()
    rig.expect(seen == ["new"], f"after the rename had returned, another mount saw {seen}")
    for mount in maker, keeper, first:
        rig.expect(carries_on(mount), f"{mount.name} lapsed")
