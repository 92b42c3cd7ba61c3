"""A mount with read-only keys that is started while the only writer is stalled answers without that writer's last unsynced change.

The writer had nobody to send a copy to, and to the reader the volume looks like any that has crashed (journal/bugs/read-only-mount-misses-a-lone-writers-change.md).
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
    with log.stall(writer):
        reader = rig.mount("reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
        seen = os.listdir(reader)
    rig.expect(seen == ["new"] or not carries_on(writer), f"after the rename had returned, the reader saw {seen}, and the writer carries on")
