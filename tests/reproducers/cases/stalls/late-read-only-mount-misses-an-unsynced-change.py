"""A mount with read-only keys that is started while the only writer is stalled is refused. It does not answer without that writer's last unsynced change."""
import os

from held_logs import HeldLog, carries_on, sync


def run(rig):
    rig.start("--read-only-keys", latency="5")
    log = HeldLog(rig)
    writer = rig.mount("writer", env=log.env)
    (writer / "old").write_text("")
    sync(writer)
    log.hold()
    os.rename(writer / "old", writer / "new")
    with log.stall(writer):
        expect_refusal(rig)
    expect_rename(rig, writer)


def mount_reader(rig):
    return rig.mount("reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})


def expect_refusal(rig):
    try:
        rig.expect(False, f"it was mounted beside a silent writer, and saw {os.listdir(mount_reader(rig))}")
    except RuntimeError as error:
        rig.expect("does not answer" in str(error) and "tarn gc" in str(error), f"the refusal is not clear: {error}")


def expect_rename(rig, writer):
    rig.expect(carries_on(writer), "the writer has lapsed")
    seen = os.listdir(mount_reader(rig))
    rig.expect("new" in seen and "old" not in seen, f"once the writer was back, the reader saw {seen}")
