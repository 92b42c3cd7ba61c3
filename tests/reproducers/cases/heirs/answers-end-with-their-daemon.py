"""A mount gives no old answer once the others have gone on without its daemon, nor after that has been replaced."""
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

import warming

NAMES = ["changed", "removed", "made", "."]


def expect_fresh(rig, case, begin, end=lambda: None):
    here, there = rig.home / "b" / case, rig.home / "a" / case
    warming.warm(*(here / name for name in NAMES))
    begin()
    (there / "changed").write_text("new bytes"), os.unlink(there / "removed"), (there / "made").write_text("made")
    with ThreadPoolExecutor(len(NAMES)) as pool:
        looks = [pool.submit(lambda name=name: os.path.lexists(here / name) and os.lstat(here / name)) for name in NAMES]
        wait(looks, 0.3)
        end()
    for name, look in zip(NAMES, looks):
        true = os.path.lexists(there / name) and os.lstat(there / name)
        facts = [found and (found.st_size, found.st_mtime_ns) for found in (look.result(), true)]
        rig.expect(facts[0] == facts[1], f"{case}: {name} shows {facts[0]}, and not {facts[1]}")
        rig.expect(warming.look(here / name) == warming.look(there / name), f"{case}: {name} is still old")


def kill(rig):
    rig.note_fault()
    os.kill(int((rig.home / "b.pid").read_text()), 9)


def run(rig):
    rig.start()
    there = rig.mount("a")
    for case in "paused", "cut", "upgraded", "killed":
        (there / case).mkdir()
        [(there / case / name).write_text("old") for name in NAMES[:2]]
    here = rig.mount("b", "--restart")
    expect_fresh(rig, "paused", lambda: rig.pause("b"), lambda: rig.resume("b"))
    time.sleep(1.1)
    expect_fresh(rig, "cut", lambda: rig.cut("b"), lambda: rig.heal("b"))
    time.sleep(1.1)
    expect_fresh(rig, "upgraded", lambda: rig.tarn("upgrade", here, check=True))
    expect_fresh(rig, "killed", lambda: kill(rig))
