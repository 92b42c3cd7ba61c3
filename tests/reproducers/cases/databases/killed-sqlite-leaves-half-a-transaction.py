"""A SQLite transaction whose program is killed is rolled back by a reader on another mount, even with synchronous=OFF. One that it has committed stays.

That setting survives a program's crash on a local disk. The program's descriptors are closed in order: first the database, whose
locks end with that, then files of its own, and only then the journal, which it has never synced.
"""
import sqlite3
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

WRITER = """
import sqlite3, sys, time
path, mode = sys.argv[1:]
database = sqlite3.connect(path, isolation_level=None)
logs = [open(f"{path}.{number}.log", "wb", buffering=0) for number in range(8)]
if mode == "WAL":  # This does without the shared memory, whose lock would keep other mounts out.
    database.execute("PRAGMA locking_mode=EXCLUSIVE")
# With so small a cache, pages go to the database before the transaction ends.
database.executescript(f"PRAGMA journal_mode={mode}; PRAGMA synchronous=OFF; PRAGMA cache_size=5; UPDATE t SET version = 1; BEGIN; UPDATE t SET version = 2")
for log in logs:
    log.write(b"half-way")
print(flush=True)
time.sleep(600)
"""


def versions(path):
    database = sqlite3.connect(path, timeout=0)
    while True:
        try:
            return [version for version, in database.execute("SELECT DISTINCT version FROM t")]
        except sqlite3.OperationalError as error:
            if error.sqlite_errorname != "SQLITE_BUSY":
                raise
            time.sleep(0.005)


def run(rig):
    rig.start(latency="100")
    here, there = rig.mount("here"), rig.mount("there")
    for mode in "DELETE", "TRUNCATE", "PERSIST", "WAL":
        database = sqlite3.connect(here / mode)
        database.executescript("""CREATE TABLE t (version, bytes);
            WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300) INSERT INTO t SELECT 0, randomblob(1000) FROM n""")
        database.close()
        writer = subprocess.Popen([sys.executable, "-c", WRITER, here / mode, mode], stdout=subprocess.PIPE)
        writer.stdout.readline()
        reader = ThreadPoolExecutor().submit(versions, there / mode)
        time.sleep(0.5)
        writer.kill(), writer.wait()
        for when, found in ("at once", reader.result()), ("afterwards", versions(there / mode)):
            rig.expect(found == [1], f"in {mode} mode, {when}, the rows had versions {found}")
