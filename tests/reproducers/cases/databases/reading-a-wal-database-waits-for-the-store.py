"""Opening a SQLite database in WAL mode, reading one row and closing it waits for no PUT, on a lone mount or beside an idle connection on another.

The store holds every PUT to the log meanwhile, so a wait would not end.
"""
import select
import threading
import time

from connections import Connection


def run(rig):
    rig.start(latency="1")
    is_passing = threading.Event()
    is_passing.set()

    def hold(method, path, _headers, forward):
        if method == "PUT" and "/log/" in path:
            is_passing.wait()
        return forward()

    def read(scene, value):
        reader = Connection(a / "db")
        reader.await_start()
        is_passing.clear()
        for statement, rows in ("select * from t", [[value]]), ("close", None):
            reader.send(statement)
            if not rig.expect(select.select([reader.replies], [], [], 30)[0], f"{scene}, reading one row waited for the store"):
                is_passing.set()
            rig.expect(reader.rows() == rows, f"{scene}, the row was wrong")
        is_passing.set()
        reader.close()

    env = rig.proxy(hold)
    a = rig.mount("a", env=env)
    Connection(a / "db", "pragma journal_mode = wal", "create table t as select 1 x").close()
    read("on a lone mount", 1)
    idle = Connection(rig.mount("b", env=env) / "db", "update t set x = 2")
    read("beside an idle connection", 2)
    idle.ask("update t set x = 3")
    # Once that mount has made way, the reader sets a mark of its own, and publishes it as it leaves.
    time.sleep(1.5)
    read("after that connection's mount has made way", 3)
    idle.close()
