"""A `--read-only` mount is frozen for 35 s, a few seconds after a SQLite query has ended, and so lapses. `tarn rejoin` says so, and queries work again.

On a read-only mount that has not lapsed, a snapshot's included, the command changes nothing.
"""
import contextlib
import sqlite3
import time

TIMEOUT = 200


def query(path):
    try:
        with contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as database:
            return database.execute("select x from t").fetchone()[0]
    except sqlite3.Error as error:
        return error


def rejoin(rig, point):
    """The command gives up after 8 s, and says to try again."""
    for _ in range(4):
        if (done := rig.tarn("rejoin", point)).returncode == 0:
            return done.stdout
    raise RuntimeError(done.stderr)


def run(rig):
    rig.start(latency="5")
    with contextlib.closing(sqlite3.connect(rig.mount("writer") / "db")) as database:
        database.executescript("create table t(x); insert into t values (1)")
    reader = rig.mount("reader", "--read-only")
    rig.tarn("snapshot", rig.url, "then", check=True)
    for point in reader, rig.mount("snapshot", url=f"{rig.url}@then"):
        rig.expect("has not lapsed" in rejoin(rig, point), f"`tarn rejoin` says that the {point.name} had lapsed")
    assert query(reader / "db") == 1
    time.sleep(3)
    rig.pause("reader")
    time.sleep(35)
    rig.resume("reader")
    time.sleep(5)
    said = rejoin(rig, reader)
    rig.expect("has not lapsed" not in said or "has lapsed" not in rig.log("reader") or "writes again" in rig.log("reader"),
               "`tarn rejoin` says that a lapsed mount has not lapsed")
    answer = query(reader / "db")
    rig.expect(answer == 1, f"after `tarn rejoin`, a query gives: {answer}")
    with contextlib.suppress(OSError):
        (reader / "new").touch()
    rig.expect(not (reader / "new").exists(), "a read-only mount has made a file")
