"""If a daemon with `--restart` is killed in a long outage, a SQLite query may fail, but does not call its database corrupt."""
import contextlib
import os
import signal
import sqlite3
import threading
import time


def run(rig):
    rig.start(latency="2-5")
    a = rig.mount("a", "--restart")
    with contextlib.closing(sqlite3.connect(a / "db", isolation_level=None)) as database:
        database.execute("create table t as with n(i) as (select 1 union all select i + 1 from n where i < 200) select randomblob(1000) x from n")
    with contextlib.closing(sqlite3.connect(a / "db", isolation_level=None)) as database:
        rows = database.execute("select x from t")
        rig.control(down=True)
        threading.Timer(50, rig.control, kwargs={"down": False}).start()
        if not os.environ.get("CONTROL"):
            os.kill(rig.pids["a"], signal.SIGKILL)
        time.sleep(3)
        try:
            rows.fetchall()
        except sqlite3.Error as error:  # It may fail, but not so.
            print(error.sqlite_errorname)
            rig.expect("CORRUPT" not in error.sqlite_errorname, f"a query that only read gave {error.sqlite_errorname} ({error})")
