"""If a daemon with `--restart` is killed in an outage of over 40 s, a SQLite query that only reads says "database disk image is malformed".

Kind: wrong-answer
Needs: rare (a killed daemon and an outage of over 40 s together)
Promise: crates/fuse/README.md, "Deadlines and errors", beside 56 and 67: "A `read` of a database that SQLite has open on the same mount
    fails with `ENOLCK` in place of `EIO`, unless its bytes are really damaged or missing."
Cause: until an heir can serve, the vigil in crates/fuse/src/dispatch/vigil.rs fails each request whose time has run out with a plain `EIO`.
    It does not go through `Sqlite::read_error`. Only read.
Fix: have the vigil answer `ENOLCK` to a direct READ of a database or a journal; the estate records `has_read_header` and
    `is_locked_as_database` for each handle. `restart-makes-sqlite-call-its-database-corrupt` is the same mistake in another place.
Seen: 3 of 3 runs; the control, which has the outage alone, held in 1 of 1.
"""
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
