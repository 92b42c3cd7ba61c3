"""A mount with read-only keys is refused while the only writer is cut off, however long that has lasted, and whether its port is silent or closed.

To the reader that is a machine that has vanished, and to the writer an outage.
"""
import os
import runpy
import time
from pathlib import Path

from held_logs import HeldLog, sync

SCENE = runpy.run_path(Path(__file__).with_name("late-read-only-mount-misses-an-unsynced-change.py"))


def run(rig):
    rig.start("--read-only-keys", latency="5")
    log = HeldLog(rig)
    writer = rig.mount("writer", env=log.env)
    (writer / "old").write_text("")
    sync(writer)
    log.hold()
    os.rename(writer / "old", writer / "new")
    rig.cut("writer")
    time.sleep(33)
    SCENE["expect_refusal"](rig)
    rig.refuse("reader")
    SCENE["expect_refusal"](rig)
    rig.heal("reader")
    log.release()
    rig.heal("writer")
    SCENE["expect_rename"](rig, writer)
