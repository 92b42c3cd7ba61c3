"""In an outage, SQLite does not call a database corrupt that a program in a `tarn run` has just touched."""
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
