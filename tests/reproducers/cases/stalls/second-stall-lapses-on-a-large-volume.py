"""A mount that stalls again just as it has redone a create does not lapse, even if the index is too large to be loaded whole.
"""
import os
import threading
import time

NAMES = 5000
STALLS = 2


def fill(directory):
    directory.mkdir()
    for number in range(NAMES):
        os.symlink(os.urandom(30).hex(), directory / str(number))
    os.fsync(os.open(directory, os.O_RDONLY))


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    earlier, a, later = rig.mount("earlier"), rig.mount("a", env=held), rig.mount("later")
    (earlier / "own").mkdir()
    fill(earlier / "first"), fill(later / "second")
    rig.tarn("gc", rig.url, check=True)
    may_store.clear()
    os.symlink("target", a / "own/new")
    for stall in range(1, STALLS + 1):
        rig.pause("a")
        os.listdir(earlier / "own")
        if stall == STALLS:
            may_store.set()
        rig.resume("a")
        while rig.log("a").count("made again all") < stall and "lapsed" not in rig.log("a"):
            time.sleep(0.002)
    try:
        (a / "afterwards").write_text("")
    except OSError:
        rig.expect(False, "the mount lapsed")
    rig.expect(os.listdir(earlier / "own") == ["new"], "its create was lost")
