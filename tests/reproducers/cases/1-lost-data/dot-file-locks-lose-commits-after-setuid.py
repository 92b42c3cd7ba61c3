"""With SQLite's `unix-dotfile` locks and `synchronous=OFF`, programs that open their database as root and then become another user lose committed rows.

That user may write to the directory, but not open the database for writing. The controls are a local disk, and programs that stay root.

The removal of `NAME.lock` commits the database only for a user who may write to it, or who opened it. It could also do so for the process that opened it, or for the owner of its directory.
"""
import contextlib
import os
import sqlite3

from lock_files import start

ROWS = 10
WRITER = """
import os, sqlite3, sys
path, user = sys.argv[1:]
database = sqlite3.connect(f"file:{path}?vfs=unix-dotfile", uri=True, isolation_level=None)
os.setgid(int(user)), os.setuid(int(user))
print(flush=True)
for _ in sys.stdin:
    database.execute("pragma synchronous=off").execute("insert into rows values(1)")
    print(flush=True)
database.close()
"""


def rows_kept(places, user):
    home = places[0] / f"of-{user}"
    home.mkdir()
    os.chown(home, user, user)
    with contextlib.closing(sqlite3.connect(home / "data")) as database:
        database.execute("create table rows(number)")
    writers = [start(WRITER, place / home.name / "data", user) for place in places]
    for number in range(ROWS):
        writer = writers[number % 2]
        writer.stdin.write(b"\n")
        assert writer.stdout.readline(), "a transaction failed"
    for writer in writers:
        writer.communicate()
        assert writer.returncode == 0
    with contextlib.closing(sqlite3.connect(home / "data")) as database:
        return database.execute("select count(*) from rows").fetchone()[0]


def run(rig):
    rig.start(latency="5")
    mounts = rig.mount("a"), rig.mount("b")
    assert rows_kept([rig.home] * 2, 1000) == rows_kept(mounts, 0) == ROWS, "a control failed"
    kept = rows_kept(mounts, 1000)
    rig.expect(kept == ROWS, f"{kept} of {ROWS} committed rows were kept")
