"""When two mounts stall together just after one has made a name that the other had removed, the maker lapses, though nobody has changed anything.

That is how a lock file changes hands. The removal is made again during the maker's absence, and so counts among the names that it has
missed, though its create was built on that very removal (`holds` in `mount/redo/replay.rs`). A removal that the mount has dropped could be left out, once.
"""
import os
import threading
import time


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    remover, maker, bystander = rig.mount("remover", env=held), rig.mount("maker", env=held), rig.mount("bystander")
    (remover / "shared/lock").mkdir(parents=True)
    (remover / "elsewhere").write_text("")
    may_store.clear()
    os.rmdir(remover / "shared/lock"), os.mkdir(maker / "shared/lock")
    rig.pause("maker"), rig.pause("remover")
    (bystander / "elsewhere").write_text("work")
    may_store.set()
    for mount in "remover", "maker":
        rig.resume(mount)
        time.sleep(2)
    try:
        (maker / "afterwards").write_text("")
    except OSError:
        rig.expect(False, "the maker lapsed")
