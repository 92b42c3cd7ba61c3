"""A query of a SQLite database in WAL mode gives its snapshot's rows or an error, though its mount has stalled until it lost its locks.

The query's read of the log waits for the daemon. Another mount takes the database meanwhile, and starts the log again. SQLite never locks
the log, and does not check a frame that it reads. With CONTROL=1 the stall is short, and the other mount does nothing.
"""
import os
import subprocess
import sys
import time

from connections import Connection

READER = """
import os, sqlite3, sys
os.setgid(1000), os.setuid(1000)
connection = sqlite3.connect(sys.argv[1], isolation_level=None, timeout=60)
connection.execute("begin")
print(connection.execute("select v from x").fetchone()[0], flush=True)
os.read(0, 1)
print(connection.execute("select v from y").fetchone()[0], flush=True)
"""


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    (b / "db").touch()
    (b / "db").chmod(0o666)
    idle = Connection(b / "db", "pragma journal_mode = wal", *(f"create table {name} (v)" for name in "xyz"), "insert into z values ('old z')",
                       "pragma wal_checkpoint(truncate)", "begin", "insert into x values ('old x')", "insert into y values ('old y')", "commit")
    time.sleep(2)
    reader = subprocess.Popen([sys.executable, "-c", READER, b / "db"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert reader.stdout.readline() == b"old x\n"
    rig.pause("b")
    reader.stdin.write(b"\n")
    if os.environ.get("CONTROL"):
        time.sleep(5)
    else:
        time.sleep(33)
        second = Connection(a / "db", "pragma wal_checkpoint(truncate)", "begin", "update x set v = 'new x'", "update z set v = 'new z'", "commit")
        assert second.value("select v from y") == "old y"
    rig.resume("b")
    found = reader.stdout.readline().decode().strip()
    rig.expect(found in ("", "old y"), f"table y, whose only row is 'old y', gave {found!r}")
    idle.kill()
