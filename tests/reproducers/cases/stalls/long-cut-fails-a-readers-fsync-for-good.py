"""After a cut of over 30 s, a mount that had nothing to lose can still sync a directory that it had open.

It was carrying a change to that directory, which was stored, and whose maker has since unmounted.
"""
import os
import threading
import time

CUT = 37


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    _, maker, reader = (rig.mount(name, env=held) for name in ("steward", "maker", "reader"))
    (maker / "directory").mkdir(), (maker / "directory/first").write_text("")
    directory = os.open(reader / "directory", os.O_RDONLY)
    may_store.clear()
    os.mkdir(maker / "directory/scratch"), os.stat(reader / "directory/scratch")
    rig.cut("reader")
    end = time.monotonic() + CUT
    may_store.set()
    os.rmdir(maker / "directory/scratch")
    rig.umount("maker")
    time.sleep(end - time.monotonic())
    rig.heal("reader")
    (reader / "directory/second").write_text("the mount has not lapsed")
    for attempt in "first", "second":
        try:
            os.fsync(directory)
        except OSError as error:
            rig.expect(False, f"the {attempt} fsync failed: {error.strerror}")
