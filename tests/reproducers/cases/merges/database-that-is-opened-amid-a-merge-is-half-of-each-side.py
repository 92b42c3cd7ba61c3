"""No program reads a merged database beside the old log.

Kind: lost-data
"""
import contextlib
import os
import sqlite3
import subprocess
import sys
import time

SERVER = """
import os, sqlite3, sys
database = sqlite3.connect(sys.argv[1], isolation_level=None)
database.executescript("pragma journal_mode = wal; create table t(side, filling); create index sides on t(side)")
database.executescript("pragma wal_checkpoint(truncate); insert into t values ('old', '')")
os._exit(0)
"""


def connect(top):
    return contextlib.closing(sqlite3.connect(top / "db", isolation_level=None))


def state_of(top):
    try:
        with connect(top) as database:
            state = database.execute("pragma integrity_check").fetchone()[0]
            return state if state != "ok" else database.execute("select count(*) from t").fetchone()[0]
    except sqlite3.DatabaseError as error:
        return str(error)


def run(rig):
    rig.start(latency="1-3")
    parent = rig.mount("parent")
    subprocess.run([sys.executable, "-c", SERVER, parent / "db"], check=True)
    (parent / "tree").mkdir()
    for number in range(2000):
        os.symlink("x", parent / f"tree/{number}")
    subprocess.run(["sync", parent], check=True)
    rig.tarn("fork", rig.url, "s3://b/fork", check=True)
    fork = rig.mount("fork", url="s3://b/fork")
    with connect(fork) as database:
        database.execute("with n(i) as (select 1 union select i + 1 from n where i < 500) insert into t select 'fork', zeroblob(100) from n")
    subprocess.run(["rm", "-r", fork / "tree"], check=True)
    rig.umount("fork").check_returncode()
    old = (parent / "db").stat().st_ino
    merge = subprocess.Popen([rig.binary, "merge", "s3://b/fork", parent], env=rig.env, stdout=subprocess.DEVNULL)
    if not os.environ.get("CONTROL"):
        while merge.poll() is None and (parent / "db").lstat().st_ino == old:
            time.sleep(0.005)
        state_of(parent)
    status, state = merge.wait(), state_of(parent)
    rig.expect(state == 501, f"the merge exited with {status}, and of 501 rows SQLite then says: {str(state)[:80]}")
