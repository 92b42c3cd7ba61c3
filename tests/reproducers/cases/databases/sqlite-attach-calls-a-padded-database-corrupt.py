"""ATTACH does not call a usable database corrupt if its very first read fails, even if its file has stray bytes after the last page."""
import contextlib
import sqlite3
import threading


def run(rig):
    rig.start(latency="5")
    database = sqlite3.connect(rig.mount("writer") / "database")
    database.executescript("CREATE TABLE t (bytes); INSERT INTO t VALUES (randomblob(10000000))")
    database.close()
    with open(rig.home / "writer" / "database", "ab") as file:
        file.write(b"\n")
    with contextlib.closing(sqlite3.connect(file.name)) as database:
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    rig.umount("writer")
    has_expired = threading.Event()

    def refuse(method, path, headers, forward):
        is_refused = has_expired.is_set() and method == "GET" and "Range" in headers
        return (403, [], b"<Error><Code>AccessDenied</Code></Error>") if is_refused else forward()

    path = rig.mount("reader", env=rig.proxy(refuse)) / "database"
    path.stat()
    has_expired.set()
    try:
        sqlite3.connect(":memory:").execute(f"ATTACH '{path}' AS other")
    except sqlite3.Error as error:
        rig.expect(error.sqlite_errorname != "SQLITE_CORRUPT", "with the mount's keys refused, ATTACH gave SQLITE_CORRUPT")
