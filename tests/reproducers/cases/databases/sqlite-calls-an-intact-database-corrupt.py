"""SQLite reports an I/O error, and not a corrupt database, when its mount has lapsed or an outage outlasts a read.

Many programs delete a database that is said to be corrupt. Each query here is half-way through when its fault comes.
"""
import os
import sqlite3
import threading
import time
from concurrent.futures import ThreadPoolExecutor


def begin_query(path, mode):
    database = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
    if mode == "WAL":  # Otherwise it maps a locked file, and so gets SIGBUS after a lapse.
        database.execute("PRAGMA locking_mode=EXCLUSIVE")
    # With so small a cache, every row takes a read: of the database, or in WAL mode of its log.
    database.executescript(f"""PRAGMA journal_mode={mode}; PRAGMA cache_size=2; CREATE TABLE t (bytes);
        WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 50) INSERT INTO t SELECT randomblob(3000) FROM n""")
    return database.execute("SELECT * FROM t")


def outcome(query):
    try:
        query.fetchall()
    except sqlite3.Error as error:
        return error.sqlite_errorname
    return "every row"


def run(rig):
    rig.start()
    # The outage has a store of its own, so that its 40 s can pass meanwhile.
    env = {"AWS_ENDPOINT_URL": rig.store("failing", "--latency-ms", "5")}
    rig.tarn("create", rig.url, env=env, check=True)
    lonely = rig.mount("lonely", env=env)
    steward, stalled = rig.mount("steward"), rig.mount("stalled", "--rejoin")
    queries = {mode: begin_query(stalled / mode, mode) for mode in ("DELETE", "WAL")}
    waiting = begin_query(lonely / "db", "DELETE")
    rig.control(env["AWS_ENDPOINT_URL"], down=True)
    time.sleep(3)
    in_outage = ThreadPoolExecutor().submit(outcome, waiting)
    # The unlock that follows the failed read waits for the outage's end.
    threading.Timer(46, lambda: rig.control(env["AWS_ENDPOINT_URL"], down=False)).start()

    rig.pause("stalled")
    with open(steward / "DELETE", "r+b") as file:
        os.lockf(file.fileno(), os.F_LOCK, 0)
    rig.resume("stalled")

    outcomes = {f"after a lapse, in {mode} mode": outcome(query) for mode, query in queries.items()}
    outcomes["in an outage"] = in_outage.result()
    for when, said in outcomes.items():
        rig.expect(said.startswith("SQLITE_IOERR"), f"{when}, a query gave {said}")
