"""A mount that stalls for two seconds does not lapse because another takes a lock that it had already given up, with nothing changed under it.

It renames a file, and then reads under a shared lock on another, as any SQLite query does. That unlock does not wait for the store.
"""
import fcntl
import os


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "own").mkdir(), (a / "own/draft").write_text("work"), (a / "database").write_text("rows")
    reader, writer = os.open(a / "database", os.O_RDONLY), os.open(b / "database", os.O_RDWR)
    os.rename(a / "own/draft", a / "own/final")
    fcntl.lockf(reader, fcntl.LOCK_SH), fcntl.lockf(reader, fcntl.LOCK_UN)
    rig.pause("a")
    fcntl.lockf(writer, fcntl.LOCK_EX), fcntl.lockf(writer, fcntl.LOCK_UN)
    rig.resume("a")
    try:
        (a / "afterwards").write_text("")
    except OSError:
        rig.expect(False, "the mount lapsed")
    rig.expect(os.listdir(b / "own") == ["final"], "its rename was lost")
