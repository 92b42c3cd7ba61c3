"""While a program on one mount has a SQLite database open in WAL mode, the same program on another mount can use it too.

CONTROL=1 has both programs on one mount.
"""
import os
import subprocess
import time

SESSION = """
import sqlite3, sys
try:
    database = sqlite3.connect(sys.argv[1], isolation_level=None)
    database.execute("pragma journal_mode = wal")
    database.execute("create table if not exists sessions (number)")
    database.execute("insert into sessions values (1)")
    print(database.execute("select count(*) from sessions").fetchall()[0][0], flush=True)
except sqlite3.Error as error:
    print(error, flush=True)
sys.stdin.read()
"""


def start(path):
    return subprocess.Popen(["python3", "-c", SESSION, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")
    first = start(a / "state.db")
    assert first.stdout.readline() == "1\n"
    began = time.monotonic()
    second = start((a if os.environ.get("CONTROL") else b) / "state.db")
    got = second.stdout.readline().strip()
    rig.expect(got == "2", f"beside an idle connection, the second session got {got!r} after {time.monotonic() - began:.0f} s, and should count 2 rows")
