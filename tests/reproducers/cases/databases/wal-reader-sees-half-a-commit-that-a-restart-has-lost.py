"""A reader has a transaction open on a commit in WAL mode that is not synced, and its daemon is restarted. It sees all of that commit, or fails.

Meanwhile the writer goes on, or ends and is followed by another.
"""
import contextlib

from connections import Connection, FailedError


def run(rig):
    rig.start(latency="2")
    for scene in "nothing", "goes-on", "followed":
        path = rig.mount(scene, "--restart") / scene
        Connection(path, "pragma journal_mode = wal", "create table x (v)", "create table y (v)", "insert into x values (99)", "insert into y values (0)").close()
        writer = Connection(path, "pragma synchronous = normal", "update x set v = 100")
        reader = Connection(path, "select v from x", options="mode=ro")
        writer.ask("begin", "update x set v = v - 30", "update y set v = v + 30", "commit")
        x = reader.value("begin", "select v from x")
        rig.restart(scene)
        if scene == "followed":
            writer.kill()
            writer.process.wait()
            writer = Connection(path, timeout=1)
        with contextlib.suppress(FailedError):
            if scene != "nothing":
                writer.ask("begin", "update x set v = v - 5", "update y set v = v + 5", "commit")
        with contextlib.suppress(FailedError):
            y = reader.value("select v from y")
            rig.expect(x + y == 100, f"{scene}: one transaction read x = {x} and y = {y}, whose sum was always 100")
        writer.kill(), reader.kill()
