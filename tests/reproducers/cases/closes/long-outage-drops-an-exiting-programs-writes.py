"""If a program ends some seconds into a long outage, its writes to files that it left open are committed once the store is back, since nobody hears that its closes failed.

The next holder of its lock finds them. SQLite keeps a commit in WAL mode with `synchronous=NORMAL`, and rolls an unfinished transaction back with `synchronous=OFF`.
"""
import contextlib
import fcntl
import sqlite3
import time

from lock_files import start

TIMEOUT = 240
OUTAGE = 175
ROWS = 300
WRITER = """
import fcntl, os, sys
data = os.open(sys.argv[1], os.O_RDWR)
for path in sys.argv[2:]:
    fcntl.flock(os.open(path, os.O_RDWR), fcntl.LOCK_EX)
os.write(data, b"new")
print(flush=True)
sys.stdin.read()
os._exit(0)
"""
UPDATER = """
import sqlite3, sys
database = sqlite3.connect(sys.argv[1], isolation_level=None)
database.executescript(sys.argv[2])
print(flush=True)
sys.stdin.read()
"""
SCRIPTS = {
    "committed": "pragma journal_mode=wal; pragma synchronous=normal; update rows set version=1",
    "unfinished": "pragma synchronous=off; pragma cache_size=5; begin; update rows set version=1",
}


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    for name in "plain", "locked":
        (a / name).write_text("old")
    for name in SCRIPTS:
        with contextlib.closing(sqlite3.connect(a / name)) as database, database:
            database.execute("create table rows(version, padding)")
            database.executemany("insert into rows values(0, ?)", [("x" * 1000,)] * ROWS)
    plain = start(WRITER, a / "plain")
    victims = [start(WRITER, a / "locked", a / "locked"), *(start(UPDATER, a / name, script) for name, script in SCRIPTS.items())]
    rig.control(down=True)
    # Until its leases have run out, the mount can still commit, and only waits to store that.
    time.sleep(8)
    plain.stdin.close()
    for victim in victims:
        victim.kill()
    time.sleep(OUTAGE)
    rig.control(down=False)

    def rows_updated(name):
        with contextlib.closing(sqlite3.connect(b / name, timeout=20)) as database:
            return database.execute("select sum(version) from rows").fetchone()[0]

    with open(b / "locked") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        rig.expect(file.read() == "new", "the next holder found the old bytes of the locked file")
    rig.expect(rows_updated("committed") == ROWS, "SQLite lost a commit")
    rig.expect(rows_updated("unfinished") == 0, "SQLite kept half a transaction")
    has_succeeded = plain.wait() == 0 and rig.umount("a").returncode == 0
    rig.expect((b / "plain").read_text() == "new" or not has_succeeded, "a program's writes were lost, though it and `tarn umount` succeeded")
