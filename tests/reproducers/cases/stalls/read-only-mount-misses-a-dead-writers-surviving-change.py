"""A writer dies, and the mount that has the second copy of its last change cannot store that yet. A mount with read-only keys does not answer without it.

That holds whether the survivor is the deputy or the steward, and whether or not it has used the change.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from held_logs import HeldLog, sync


def play(rig, scene, kills_steward=False, is_used=False):
    rig.url = f"s3://b/{scene}"
    rig.tarn("create", rig.url, "--read-only-keys", check=True)
    log = HeldLog(rig)
    steward, other = (rig.mount(f"{scene}-{name}", env=log.env) for name in ("steward", "other"))
    reader = rig.mount(f"{scene}-reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
    maker, survivor = (steward, other) if kills_steward else (other, steward)
    (maker / "old").write_text("")
    sync(maker)
    time.sleep(1.5)
    log.hold()
    os.rename(maker / "old", maker / "new")
    if is_used:
        assert os.listdir(survivor) == ["new"]
    rig.cut(survivor.name, peers=False)
    rig.kill(maker.name)
    with ThreadPoolExecutor() as pool:
        listing = pool.submit(os.listdir, reader)
        wait([listing], 8)
        log.release()
        rig.heal(survivor.name)
    assert os.listdir(survivor) == ["new"]
    rig.expect(listing.result() == ["new"], f"{scene}: after a rename that stands, the reader saw {listing.result()}")


def run(rig):
    rig.start(latency="5")
    play(rig, "with-the-deputy", kills_steward=True)
    play(rig, "with-the-steward")
    play(rig, "carried", is_used=True)
