"""While a connection on one mount has a SQLite database open in WAL mode, one on another is refused, and so can miss no commit.

That holds for a writer and a reader, even on a read-only mount. Once the first has closed, the second has all its commits.
"""
from connections import Connection, FailedError


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")
    first = Connection(a / "db", "pragma journal_mode = wal", "pragma synchronous = off", "create table t (x)", "insert into t values (1)")
    others = {statement: Connection(b / "db", timeout=0) for statement in ("select * from t", "insert into t values (2)")}
    others["select x from t"] = Connection(rig.mount("c", "--read-only") / "db", timeout=0)
    for statement, other in others.items():
        other.send(statement)
    for statement, other in others.items():
        try:
            outcome = other.rows()
        except FailedError as error:
            outcome = error
        rig.expect(str(outcome) == "SQLITE_PROTOCOL: locking protocol", f"on another mount, `{statement}` gave {outcome}")
        other.close()
    first.ask("insert into t values (4)")
    first.close()
    rows = Connection(b / "db").ask("select x from t")
    rig.expect(rows == [[1], [4]], f"the second mount then found {rows}")
