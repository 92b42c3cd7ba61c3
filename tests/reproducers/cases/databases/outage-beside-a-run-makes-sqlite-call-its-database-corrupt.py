"""In an outage, a SQLite query says "database disk image is malformed" of an intact database that a program in a `tarn run` has just touched.

Kind: wrong-answer
Needs: one ordinary fault (an outage of over 40 s), as a run changes the file and a program outside it is in a query on the same mount
Promise: crates/fuse/README.md, "Deadlines and errors", beside 56, 67 and 142: "A `read` of a database that SQLite has open on the same mount
    fails with `ENOLCK` in place of `EIO`, unless its bytes are really damaged or missing."
Cause: `answer` in crates/fuse/src/dispatch.rs has `Dispatcher::hold` keep an outsider's reply until the run's change is durable. That wait's
    `EIO` comes after the READ arm of dispatch/requests.rs has applied `Sqlite::read_error`. Only read.
Fix: apply `read_error` where a READ's reply is sent. `await_mark` in the same function looks the same, and so does
    `restart-makes-sqlite-call-its-database-corrupt`.
Seen: 3 of 3 runs; the control, in which the same program is in no run, held in 1 of 1.
"""
import contextlib
import os
import sqlite3
import subprocess
import threading
import time


def run(rig):
    rig.start(latency="2-5")
    a = rig.mount("a")
    with contextlib.closing(sqlite3.connect(a / "db", isolation_level=None)) as database:
        database.execute("create table t as with n(i) as (select 1 union all select i + 1 from n where i < 200) select randomblob(1000) x from n")
    wrapper = [] if os.environ.get("CONTROL") else [rig.binary, "run", a, "--"]
    job = subprocess.Popen([*wrapper, "sh", "-c", 'echo; read go; touch -c "$0"; sleep 100', a / "db"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
    job.stdout.readline()
    with contextlib.closing(sqlite3.connect(a / "db", isolation_level=None)) as database:
        rows = database.execute("select x from t")
        rig.control(down=True)
        threading.Timer(46, rig.control, kwargs={"down": False}).start()
        job.stdin.write(b"\n")
        time.sleep(0.2)
        try:
            rows.fetchall()
        except sqlite3.Error as error:  # It may fail, but not so.
            rig.expect("CORRUPT" not in error.sqlite_errorname, f"a query that only read gave {error.sqlite_errorname} ({error})")
