"""With SQLite's `unix-dotfile` locks and `synchronous=OFF`, two mounts that take turns keep every committed row, in each mode of rollback journal.

That lock is a directory, `NAME.lock`. The controls are a local disk, the usual locks, and `synchronous=NORMAL`.
"""
import contextlib
import sqlite3

ROWS = 10


def rows_kept(places, vfs, synchronous, journal="delete"):
    def connect(place):
        return sqlite3.connect(f"file:{place}/{vfs}-{synchronous}-{journal}?vfs={vfs}", uri=True, isolation_level=None)

    with contextlib.closing(connect(places[0])) as database:
        database.execute("create table rows(number)")
    connections = list(map(connect, places))
    for connection in connections:
        connection.execute(f"pragma journal_mode={journal}")
    for number in range(ROWS):
        connections[number % 2].execute(f"pragma synchronous={synchronous}").execute("insert into rows values(?)", (number,))
    for connection in connections:
        connection.close()
    with contextlib.closing(connect(places[0])) as database:
        return database.execute("select count(*) from rows").fetchone()[0]


def run(rig):
    rig.start(latency="5")
    mounts = rig.mount("a"), rig.mount("b")
    for control in ([rig.home] * 2, "unix-dotfile", "off"), (mounts, "unix", "off"), (mounts, "unix-dotfile", "normal"):
        assert rows_kept(*control) == ROWS, "a control failed"
    for journal in "delete", "truncate", "persist", "memory":
        kept = rows_kept(mounts, "unix-dotfile", "off", journal)
        rig.expect(kept == ROWS, f"{kept} of {ROWS} committed rows were kept, with journal_mode={journal}")
