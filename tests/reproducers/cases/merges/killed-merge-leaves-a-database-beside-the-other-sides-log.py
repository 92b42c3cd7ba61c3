"""A merge is killed amid the files of many databases. SQLite then finds each whole or cannot open it, and the next merge brings them all.

Kind: lost-data
"""
import contextlib
import os
import shutil
import sqlite3
import subprocess
import sys

NAMES = [f"db{number}" for number in range(64)]
SERVER = """
import os, sqlite3, sys
database = sqlite3.connect(sys.argv[1], isolation_level=None)
database.executescript(sys.argv[2])
os._exit(0)
"""
OLD = """pragma journal_mode = wal; create table t(side, filling); create index sides on t(side);
pragma wal_checkpoint(truncate); insert into t values ('old', '')"""
NEW = """with n(i) as (select 1 union select i + 1 from n where i < 500) insert into t select 'fork', zeroblob(100) from n;
pragma wal_checkpoint(truncate); insert into t values ('fork', '')"""
UNOPENED = "unable to open database file"


def state_of(path):
    try:
        with contextlib.closing(sqlite3.connect(path)) as database:
            state = database.execute("pragma integrity_check").fetchone()[0]
            return state[:60] if state != "ok" else database.execute("select count(*) from t").fetchone()[0]
    except sqlite3.DatabaseError as error:
        return str(error)


def fill(rig, top, script):
    subprocess.run([sys.executable, "-c", SERVER, rig.home / "db", script], check=True)
    for name in NAMES:
        for ending in "", "-wal":
            shutil.copyfile(rig.home / f"db{ending}", top / f"{name}{ending}")
    subprocess.run(["sync", top], check=True)


def run(rig):
    rig.start(latency="0-0")
    parent = rig.mount("parent")
    fill(rig, parent, OLD)
    rig.tarn("fork", rig.url, "s3://b/fork", check=True)
    fill(rig, rig.mount("fork", url="s3://b/fork"), NEW)

    old = (parent / "db0").stat().st_ino
    merge = subprocess.Popen([rig.binary, "merge", "s3://b/fork", parent], env=rig.env, stdout=subprocess.DEVNULL)
    while merge.poll() is None and (parent / "db0").lstat().st_ino == old:
        pass
    merge.kill(), merge.wait()
    # To open a whole one would change it, so SQLite gets a copy.
    shutil.copytree(parent, rig.home / "copy", symlinks=True, ignore=shutil.ignore_patterns(".tarn-*"))
    states = {name: state_of(rig.home / "copy" / name) for name in NAMES}
    rig.expect(set(states.values()) <= {1, 502, UNOPENED}, f"after the kill SQLite says {set(states.values())}, of 1 or 502 rows")
    assert all(state_of(parent / name) == UNOPENED for name in NAMES if os.path.islink(parent / name))

    done = rig.tarn("merge", "s3://b/fork", parent)
    found = {state_of(parent / name) for name in NAMES}
    rig.expect((done.returncode, found) == (0, {502}), f"the next merge exited with {done.returncode}, and SQLite says {found}")
