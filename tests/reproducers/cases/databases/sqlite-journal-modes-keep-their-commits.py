"""A row that SQLite has committed stays when its mount is killed at once, in every mode of its rollback journal.

The connection is in the middle of a query, so it keeps its journal open after the commit, and only makes its exclusive lock a shared one.
With `synchronous=NORMAL` it has then emptied a journal of mode TRUNCATE without syncing or closing it.
"""
import itertools
import os
import signal
import sqlite3


def run(rig):
    rig.start(latency="20")
    reader = rig.mount("reader")
    for mode, synchronous in itertools.product(("DELETE", "TRUNCATE", "PERSIST"), ("FULL", "NORMAL", "OFF")):
        name = f"{mode}-{synchronous}"
        path = rig.mount(name) / name
        child = os.fork()
        if child == 0:
            database = sqlite3.connect(path, isolation_level=None)
            database.executescript(f"""PRAGMA journal_mode={mode}; PRAGMA synchronous={synchronous};
                CREATE TABLE t (name); CREATE TABLE other (number); INSERT INTO other VALUES (1), (2), (3)""")
            query = database.execute("SELECT * FROM other")
            query.fetchone()
            database.execute("INSERT INTO t VALUES ('row')")
            os.kill(rig.pids[name], signal.SIGKILL)
            os._exit(0)
        assert os.waitpid(child, 0)[1] == 0
        rows = sqlite3.connect(reader / name, timeout=30).execute("SELECT * FROM t").fetchall()
        rig.expect(rows == [("row",)], f"{name}: a confirmed commit was lost")
