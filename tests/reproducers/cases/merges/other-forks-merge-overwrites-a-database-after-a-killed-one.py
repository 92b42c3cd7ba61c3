"""A merge is killed while a database's path has its placeholder. Another fork's version of that database is still a conflict with the target's own commits.

The first fork's next merge then brings its databases whole, and the new ones too. With CONTROL=1 the first merge is not run.

Kind: lost-data
"""
import contextlib
import os
import shutil
import sqlite3
import subprocess
import sys

NAMES = [f"db{number}" for number in range(16)]
NEW_NAMES = [f"{name}.new" for name in NAMES]
SERVER = """
import os, sqlite3, sys
sqlite3.connect(sys.argv[1], isolation_level=None).executescript(sys.argv[2])
os._exit(0)
"""


def commit(rig, top, side, names=NAMES):
    """Adds a row to each database, which has the earlier ones in its own file and this one in its log."""
    local = rig.home / f"{side}.db"
    for ending in "", "-wal":
        with contextlib.suppress(FileNotFoundError):
            shutil.copyfile(top / f"db0{ending}", f"{local}{ending}")
    script = f"pragma journal_mode = wal; create table if not exists t(side); pragma wal_checkpoint(truncate); insert into t values ('{side}')"
    subprocess.run([sys.executable, "-c", SERVER, local, script], check=True)
    for name in names:
        for ending in "", "-wal":
            shutil.copyfile(f"{local}{ending}", top / f"{name}{ending}")
    subprocess.run(["sync", top], check=True)


def rows_of(path):
    with contextlib.closing(sqlite3.connect(path)) as database:
        return [side for side, in database.execute("select side from t")]


def run(rig):
    rig.start(latency="0-0")
    parent = rig.mount("parent")
    commit(rig, parent, "start")
    rig.tarn("fork", rig.url, "s3://b/early", check=True)
    commit(rig, rig.mount("early", url="s3://b/early"), "early")
    commit(rig, parent, "parent")
    rig.tarn("fork", rig.url, "s3://b/late", check=True)
    commit(rig, rig.mount("late", url="s3://b/late"), "late", NAMES + NEW_NAMES)

    torn = NAMES
    if not os.environ.get("CONTROL"):
        merge = subprocess.Popen([rig.binary, "merge", "s3://b/late", parent], env=rig.env, stdout=subprocess.DEVNULL)
        while merge.poll() is None and not any((parent / name).is_symlink() for name in NAMES):
            pass
        merge.kill(), merge.wait()
        torn = [name for name in NAMES if (parent / name).is_symlink()]
        print(len(torn), "are torn, and", sum((parent / name).is_symlink() for name in NEW_NAMES), "new ones")
    others = [flag for name in NAMES if name not in torn for flag in ("--exclude", name)]
    done = rig.tarn("merge", "s3://b/early", parent, *others)
    if not rig.expect(done.returncode == (8 if torn else 0), f"the other fork's merge exited with {done.returncode}, and printed {done.stdout[:60]!r}"):
        return
    done = rig.tarn("merge", "s3://b/late", parent)
    if rig.expect(done.returncode == 0, f"the first fork's next merge exited with {done.returncode}, and printed {done.stdout[:60]!r}"):
        found = {" ".join(rows_of(parent / name)) for name in NAMES + NEW_NAMES}
        rig.expect(found == {"start parent late"}, f"after the first fork's next merge the databases have {found}")
