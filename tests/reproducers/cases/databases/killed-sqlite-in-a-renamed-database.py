"""The transaction of a killed SQLite with synchronous=OFF is rolled back, even if another mount has renamed the database and its journal during it."""
import runpy
import sqlite3
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def run(rig):
    killed = runpy.run_path(next(Path(__file__).parents[1].glob("*/killed-sqlite-leaves-half-a-transaction.py")))
    rig.start(latency="100")
    here, there = rig.mount("here"), rig.mount("there")
    database = sqlite3.connect(here / "old")
    database.executescript("""CREATE TABLE t (version, bytes);
        WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300) INSERT INTO t SELECT 0, randomblob(1000) FROM n""")
    database.close()
    writer = subprocess.Popen([sys.executable, "-c", killed["WRITER"], here / "old", "DELETE"], stdout=subprocess.PIPE)
    writer.stdout.readline()
    for suffix in "-journal", "":
        (there / f"old{suffix}").rename(there / f"new{suffix}")
    reader = ThreadPoolExecutor().submit(killed["versions"], there / "new")
    time.sleep(0.5)
    writer.kill(), writer.wait()
    rig.expect(reader.result() == [1], f"the rows had versions {reader.result()}")
