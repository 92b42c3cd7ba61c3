"""No other mount reads a commit in WAL mode until its log is durable, even if it was not synced, or its sync was deferred by a run."""
import select
import threading
import time

from connections import Connection


def run(rig):
    rig.start(latency="1")
    is_passing = threading.Event()

    def hold(method, path, _headers, forward):
        if method == "PUT" and "/log/" in path:
            is_passing.wait()
        return forward()

    is_passing.set()
    env = rig.proxy(hold)
    a, b = rig.mount("a", env=env), rig.mount("b", env=env)
    reader = Connection(b / "db", "pragma journal_mode = wal", "create table t (x)")
    scenes = ("off", []), ("full", [rig.binary, "run", "--defer-fsync", a, "--"])
    for count, (syncs, prefix) in enumerate(scenes, 1):
        writer = Connection(a / "db", f"pragma synchronous = {syncs}", "select * from t", prefix=prefix)
        is_passing.clear()
        writer.send("insert into t values (1)")
        deadline = time.monotonic() + 1
        while time.monotonic() < deadline:
            reader.send("select count(*) from t")
            if is_waiting := not select.select([reader.replies], [], [], 1)[0]:
                break
            rig.expect(reader.rows() == [[count - 1]], f"with synchronous={syncs}, a row was read before it was durable")
        is_passing.set()
        writer.rows()
        if is_waiting:
            reader.rows()
        rig.expect(reader.value("select count(*) from t") == count, "the row was not read afterwards")
        writer.close()
