//! Queries and commits of a SQLite database in WAL mode. A cold mount counts the rows afterwards.

use std::process::Command;

use anyhow::{Result, ensure};

use super::Trial;
use crate::process;
use crate::testbed::Mount;

/// Its arguments are the database and the job. It prints its count of calls and their rate.
const PROGRAM: &str = r#"
import sqlite3, sys, time
path, job = sys.argv[1:]
def connect():
    return sqlite3.connect(path, isolation_level=None, timeout=60)
def read(database):
    assert database.execute("select x from t where rowid = 1").fetchall() == [(1,)]
database = connect()
if job == "make":
    database.executescript("pragma journal_mode = wal; create table t as select 1 x")
    sys.exit()
if job == "count":
    sys.exit(print(database.execute("select count(*) - 1 from t").fetchone()[0]))
if job == "open":
    database.close()
elif job in ("normal", "full"):
    database.execute(f"pragma synchronous = {job}")
began, count = time.monotonic(), 0
while time.monotonic() < began + 3:
    if job == "read":
        read(database)
    elif job == "open":
        database = connect()
        read(database)
        database.close()
    else:
        database.execute("insert into t values (randomblob(100))")
    count += 1
print(count, count / (time.monotonic() - began))
"#;

pub(super) fn alone(trial: &Trial) -> Result<()> {
    scene(trial, "queries", "read")?;
    scene(trial, "opens, each with a query and a close", "open")?;
    scene(trial, "unsynced commits", "normal")?;
    scene(trial, "synced commits", "full")
}

/// Reports the rate of `job`.
fn scene(trial: &Trial, what: &str, job: &str) -> Result<()> {
    let run = |mount: &Mount, job: &str| {
        let mut python = Command::new("python3");
        process::output(python.args(["-c", PROGRAM]).arg(mount.root.join("db")).arg(job))
    };
    let volume = trial.testbed.create_empty_volume(trial.target)?;
    let printed = trial.with_mounts(&volume, 1, |mounts| {
        run(&mounts[0], "make")?;
        run(&mounts[0], job)
    })?;
    let (count, rate) = printed.trim().split_once(' ').unwrap_or_default();
    let commits = if matches!(job, "normal" | "full") { count.parse()? } else { 0 };
    trial.column.add(what, "/s", rate.parse()?);
    let rows: u64 = trial.with_mounts(&volume, 1, |it| run(&it[0], "count"))?.trim().parse()?;
    ensure!(rows == commits, "{commits} commits have left {rows} rows");
    volume.discard()
}
