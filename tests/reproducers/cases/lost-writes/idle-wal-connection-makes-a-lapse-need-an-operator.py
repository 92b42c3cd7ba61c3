"""With `--rejoin`, a mount on which a SQLite connection in WAL mode is merely open goes on after a freeze, once that program has ended. So it does after a kill.

CONTROL=1 uses a rollback journal.
"""
import ctypes
import os
import subprocess
import sys
import time

PROGRAM = """
import sqlite3, sys
db = sqlite3.connect("db", isolation_level=None)
db.executescript(f"pragma journal_mode={sys.argv[1]}; pragma synchronous=full; create table t(a); insert into t values(1)")
print(flush=True), input()
"""


def run(rig):
    rig.start(latency="5")
    rig.mount("b")
    a = rig.mount("a", "--rejoin", "--restart")
    mode = "delete" if os.environ.get("CONTROL") else "wal"
    program = subprocess.Popen([sys.executable, "-c", PROGRAM, mode], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert program.stdout.readline()
    time.sleep(3)
    rig.pause("a"), time.sleep(34), rig.resume("a")
    os.listdir(a)
    program.kill(), program.wait()
    deadline = time.monotonic() + 15
    while (done := subprocess.run(["sqlite3", a / "db", "insert into t values(2); select count(*) from t"], capture_output=True, text=True, check=False)).returncode:
        if not rig.expect(time.monotonic() < deadline, "15 s after its only program has ended, the mount still refuses writes"):
            return
        time.sleep(0.5)
    rig.expect(done.stdout == "2\n", f"the table has {done.stdout!r} rows")
    program = subprocess.Popen([sys.executable, "-c", PROGRAM.replace("table t", "table if not exists t"), mode], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert program.stdout.readline()
    # As the kernel does by itself after a while.
    wait_and_write, nothing = 7, ctypes.c_int64(0)
    for index in a.glob("*-shm"):
        assert ctypes.CDLL(None).sync_file_range(os.open(index, os.O_RDONLY), nothing, nothing, wait_and_write) == 0
    rig.restart("a")
    rig.expect("tarn rejoin" not in rig.tarn("status", a).stdout, "after a kill, the mount needs an operator")
