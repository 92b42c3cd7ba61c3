"""A SQLite query that is under way as its daemon gets SIGTERM ends with an I/O error, and does not call its database corrupt."""
import os
import signal
import sqlite3
import threading
import time


def run(rig):
    rig.start()
    database = sqlite3.connect(rig.mount("steward") / "db")
    database.executescript("""CREATE TABLE t (bytes);
        WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 50) INSERT INTO t SELECT randomblob(3000) FROM n""")
    database.close()
    for name in "abc":
        database = sqlite3.connect(rig.mount(name) / "db", isolation_level=None)
        # With so small a cache, every row takes a read.
        database.executescript("PRAGMA cache_size=2; BEGIN")
        threading.Timer(0.5, os.kill, [rig.pids[name], signal.SIGTERM]).start()
        deadline = time.monotonic() + 60
        try:
            while time.monotonic() < deadline:
                database.execute("SELECT * FROM t").fetchall()
        except sqlite3.Error as error:
            rig.expect(error.sqlite_errorname.startswith("SQLITE_IOERR"), f"a query gave {error.sqlite_errorname}")
        else:
            raise RuntimeError("the daemon did not stop")
