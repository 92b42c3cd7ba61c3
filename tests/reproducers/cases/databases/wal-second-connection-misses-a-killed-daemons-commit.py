"""A connection in WAL mode comes to see a synced commit whose daemon was killed before the unlock, though another in its process is reading.

SQLite then takes no lock for it, and goes by its mapping of the index alone.
"""
import os
import signal
import time

from connections import STOP_BEFORE_UNLOCK, Connection

COUNT = "select count(*) from t"


def run(rig):
    rig.start(latency="1")
    b, a, trigger = rig.mount("b"), rig.mount("a"), rig.home / "trigger"
    prefix = ["env", f"LD_PRELOAD={rig.compile(STOP_BEFORE_UNLOCK, '-shared', '-fPIC')}", f"TRIGGER={trigger}"]
    reader = Connection(b / "db", "pragma journal_mode = wal", "create table t (x)")
    # Its `begin` sets a read mark at the end of the log. Without one, the reader would ask for a lock at each query, to set it.
    writer = Connection(a / "db", "pragma synchronous = full", "insert into t values (1)", "begin immediate", prefix=prefix)
    reader.ask("begin", COUNT, number=1), reader.ask(COUNT)
    trigger.touch()
    writer.send("insert into t values (2)", "commit")
    os.waitpid(writer.process.pid, os.WUNTRACED)
    rig.kill("a")
    writer.process.send_signal(signal.SIGCONT), writer.rows()
    deadline = time.monotonic() + 60
    while (count := reader.value(COUNT)) != 2 and time.monotonic() < deadline:
        time.sleep(0.01)
    rig.expect(count == 2, f"a minute after two synced commits had returned, the reader counted {count}")
    rig.expect(reader.value(COUNT, number=1) == 1, "the open transaction has lost its snapshot")
    reader.ask("commit", "insert into t values (3)", number=1)
    found = reader.value("select total(x) from t"), reader.value("pragma integrity_check")
    rig.expect(found == (6, "ok"), f"in the end the database has {found}")
