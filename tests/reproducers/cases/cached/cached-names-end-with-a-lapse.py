"""A cached mount that has lapsed and rejoined shows what has changed meanwhile, and keeps answers again."""
import os
import time

import cached

TIMEOUT = 200
LAPSE_SECONDS = 36


def run(rig):
    rig.start()
    there = rig.mount("steward") / "sample"
    cached.make_sample(there)
    here = cached.mount(rig, "a", "--rejoin") / "sample"
    # Only a mount that has something to lose can lapse.
    writer = os.open(here.parent / "held", os.O_WRONLY | os.O_CREAT)
    os.write(writer, b"saved"), os.fsync(writer)
    cached.warm(*(here / name for name in cached.SAMPLE))
    rig.pause("a")
    cached.change_sample(there)
    end = time.monotonic() + LAPSE_SECONDS
    while time.monotonic() < end:
        (there.parent / "busy").write_text("work"), time.sleep(1)
    rig.resume("a")
    time.sleep(4)
    (here.parent / "new").write_text("the mount writes again")
    assert "has lapsed" in rig.log("a")
    cached.expect_same_sample(rig, here, there)
    cached.expect_kept(rig, "a", here / "arrived/file")
