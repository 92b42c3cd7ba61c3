//! SQLite, with writers on several mounts.

use std::collections::BTreeSet;
use std::iter;

use tarn_testbed::{Job, Mount, side_by_side};

use crate::testbed;

const COMMITS: usize = 40;
const SQLITE: &str = "sqlite3 -bail -cmd '.timeout 170000' bank.db";
const SCHEMA: &str = "
    CREATE TABLE ledger (name TEXT PRIMARY KEY, padding BLOB);
    CREATE TABLE total (entries INTEGER);
    INSERT INTO total VALUES (0);";

/// Prints the name of each entry once SQLite has confirmed its commit.
fn writer(mount: &Mount, index: usize) -> Job {
    mount.spawn(&format!(
        r#"for n in $(seq {COMMITS}); do
            {SQLITE} "BEGIN IMMEDIATE; INSERT INTO ledger VALUES ('{index}-$n', randomblob(20000));
                UPDATE total SET entries = entries + 1; COMMIT"
            echo {index}-$n
        done"#
    ))
}

/// Stops in mid-transaction, with a cache so small that it has already overwritten the database.
fn half_way_writer(mount: &Mount) -> Job {
    let mut job = mount.spawn(&format!(
        r#"{SQLITE} "PRAGMA cache_size = 1; BEGIN IMMEDIATE; UPDATE total SET entries = -1;
            UPDATE ledger SET padding = zeroblob(30000)" '.shell sync bank.db; echo stuck; sleep 600'"#
    ));
    assert_eq!(job.line().unwrap(), "stuck");
    assert!(mount.join("bank.db-journal").exists());
    job
}

fn no_commit_is_lost_when(victim: usize, kill: for<'a> fn(Mount<'a>, &Job) -> Option<Mount<'a>>) {
    let testbed = testbed();
    let mut mounts = Vec::from(testbed.mounts::<5>());
    mounts[0].run(&format!("{SQLITE} '{SCHEMA}'"));
    let mut writers: Vec<_> =
        iter::zip(&mounts, 0..).map(|(mount, index)| writer(mount, index)).collect();

    let mut doomed = writers.remove(victim);
    let mut confirmed: BTreeSet<_> = (0..5).map(|_| doomed.line().unwrap()).collect();
    doomed.kill();
    confirmed.extend(iter::from_fn(|| doomed.line()));
    let stuck = half_way_writer(&mounts[victim]);
    let survivor = kill(mounts.remove(victim), &stuck);
    drop(stuck);
    mounts.extend(survivor);
    for writer in &mut writers {
        let names: Vec<_> = iter::from_fn(|| writer.line()).collect();
        assert_eq!(names.len(), COMMITS, "a surviving writer failed");
        confirmed.extend(names);
    }
    drop(writers);

    let cold = testbed.start_cold(mounts);
    let query = |sql: &str| cold.run(&format!("{SQLITE} '{sql}'"));
    assert_eq!(query("PRAGMA integrity_check"), "ok");
    let stored: BTreeSet<_> = query("SELECT name FROM ledger").lines().map(String::from).collect();
    assert_eq!(confirmed.difference(&stored).next(), None, "a confirmed commit was lost");
    // The writer that was killed may have committed once more than it got to say.
    assert!(stored.len() <= confirmed.len() + 1);
    assert_eq!(query("SELECT entries FROM total"), stored.len().to_string());
    assert_eq!(query("SELECT DISTINCT length(padding) FROM ledger"), "20000");
}

#[test]
fn no_commit_is_lost_when_a_writer_is_killed() {
    no_commit_is_lost_when(2, |mount, writer| {
        writer.kill();
        Some(mount)
    });
}

#[test]
fn no_commit_is_lost_when_a_writers_mount_is_killed() {
    no_commit_is_lost_when(2, crash);
}

#[test]
fn no_commit_is_lost_when_the_stewards_mount_is_killed() {
    no_commit_is_lost_when(0, crash);
}

fn crash<'a>(mount: Mount<'a>, _: &Job) -> Option<Mount<'a>> {
    mount.crash();
    None
}

#[test]
fn a_write_ahead_log_works_on_one_mount_at_a_time() {
    let testbed = testbed();
    let mounts = testbed.mounts::<2>();
    mounts[0].run(&format!("{SQLITE} 'PRAGMA journal_mode = WAL; {SCHEMA}'"));
    for (turn, mount) in mounts.iter().enumerate() {
        // One connection stays open, so that the others share its memory and none tidies up alone.
        let mut keeper =
            mount.spawn(&format!("{SQLITE} 'SELECT * FROM total' '.shell echo open; sleep 600'"));
        keeper.line().unwrap();
        let writers: Vec<_> = (0..3).map(|index| writer(mount, 3 * turn + index)).collect();
        for mut writer in writers {
            assert_eq!(iter::from_fn(|| writer.line()).count(), COMMITS);
        }
    }
    let check = "PRAGMA integrity_check; SELECT count(*) FROM ledger; SELECT * FROM total";
    assert_eq!(testbed.start_cold(mounts).run(&format!("{SQLITE} '{check}'")), "ok\n240\n240");
}

/// Each connection makes several commits, none of them synced, and prints those that were confirmed.
#[test]
fn a_write_ahead_log_that_several_mounts_use_at_once_keeps_every_confirmed_commit() {
    let testbed = testbed();
    let mounts = testbed.mounts::<3>();
    mounts[0].run(&format!("{SQLITE} 'PRAGMA journal_mode = WAL; {SCHEMA}'"));
    let confirmed = side_by_side(&mounts, |index, mount| {
        mount.run(&format!(
            r#"for connection in $(seq 10); do
                for n in $(seq 10); do
                    echo "INSERT INTO ledger VALUES ('{index}-$connection-$n', randomblob(2000));"
                    echo ".print {index}-$connection-$n"
                done | {SQLITE} -cmd 'PRAGMA synchronous = OFF' || true
                sleep 0.05
            done"#
        ))
    });
    let confirmed: BTreeSet<_> = confirmed.iter().flat_map(|names| names.lines()).collect();
    assert!(confirmed.len() > 100, "the mounts did not take turns");
    let cold = testbed.start_cold(mounts);
    assert_eq!(cold.run(&format!("{SQLITE} 'PRAGMA integrity_check'")), "ok");
    let stored = cold.run(&format!("{SQLITE} 'SELECT name FROM ledger'"));
    assert_eq!(stored.lines().collect::<BTreeSet<_>>(), confirmed);
}
