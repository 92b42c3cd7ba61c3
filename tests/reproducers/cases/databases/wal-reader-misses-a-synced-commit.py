"""A reader sees a synced commit in WAL mode, even if the writer's machine has vanished between the sync and the unlock."""
import os
import signal

from connections import STOP_BEFORE_UNLOCK, Connection

COUNT = "select count(*) from t"


def run(rig):
    rig.start(latency="1")
    b, a, trigger = rig.mount("b"), rig.mount("a"), rig.home / "trigger"
    prefix = ["env", f"LD_PRELOAD={rig.compile(STOP_BEFORE_UNLOCK, '-shared', '-fPIC')}", f"TRIGGER={trigger}"]
    reader = Connection(b / "db", "pragma journal_mode = wal", "create table t (x)")
    writer = Connection(a / "db", "pragma synchronous = full", "insert into t values (1)", "begin immediate", prefix=prefix)
    # This has the editor publish, so that it is not ahead.
    reader.ask(COUNT)
    trigger.touch()
    writer.send("insert into t values (2)", "commit")
    os.waitpid(writer.process.pid, os.WUNTRACED)
    rig.cut("a"), rig.kill("a")
    # SQLite takes no notice of an unlock that fails.
    writer.process.send_signal(signal.SIGCONT), writer.rows()
    count = reader.value(COUNT)
    rig.expect(count == 2, f"after two synced commits had returned, the reader counted {count}")
