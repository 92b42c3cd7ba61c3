"""Two programs open root's SQLite database with `unix-dotfile` locks, become another user, and take turns to add rows."""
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


def rows_kept(places, user, program=WRITER):
    home = places[0] / f"of-{user}"
    home.mkdir()
    os.chown(home, user, user)
    with contextlib.closing(sqlite3.connect(home / "data")) as database:
        database.execute("create table rows(number)")
    writers = [start(program, place / home.name / "data", user) for place in places]
    for number in range(ROWS):
        writer = writers[number % 2]
        writer.stdin.write(b"\n")
        assert writer.stdout.readline(), "a transaction failed"
    for writer in writers:
        writer.communicate()
        assert writer.returncode == 0
    with contextlib.closing(sqlite3.connect(home / "data")) as database:
        return database.execute("select count(*) from rows").fetchone()[0]
