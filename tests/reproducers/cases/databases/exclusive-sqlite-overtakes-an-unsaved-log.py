"""SQLite's commits in WAL mode are kept if their program ends without closing the database, while another mount is waiting for it with `locking_mode=EXCLUSIVE`.

The program has `synchronous=NORMAL`, and an output file whose descriptor lies between the database's and the log's. The controls
are a local disk, and a waiter with the normal locking mode. It must also hold under a daemon that may not trace its callers.
"""
import contextlib
import sqlite3
import subprocess
import sys

WRITER = """
import os, sqlite3, sys
database = sqlite3.connect(sys.argv[1], isolation_level=None)
output = open(sys.argv[1] + ".output", "wb", 0)
output.write(b"text")
database.execute("pragma synchronous=normal")
for name in "first", "second":
    database.execute("insert into rows values(?)", (name,))
print(flush=True)
sys.stdin.read()
os._exit(0)
"""
WAITER = """
import sqlite3, sys
print(flush=True)
while True:
    database = sqlite3.connect(sys.argv[1], isolation_level=None, timeout=0)
    try:
        database.execute(f"pragma locking_mode={sys.argv[2]}").execute("insert into rows values('third')")
        break
    except sqlite3.OperationalError:
        pass
    finally:
        database.close()
"""


def rows_kept(here, there, mode):
    def start(script, place):
        process = subprocess.Popen([sys.executable, "-c", script, place / mode, mode], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert process.stdout.readline()
        return process

    with contextlib.closing(sqlite3.connect(here / mode)) as database:
        database.executescript("pragma journal_mode=wal; create table rows(name)")
    for process in start(WRITER, here), start(WAITER, there):
        process.communicate()
        assert process.returncode == 0
    with contextlib.closing(sqlite3.connect(there / mode)) as database:
        return [name for name, in database.execute("select name from rows")]


def run(rig):
    rig.start(latency="100")
    a, b = rig.mount("a"), rig.mount("b")
    for control in (rig.home, rig.home, "exclusive"), (a, b, "normal"):
        assert len(rows_kept(*control)) == 3, "a control failed"
    kept = rows_kept(a, b, "exclusive")
    rig.expect(len(kept) == 3, f"of three committed rows, the database has {kept}")
    untraced = rig.mount("untraced", prefix=rig.without_tracing())
    (untraced / "untraced").mkdir()
    kept = rows_kept(untraced / "untraced", b / "untraced", "exclusive")
    rig.expect(len(kept) == 3, f"under a daemon that may not trace the program, the database has {kept}")
