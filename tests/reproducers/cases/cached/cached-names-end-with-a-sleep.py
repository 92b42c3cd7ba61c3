"""A cached mount falls asleep with names, a listing and pages in its kernel. When it wakes it shows what has changed, and keeps answers again."""
import cached
from sleepers import await_sleep

TIMEOUT = 200


def run(rig):
    rig.start(latency="5")
    here = cached.mount(rig, "a") / "sample"
    cached.make_sample(here)
    cached.warm(*(here / name for name in cached.SAMPLE))
    await_sleep(rig, here.parent)
    there = rig.mount("b") / "sample"
    cached.change_sample(there)
    cached.expect_same_sample(rig, here, there)
    cached.expect_kept(rig, "a", here / "arrived/file")
