"""The only mount stalls for 15 s just after a rename, and `tarn gc` comes by. A new mount then shows the new name, and the first one goes on.

With CONTROL=1 there is no collection.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from held_logs import HeldLog, carries_on, sync


def run(rig):
    rig.start(latency="5")
    log = HeldLog(rig)
    writer = rig.mount("writer", env=log.env)
    (writer / "old").write_text("")
    sync(writer)
    log.hold()
    os.rename(writer / "old", writer / "new")

    def collect_and_list():
        if "CONTROL" not in os.environ:
            rig.tarn("gc", rig.url, prefix=rig.host("operator"))
        return os.listdir(rig.mount("newcomer"))

    with log.stall(writer):
        listing = ThreadPoolExecutor().submit(collect_and_list)
        time.sleep(15)
    rig.expect(listing.result() == ["new"], f"after the rename had returned, the newcomer saw {listing.result()}")
    rig.expect(carries_on(writer), "the writer has lapsed")
