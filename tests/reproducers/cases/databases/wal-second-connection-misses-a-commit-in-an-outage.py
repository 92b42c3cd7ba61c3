"""A connection in WAL mode sees a commit that has returned while the volume's log took no PUT, though another in its process is reading.

SQLite then takes no lock for it, and goes by its mapping of the index alone. The outage outlasts a call's deadline of 40 s.
"""
import select
import threading

from connections import Connection

COUNT = "select count(*) from t"


def run(rig):
    rig.start(latency="1")
    is_down = threading.Event()
    env = rig.proxy(lambda method, path, _headers, forward: None if is_down.is_set() and method == "PUT" and "/log/" in path else forward())
    _, a, b = (rig.mount(name, env=env) for name in ("steward", "a", "b"))
    writer = Connection(a / "db", "pragma journal_mode = wal", "create table t (x)", "pragma synchronous = normal", "insert into t values (1)")
    reader = Connection(b / "db")
    # This sets a read mark at the end of the log. Without one, the reader would ask for a lock at each query, to set it.
    writer.ask(COUNT)
    reader.ask("begin", COUNT, number=1), reader.ask(COUNT)
    writer.ask("begin", "insert into t values (2)")
    is_down.set()
    writer.send("commit")
    if not select.select([writer.replies], [], [], 50)[0]:
        is_down.clear()
    writer.rows()
    count = reader.value(COUNT)
    rig.expect(count == 2, f"after two commits had returned, the reader counted {count}")
