"""Commits that a mount has synced are kept if it is lost with its index unsaved. With the old index, the next writer would overwrite them.

The next to come is a reader or a writer. The mount is killed, or its daemon is restarted.
"""
from connections import Connection


def run(rig):
    rig.start(latency="2")
    b = rig.mount("b")
    for scene, (flags, statement) in enumerate([((), "select * from t"), ((), "insert into t values (0)"), (["--restart"], "select * from t")]):
        name, path = f"a{scene}", b / f"db{scene}"
        Connection(path, "pragma journal_mode = wal", "create table t (x)", "insert into t values (1)").close()
        writer = Connection(rig.mount(name, *flags) / path.name, "pragma synchronous = full")
        writer.ask("insert into t values (2)", "insert into t values (4)", "begin immediate")
        rig.restart(name) if flags else rig.kill(name)
        writer.kill()
        writer.process.wait()
        Connection(path, statement).close()
        total = Connection(path).value("select total(x) from t")
        rig.expect(total == 7, f"after `{statement}`, the rows add up to {total} and not to 7")
