"""A merge does not replace a database that a server opens in WAL mode, and commits to, while the merge is on its way.

Kind: lost-data

That commit is in a new `-wal` file, and the database's own file is unchanged. Nor does `--theirs` take a database from under its server.
"""
import contextlib
import os
import sqlite3
import threading


def connect(top):
    return sqlite3.connect(top / "db", isolation_level=None, check_same_thread=False)


def run(rig):
    rig.start(latency="1-3")
    parent, servers, turn = rig.mount("parent"), [], threading.Lock()
    with contextlib.closing(connect(parent)) as database:
        database.executescript("pragma journal_mode = wal; create table t(side, filling); create index sides on t(side)")
    rig.tarn("fork", rig.url, "s3://b/fork", check=True)
    with contextlib.closing(connect(rig.mount("fork", url="s3://b/fork"))) as database:
        database.execute("with n(i) as (select 1 union select i + 1 from n where i < 500) insert into t select 'fork', zeroblob(100) from n")

    def serve():
        servers.append(connect(parent))
        servers[0].execute("insert into t values ('parent', '')")

    def serve_beside_the_record(method, path, headers, forward):
        if method == "PUT" and "/merge/" in path:
            with turn:  # A slow request is sent again.
                if not servers:
                    serve()
        return forward()

    if os.environ.get("CONTROL"):
        serve()
    done = rig.tarn("merge", "s3://b/fork", parent, env=rig.proxy(serve_beside_the_record))
    forced = rig.tarn("merge", "s3://b/fork", parent, "--theirs")
    rig.expect(forced.returncode and "database in use" in forced.stderr, f"--theirs exited with {forced.returncode}: {forced.stderr}")
    servers[0].close()
    try:
        with contextlib.closing(connect(parent)) as database:
            state = database.execute("pragma integrity_check").fetchone()[0]
            state = state if state != "ok" else database.execute("select count(*) from t where side = 'parent'").fetchone()[0]
    except sqlite3.DatabaseError as error:
        state = error
    rig.expect(state == 1, f"the merge exited with {done.returncode}, and SQLite then says: {str(state)[:80]}")
    rig.tarn("merge", "s3://b/fork", parent, "--theirs", check=True)
    with contextlib.closing(connect(parent)) as database:
        rig.expect(database.execute("select side, count(*) from t group by side").fetchall() == [("fork", 500)], "--theirs has not brought the fork's rows")
