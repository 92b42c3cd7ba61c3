"""SQLite does not call an intact database corrupt when the store refuses the mount's keys, or when it attaches one whose lock a lapse has taken.

Bytes that are really damaged still give EIO, which it takes for corruption.
"""
import contextlib
import os
import sqlite3
import threading

ROWS = """PRAGMA cache_size=2; CREATE TABLE t (bytes);
    WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {}) INSERT INTO t SELECT randomblob(3000) FROM n;"""


def outcome(work):
    try:
        work()
    except sqlite3.Error as error:
        return error.sqlite_errorname
    return "no error"


def run(rig):
    rig.start(latency="5")
    database = sqlite3.connect(rig.mount("writer") / "large")
    database.executescript(ROWS.format(20_000))
    database.close()
    rig.umount("writer")
    has_expired, is_damaged = threading.Event(), threading.Event()

    def refuse(method, path, headers, forward):
        if is_damaged.is_set() and method == "GET" and "Range" in headers:
            status, fields, body = forward()
            return status, fields, bytes(len(body))
        is_refused = has_expired.is_set() and method == "GET" and "Range" in headers
        return (403, [], b"<Error><Code>AccessDenied</Code></Error>") if is_refused else forward()

    steward, stalled = rig.mount("steward", env=rig.proxy(refuse)), rig.mount("stalled")
    holder = sqlite3.connect(stalled / "small", isolation_level=None)
    holder.executescript(ROWS.format(50) + "BEGIN; UPDATE t SET bytes = randomblob(3000)")
    rig.pause("stalled")
    with open(steward / "small", "r+b") as file:
        os.lockf(file.fileno(), os.F_LOCK, 0)
    rig.resume("stalled")
    with contextlib.suppress(OSError):
        while True:
            (stalled / "until the lapse").write_bytes(b"x")
    said = outcome(lambda: sqlite3.connect(":memory:").execute(f"ATTACH '{stalled / 'small'}' AS other"))
    rig.expect(said != "SQLITE_CORRUPT", f"after a lapse, ATTACH gave {said}")

    rig.kill("stalled")
    query = sqlite3.connect(steward / "large").execute("SELECT * FROM t")
    has_expired.set()
    said = outcome(query.fetchall)
    rig.expect(said != "SQLITE_CORRUPT", f"with its keys refused, a query gave {said}")

    has_expired.clear()
    query = sqlite3.connect(steward / "large").execute("SELECT * FROM t")
    is_damaged.set()
    said = outcome(query.fetchall)
    rig.expect(not said.startswith("SQLITE_IOERR"), f"with damaged bytes, a query gave {said}")
