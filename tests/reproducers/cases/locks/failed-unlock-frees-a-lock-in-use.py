"""After an outage of 50 s, an SQLite reader in WAL mode still sees one state of its database throughout a transaction.

The reader ends a transaction during the outage. If that unlock fails, SQLite believes that it still has the lock, and does not take it for the next.
So the lock must not be freed after such a failure.
"""
import sqlite3
import subprocess
import threading

TIMEOUT = 200
OUTAGE = 50


def run(rig):
    def elsewhere(statements):
        subprocess.run(["sqlite3", database, statements], capture_output=True, check=True)

    def value_of(table):
        return reader.execute(f"SELECT value FROM {table}").fetchall()

    rig.start(latency="5")
    database = rig.mount("a") / "database"
    elsewhere("PRAGMA journal_mode=WAL; CREATE TABLE one AS SELECT 0 AS value; CREATE TABLE other AS SELECT 0 AS value")
    reader = sqlite3.connect(database, isolation_level=None)
    reader.execute("BEGIN")
    value_of("one")
    rig.control(down=True)
    ending = threading.Timer(OUTAGE, rig.control, kwargs={"down": False})
    ending.start()
    threading.Event().wait(4)
    reader.execute("COMMIT")
    ending.join()
    (database.parent / "sign of life").write_text("")
    threading.Event().wait(3)

    reader.execute("BEGIN")
    before = value_of("one")
    elsewhere("BEGIN; UPDATE one SET value = 1; UPDATE other SET value = 1; COMMIT; PRAGMA wal_checkpoint")
    rig.expect(value_of("other") == before, "one transaction saw half of another")
