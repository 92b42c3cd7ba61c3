"""What SQLite has committed in WAL mode on a full volume is still there after `tarn upgrade`."""
import contextlib
import os
import subprocess
import time

SHELL = """
import sqlite3, sys
database = sqlite3.connect(sys.argv[1], isolation_level=None)
for line in sys.stdin:
    print(database.execute(line).fetchall(), flush=True)
database.close()
"""


def run(rig):
    rig.start("--quota", "10MB", latency="1")
    a = rig.mount("a")
    shell = subprocess.Popen(["python3", "-c", SHELL, a / "db"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def ask(statement):
        print(statement, file=shell.stdin, flush=True)
        return shell.stdout.readline().strip()

    ask("pragma journal_mode=wal"), ask("pragma synchronous=full"), ask("pragma cache_size=5")
    ask("create table orders(paid, seen, body)")
    for _ in range(60):
        ask("insert into orders values(0, 0, randomblob(3000))")
    ask("pragma wal_checkpoint(restart)")  # The WAL is used again from its start, so the commits below need no room.
    with open(a / "filler", "wb", buffering=0) as filler:
        for size in 65536, 1024:
            with contextlib.suppress(OSError):
                while not os.environ.get("CONTROL"):
                    filler.write(bytes(size))
    for row in range(1, 41):
        assert ask(f"update orders set paid = 1 where rowid = {row}") == "[]"
    rig.tarn("upgrade", a, check=True)
    time.sleep(2)
    (a / "filler").unlink()
    seen = ask("select sum(paid) from orders")
    rig.expect(seen == "[(40,)]", f"40 payments were committed, and a query then gave {seen}")
    ask("update orders set seen = 1")
    shell.stdin.close()
    assert shell.wait() == 0
    rig.umount("a")
    query = "select sum(paid) from orders; pragma integrity_check"
    left = subprocess.run(["sqlite3", rig.mount("b") / "db", query], check=False, capture_output=True, text=True).stdout.split()
    rig.expect(left == ["40", "ok"], f"no statement failed, and a new mount gives {left} for the payments and the database's check")
