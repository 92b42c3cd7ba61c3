"""A database whose own name ends in `-journal` is bound to its log like any other.

Kind: lost-data
"""
import contextlib
import os
import sqlite3

NAME = "travel" if os.environ.get("CONTROL") else "travel-journal"


def connect(top):
    return contextlib.closing(sqlite3.connect(top / NAME, isolation_level=None))


def run(rig):
    rig.start(latency="1-3")
    parent = rig.mount("parent")
    with connect(parent) as database:
        database.executescript("pragma journal_mode = wal; create table t(side, filling); create index sides on t(side)")
    rig.tarn("fork", rig.url, "s3://b/fork", check=True)
    with connect(parent) as database:
        database.execute("with n(i) as (select 1 union select i + 1 from n where i < 500) insert into t select 'parent', zeroblob(100) from n")
    with connect(rig.mount("fork", url="s3://b/fork")) as server:
        server.execute("insert into t values ('fork', '')")
        done = rig.tarn("merge", "s3://b/fork", parent)
    try:
        with connect(parent) as database:
            state = database.execute("pragma integrity_check").fetchone()[0]
            state = state if state != "ok" else database.execute("select count(*) from t where side = 'parent'").fetchone()[0]
    except sqlite3.DatabaseError as error:
        state = error
    rig.expect(state == 500, f"the merge exited with {done.returncode}, and of the target's 500 committed rows SQLite then says: {str(state)[:80]}")
