"""A merge puts no log beside a database to which a program has committed meanwhile.

Kind: lost-data
"""
import contextlib
import os
import sqlite3
import threading

ROWS = "with n(i) as (select 1 union select i + 1 from n where i < 500) insert into t select ?, zeroblob(100) from n"


def connect(top):
    return contextlib.closing(sqlite3.connect(top / "db", isolation_level=None))


def run(rig):
    rig.start(latency="1-3")
    parent, commits, turn = rig.mount("parent"), [], threading.Lock()
    with connect(parent) as database:
        database.executescript("pragma journal_mode = wal; create table t(side, filling); create index sides on t(side)")
    rig.tarn("fork", rig.url, "s3://b/fork", check=True)

    def commit():
        with turn:
            if not commits:
                with connect(parent) as database:
                    commits.append(database.execute(ROWS, ["parent"]).rowcount)

    def commit_beside_the_record(method, path, headers, forward):
        if method == "PUT" and "/merge/" in path:
            commit()
        return forward()

    with connect(rig.mount("fork", url="s3://b/fork")) as server:
        server.execute("insert into t values ('fork', '')")
        if os.environ.get("CONTROL"):
            commit()
        done = rig.tarn("merge", "s3://b/fork", parent, env=rig.proxy(commit_beside_the_record))
    assert commits, done.stderr
    try:
        with connect(parent) as database:
            state = database.execute("pragma integrity_check").fetchone()[0]
            state = state if state != "ok" else database.execute("select count(*) from t where side = 'parent'").fetchone()[0]
    except sqlite3.DatabaseError as error:
        state = error
    rig.expect(state == 500, f"the merge exited with {done.returncode}, and of the target's 500 committed rows SQLite then says: {str(state)[:80]}")
