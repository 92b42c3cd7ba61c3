"""A user who takes all the locks that they may on another's SQLite database does not make its owner's queries fail."""
import contextlib
import fcntl
import os
import subprocess

from rig import sh


def run(rig):
    rig.start(latency="0")
    database = rig.mount("a") / "database"
    sh("sqlite3", database, "create table t(x); insert into t values (1)")
    database.chmod(0o644)

    def lock():
        file = os.open(database, os.O_RDONLY)
        with contextlib.suppress(OSError):
            for number in range(100 if os.environ.get("CONTROL") == "1" else 5000):
                fcntl.lockf(file, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 2 * number)

    rig.tenant(2000, lock)
    done = subprocess.run(["sqlite3", database, "select * from t"], capture_output=True, text=True, timeout=60, check=False)
    rig.expect(done.stdout == "1\n", f"the owner's query gave: {done.stderr.strip()}")
