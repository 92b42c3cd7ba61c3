"""A paused mount holds up no writer by an idle connection or a reader. One that lapses with unsynced commits spoils nothing when it is back."""
import contextlib
import subprocess

from connections import Connection, FailedError

COUNT = "select count(*) from t"


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    here = Connection(a / "db", "pragma journal_mode = wal", "create table t (x)", "insert into t values (1)", timeout=0)
    there = Connection(b / "db", "pragma synchronous = normal", COUNT)
    there.ask("begin", COUNT, number=1)
    here.ask("insert into t values (1)")
    rig.pause("b")
    here.ask("insert into t values (1)", "pragma wal_checkpoint")
    rig.resume("b")
    seen = there.value(COUNT, number=1), there.value("commit", COUNT, number=1), there.value(COUNT)
    rig.expect(seen == (1, 3, 3), f"after its pause, a mount counts {seen}")

    there.ask("pragma synchronous = full", "insert into t values (10)", "pragma synchronous = off", "insert into t values (0)",
              "pragma cache_size = 1", "begin", "insert into t values (randomblob(50000))")
    rig.pause("b")
    rig.expect(here.value("select total(x) from t") == 13, "the reader that outwaited a stalled writer missed its synced commit")
    here.ask("insert into t values (100)")
    rig.resume("b")
    rig.tarn("rejoin", b)
    with contextlib.suppress(FailedError):
        there.ask("commit")
        rig.expect(False, "a transaction was committed across a lapse")
    with contextlib.suppress(FailedError):
        rig.expect(there.value("select total(x) from t", number=1) == 113, "a connection from before the lapse used its old index")
    there.close()
    # The log's first fsync here reports the writes that the lapse has taken.
    subprocess.run(["python3", "-c", "import os, sys; os.fsync(os.open(sys.argv[1], os.O_RDONLY))", b / "db-wal"], check=False)
    again = Connection(b / "db", "insert into t values (1000)")
    for connection in here, again:
        found = connection.value("select total(x) from t"), connection.value("pragma integrity_check")
        rig.expect(found == (1113, "ok"), f"in the end the database has {found}")
