"""A mount with read-only keys that is started while the only writer is cut off for over 30 s answers without that writer's last unsynced change.

To the reader that is a machine that has vanished, and to the writer an outage (journal/bugs/read-only-mount-misses-a-lone-writers-change.md).
"""
import os

from held_logs import HeldLog, carries_on, sync


def run(rig):
    rig.start(latency="5")
    log = HeldLog(rig)
    writer = rig.mount("writer", env=log.env)
    (writer / "old").write_text("")
    sync(writer)
    log.hold()
    os.rename(writer / "old", writer / "new")
    rig.cut("writer")
    seen = os.listdir(rig.mount("reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"}))
    log.release()
    rig.heal("writer")
    rig.expect(seen == ["new"] or not carries_on(writer), f"after the rename had returned, the reader saw {seen}, and the writer carries on")
