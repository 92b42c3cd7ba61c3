"""A kill loses the last records of a forked worker's SQLite journal. The server neither reads half of that transaction nor destroys the journal."""
import contextlib
import os
import signal
import sqlite3
import subprocess
import sys

from lost_extensions import kill_daemon

SERVER = """
import os, sqlite3, time
if not (worker := os.fork()):
    database = sqlite3.connect("db", isolation_level=None)
    database.executescript("pragma cache_size = 10; begin; update accounts set balance = 1")
    print(os.getpid(), flush=True), os.read(0, 1)
    database.execute("pragma cache_size = 1000"), database.execute("insert into notes values ('paid')")
    print(flush=True), time.sleep(600)
os.wait()
for statement in "select sum(balance) from accounts", "insert into notes values ('next')", "insert into notes values ('next')":
    try:
        print(sqlite3.connect("db", isolation_level=None).execute(statement).fetchall())
    except sqlite3.Error as error:
        print(error)
"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    with contextlib.closing(sqlite3.connect(a / "db")) as database, database:
        database.executescript("create table notes (text); create table accounts (balance, name)")
        database.executemany("insert into accounts values (0, ?)", [["x" * 1000]] * 200)
    server = subprocess.Popen([sys.executable, "-c", SERVER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    worker = int(server.stdout.readline())
    subprocess.run(["sync", "--file-system", a], check=True)
    server.stdin.write(b"\n")
    server.stdout.readline()
    kill_daemon(rig)
    os.stat(a)
    os.kill(worker, signal.SIGKILL)
    said = server.stdout.read().decode().splitlines()
    rig.expect(said[0] == "[(0,)]" or not said[0].startswith("["), f"the server read part of a transaction that was never committed: {said}")
    # The first fsync of the journal reports its loss, and would fail the rollback that made it.
    subprocess.run(["sync", b / "db-journal"], check=False, capture_output=True)
    paid, = sqlite3.connect(b / "db").execute("select sum(balance) from accounts").fetchone()
    rig.expect(paid == 0, f"on another mount, {paid} of 200 rows keep the change that was never committed")
