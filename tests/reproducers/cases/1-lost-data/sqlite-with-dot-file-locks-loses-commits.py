"""With SQLite's `unix-dotfile` locks and `synchronous=OFF`, two mounts that take turns lose committed rows, with no fault and no error.

Those locks are SQLite's choice for network filesystems. The controls are a local disk, the usual locks, and `synchronous=NORMAL`.

The lock is a directory, `NAME.lock`. Its removal commits nothing, so the next holder reads the old database, and the later close wins.
The daemon could commit the open file `NAME` first, as it commits a journal at the end of a transaction.
"""
import contextlib
import sqlite3

ROWS = 10


def rows_kept(places, vfs, synchronous):
    def connect(place):
        return sqlite3.connect(f"file:{place}/{vfs}-{synchronous}?vfs={vfs}", uri=True, isolation_level=None)

    with contextlib.closing(connect(places[0])) as database:
        database.execute("create table rows(number)")
    connections = list(map(connect, places))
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
    kept = rows_kept(mounts, "unix-dotfile", "off")
    rig.expect(kept == ROWS, f"{kept} of {ROWS} committed rows were kept")
