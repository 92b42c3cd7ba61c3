//! Queries and commits of a SQLite database in WAL mode. A cold mount counts the rows afterwards.

use std::process::Command;

use anyhow::{Result, ensure};

use super::Trial;
use crate::testbed::Mount;
use crate::{parallel, process};

/// Its arguments are the database, the job, and how many programs start together. It prints its count of calls and their rate.
const PROGRAM: &str = r#"
import sqlite3, sys, time
path, job, programs = sys.argv[1:]
def connect():
    return sqlite3.connect(path, isolation_level=None, timeout=60)
def read(database):
    assert database.execute("select x from t where rowid = 1").fetchall() == [(1,)]
database = connect()
if job == "make":
    database.executescript("pragma journal_mode = wal; create table t as select 1 x; create table present (x)")
    sys.exit()
if job == "count":
    sys.exit(print(database.execute("select count(*) - 1 from t").fetchone()[0]))
database.execute("insert into present values (1)")
while database.execute("select count(*) from present").fetchone()[0] < int(programs):
    time.sleep(0.01)
if job == "open":
    database.close()
elif job in ("normal", "full"):
    database.execute(f"pragma synchronous = {job}")
began, count = time.monotonic(), 0
while time.monotonic() < began + 3:
    if job == "idle":
        time.sleep(1)
    elif job == "read":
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
    scene(trial, "queries", &["read"])?;
    scene(trial, "opens, each with a query and a close", &["open"])?;
    scene(trial, "unsynced commits", &["normal"])?;
    scene(trial, "synced commits", &["full"])
}

pub(super) fn shared(trial: &Trial) -> Result<()> {
    scene(trial, "unsynced commits, beside an idle connection", &["normal", "idle"])?;
    scene(trial, "queries of three readers", &["read"; 3])?;
    scene(trial, "queries, beside a writer", &["read", "full"])?;
    scene(trial, "synced commits, beside a reader", &["full", "read"])?;
    scene(trial, "synced commits of three writers", &["full"; 3])
}

/// Runs each of `jobs` on a mount of its own, and reports the rate of those that are like the first.
fn scene(trial: &Trial, what: &str, jobs: &[&str]) -> Result<()> {
    let run = |mount: &Mount, job: &str| {
        let mut python = Command::new("python3");
        python.args(["-c", PROGRAM]).arg(mount.root.join("db")).arg(job);
        process::output(python.arg(jobs.len().to_string()))
    };
    let volume = trial.testbed.create_empty_volume(trial.target)?;
    let printed = trial.with_mounts(&volume, jobs.len(), |mounts| {
        run(&mounts[0], "make")?;
        parallel::all(0..jobs.len(), |&number| run(&mounts[number], jobs[number]))
    })?;
    let (mut rate, mut commits) = (0.0, 0);
    for (job, printed) in jobs.iter().zip(printed) {
        let (count, its_rate) = printed.trim().split_once(' ').unwrap_or_default();
        rate += if *job == jobs[0] { its_rate.parse()? } else { 0.0 };
        commits += if matches!(*job, "normal" | "full") { count.parse()? } else { 0 };
    }
    trial.column.add(what, "/s", rate);
    let rows: u64 = trial.with_mounts(&volume, 1, |it| run(&it[0], "count"))?.trim().parse()?;
    ensure!(rows == commits, "{commits} commits have left {rows} rows");
    volume.discard()
}
