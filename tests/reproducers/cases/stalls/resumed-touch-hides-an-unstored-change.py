"""A directory's times show another mount's `mkdir`, though a mount that had just touched it is back from a stall before that is stored."""
import os
import threading

STALLS = True


def times(path):
    stat = os.stat(path)
    return stat.st_mtime_ns, stat.st_ctime_ns


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    steward, a, b = rig.mount("steward"), rig.mount("a"), rig.mount("b", env=held)
    (a / "directory").mkdir(), (a / "directory/first").write_text("")
    os.utime(a / "directory")
    before = times(a / "directory")
    if STALLS:
        rig.pause("a")
    os.listdir(b / "directory")
    may_store.clear()
    (b / "directory/second").mkdir()
    threading.Timer(1, may_store.set).start()
    rig.resume("a")
    try:
        (a / "afterwards").write_text("")
    except OSError:
        rig.expect(False, "one short pause lapsed the mount")
    os.fsync(os.open(b / "directory", os.O_RDONLY))
    rig.expect(times(steward / "directory") > before, "the directory has a new name that has been synced, and the times that it had before")
