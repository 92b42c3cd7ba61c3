"""A reader that may not write to the index can open a database in WAL mode beside a writer that has had it to itself."""
from connections import Connection, FailedError


def run(rig):
    rig.start(latency="2")
    a, reader = rig.mount("a"), rig.mount("reader", "--read-only")
    writer = Connection(a / "db", "pragma journal_mode = wal", "create table t (x)", "insert into t values (1)")
    try:
        rig.expect(Connection(reader / "db").value("select count(*) from t") == 1, "the reader missed the row")
    except FailedError as error:
        rig.expect(False, f"the reader got {error}")
    writer.close()
