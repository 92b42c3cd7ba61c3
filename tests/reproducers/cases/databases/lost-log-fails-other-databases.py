"""A SQLite transaction leaves alone the files that are only named like its journal, or are another database's.

It does not publish half a copy of a write-ahead log, and it does not fail for a log or journal whose writes a lapse has lost.
"""
import contextlib
import fcntl
import os
import sqlite3

from lost_extensions import rejoin


def run(rig):
    rig.start(latency="5")
    there, here = rig.mount("there"), rig.mount("here", "--rejoin")

    def transact(name):
        try:
            with contextlib.closing(sqlite3.connect(here / name, isolation_level=None)) as database:
                database.executescript("PRAGMA journal_mode=TRUNCATE; CREATE TABLE t (x); INSERT INTO t VALUES (1)")
            rig.expect(sqlite3.connect(there / name).execute("SELECT x FROM t").fetchall() == [(1,)], "a row is gone")
        except sqlite3.Error as error:
            rig.expect(False, f"a transaction beside {name} failed with {error.sqlite_errorname}")

    (here / "backup-wal").write_bytes(b"old")
    with open(here / "backup-wal", "wb", buffering=0) as copy:
        copy.write(b"half")
        transact("a copy")
        rig.expect((there / "backup-wal").read_bytes() == b"old", "half a copy was published")

    (here / "idle").write_bytes(b"")
    logs = [os.open(here / f"idle{suffix}", os.O_RDWR | os.O_CREAT) for suffix in ("-wal", "-journal")]
    for log in logs:
        os.fsync(log), os.write(log, b"unsaved")
    lock = os.open(here / "lock", os.O_RDWR | os.O_CREAT)
    fcntl.flock(lock, fcntl.LOCK_EX), os.fsync(lock)
    rig.pause("here")
    fcntl.flock(os.open(there / "lock", os.O_RDWR), fcntl.LOCK_EX)
    rig.resume("here")
    with contextlib.suppress(OSError):
        os.close(lock)
    rejoin(rig, "here")
    (here / "probe").write_bytes(b"back")
    assert "has lapsed" in rig.log("here")
    for name in "a lost journal", "a lost log":
        transact(name)
        with contextlib.suppress(OSError):
            os.close(logs.pop())
