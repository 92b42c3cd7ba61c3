"""In WAL mode, a reader on one mount keeps its snapshot and holds up no writer on another. Nobody here has a busy timeout.

The log outgrows the first 32 KiB of its index. The last connection to close, which checkpoints without a lock on the index, has never seen the last commits.
"""
from connections import Connection, FailedError

COUNT = "select count(*) from t"


def error_of(connection, *statements):
    try:
        connection.ask(*statements)
    except FailedError as error:
        return str(error)
    return None


def run(rig):
    rig.start(latency="2")
    a, b, c = rig.mount("a"), rig.mount("b"), rig.mount("c", "--read-only")
    writer = Connection(a / "db", "pragma page_size = 512", "pragma journal_mode = wal", "pragma synchronous = off",
                        "create table t (x)", "insert into t values (1)", timeout=0)
    reader, onlooker = Connection(b / "db", "begin", timeout=0), Connection(c / "db", timeout=0, options="mode=ro")
    assert reader.value(COUNT) == onlooker.value(COUNT) == 1

    writer.ask("begin", "insert into t values (2)")
    assert reader.value(COUNT, number=1) == 1
    rig.expect(error_of(Connection(b / "db", timeout=0), "begin immediate") == "SQLITE_BUSY: database is locked", "two writers were let in")
    writer.ask("commit")
    rig.expect(reader.value(COUNT, number=1) == 2, "a connection that shares its process's lock missed a commit")

    writer.ask("with recursive n(i) as (select 1 union select i + 1 from n limit 6000) insert into t select randomblob(400) from n")
    assert (a / "db-shm").stat().st_size > 32768
    rig.expect(writer.value("pragma wal_checkpoint(truncate)") == 1, "a checkpoint ended the log beside a reader")
    seen = reader.value(COUNT), reader.value(COUNT, number=1), onlooker.value(COUNT)
    rig.expect(seen == (1, 6002, 6002), f"an old snapshot, a new one and a read-only mount count {seen}")
    rig.expect((error_of(reader, "insert into t values (3)") or "").startswith("SQLITE_BUSY"), "an old snapshot was written to")
    reader.ask("rollback", "insert into t values (3)")
    rig.expect(writer.ask("pragma wal_checkpoint(truncate)") == [[0, 0, 0]], "a checkpoint could not end the log")

    writer.ask("insert into t values (4)", "insert into t values (5)")
    onlooker.close()
    writer.close()
    reader.close()
    last = Connection(rig.mount("cold") / "db")
    found = last.value(COUNT), last.value("pragma integrity_check")
    rig.expect(found == (6005, "ok"), f"a new mount finds {found}")
