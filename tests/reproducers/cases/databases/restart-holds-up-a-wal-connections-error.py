"""After a kill has lost SQLite's writes in WAL mode, another connection's query fails only after 10 s.

Kind: hang-or-lapse
Cause: its locks on the `-shm` file are refused, and SQLite takes any error there for a busy lock. CONTROL=1 kills nothing.
"""
import os
import sqlite3
import subprocess
import sys
import time

from lost_extensions import kill_daemon

WRITER = """
import sqlite3, sys
database = sqlite3.connect("db", isolation_level=None)
database.executescript("pragma synchronous = normal; insert into t values (2)")
print(flush=True)
sys.stdin.read()
"""


def run(rig):
    rig.start(latency="2")
    a = rig.mount("a", "--restart")
    reader = sqlite3.connect(a / "db", isolation_level=None, timeout=0)
    reader.executescript("pragma journal_mode = wal; create table t (x); insert into t values (1)")
    writer = subprocess.Popen([sys.executable, "-c", WRITER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    writer.stdout.readline()
    assert reader.execute("select count(*) from t").fetchall() == [(2,)]
    if is_lost := not os.environ.get("CONTROL"):
        kill_daemon(rig)
    began = time.monotonic()
    try:
        rows = reader.execute("select count(*) from t").fetchall()
        assert not is_lost or rows == [(1,)], "it counted a row that is lost"
    except sqlite3.OperationalError as error:
        rig.expect(time.monotonic() - began < 9, f"`{error}` came after {time.monotonic() - began:.0f} s")
