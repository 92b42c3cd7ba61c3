"""Commits that a mount has synced are kept if it is lost before its index has moved. With the old index, the next writer would overwrite them.

The next to come is a reader, a writer, or the last connection's close. The mount is killed, or its daemon is restarted.
"""
import os
import signal

from connections import Connection


def run(rig):
    rig.start(latency="2")
    b = rig.mount("b")
    for scene, (flags, statement) in enumerate([((), "select * from t"), ((), "insert into t values (0)"), ((), "close"), (["--restart"], "select * from t")]):
        name, path = f"a{scene}", b / f"db{scene}"
        idle = Connection(path, "pragma journal_mode = wal", "create table t (x)", "insert into t values (1)")
        writer = Connection(rig.mount(name, *flags) / path.name, "pragma synchronous = full")
        # An open transaction keeps its mount from making way.
        writer.ask("insert into t values (2)", "insert into t values (4)", "begin immediate")
        if flags:
            os.kill(rig.pids[name], signal.SIGKILL)
            writer.ask("rollback")
        else:
            rig.kill(name)
        idle.ask(statement)
        total = Connection(path).value("select total(x) from t")
        rig.expect(total == 7, f"after `{statement}`, the rows add up to {total} and not to 7")
        writer.kill()
