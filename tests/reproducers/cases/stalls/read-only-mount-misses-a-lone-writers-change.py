"""While the only writer is stalled, a mount with read-only keys answers without a change that has returned. The writer comes back, and does not lapse.

Cause: a lone writer has no keeper, and such a mount can neither be one nor leave word of what it has looked at. After a few seconds it polls the store.
Possible fix: it could wait for the writer's lease to end, which would hold up all its reads for 30 s after every crash.
"""
import os

from held_logs import HeldLog, carries_on, sync


def run(rig):
    rig.start(latency="5")
    log = HeldLog(rig)
    writer = rig.mount("writer", env=log.env)
    reader = rig.mount("reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
    (writer / "old").write_text("")
    sync(writer)
    log.hold()
    os.rename(writer / "old", writer / "new")
    with log.stall(writer):
        seen = os.listdir(reader)
    rig.expect(seen == ["new"] or not carries_on(writer), f"after the rename had returned, the reader saw {seen}, and the writer carries on")
