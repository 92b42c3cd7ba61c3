"""A database and its log are made afresh while some program keeps the old `-shm` file open. Its unsynced commits still reach another mount."""
from connections import Connection

MAKE = "pragma journal_mode = wal", "pragma synchronous = off", "create table t (x)"


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    old = Connection(a / "db", *MAKE)
    with open(a / "db-shm", "rb"):
        old.kill()
        old.process.wait()
        for name in "db", "db-wal":
            (a / name).unlink()
        new = Connection(a / "db", *MAKE, "insert into t values (7)")
        new.kill()
        new.process.wait()
        reader = Connection(b / "db")
        reader.send("select x from t")
        reply = reader.replies.readline().strip()
        rig.expect(reply == '{"rows": [[7]]}', f"the other mount got {reply}")
