//! Files that are appended to, and neither closed nor synced.

use std::fs::{self, File};
use std::io::{IoSlice, Write};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use rustix::mount::{UnmountFlags, unmount};
use tarn_testbed::{Mount, VOLUME, succeed, unprivileged, wait_until, without_tracing};

use crate::testbed;

fn open_log(mount: &Mount) -> File {
    File::options().create(true).append(true).open(mount.join("log")).unwrap()
}

#[test]
fn tail_on_another_mount_follows_an_open_log() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let mut log = open_log(&here);
    let mut tail = there.spawn("timeout 60 tail -f -s 0.1 log");
    for line in ["one", "two", "three"] {
        writeln!(log, "{line}").unwrap();
        assert_eq!(tail.line().as_deref(), Some(line));
    }
}

#[test]
fn an_open_log_reaches_the_store_and_survives_a_crash() {
    let testbed = testbed();
    let here = testbed.mount();
    // Not this process: each child that it starts would close a copy of the descriptor.
    let _writer = here.spawn(
        r#"python3 -c 'import time; log = open("log", "ab", 0); log.write(b"last words"); time.sleep(999)'"#,
    );
    // An export reads the store alone, so it makes no mount commit anything.
    wait_until("the line is stored", || {
        let copy = testbed.scratch().join("copy");
        let _ = fs::remove_dir_all(&copy);
        succeed(testbed.tarn().args(["export", VOLUME]).arg(&copy));
        fs::read(copy.join("log")).is_ok_and(|bytes| !bytes.is_empty())
    });
    here.crash();
    assert_eq!(testbed.mount().run("cat log"), "last words");
}

/// Each call is several requests long, and the writer is nearly always inside one.
#[test]
fn a_log_is_committed_between_calls() {
    for is_untraced in [false, true] {
        let testbed = testbed();
        let here = if is_untraced { testbed.mount_with(without_tracing) } else { testbed.mount() };
        let there = testbed.mount();
        let (log, is_done) = (open_log(&here), AtomicBool::new(false));
        let mut sizes = vec![0];
        thread::scope(|scope| {
            scope.spawn(|| append_in_pieces(&log, &is_done));
            let follower = scope.spawn(|| {
                wait_until("the log has been committed six times", || {
                    sizes.push(fs::metadata(there.join("log")).unwrap().len());
                    sizes.dedup();
                    sizes.len() > 6
                })
            });
            let followed = follower.join();
            is_done.store(true, SeqCst);
            followed.unwrap();
        });
        assert!(sizes.iter().all(|size| size % CALL_BYTES as u64 == 0), "{sizes:?}");
    }
}

/// Such a daemon cannot tell where a call ends. A close would cut the call short, but a log can wait.
#[test]
fn a_daemon_with_no_way_into_its_mount_does_not_interrupt_a_log() {
    let testbed = testbed();
    let here = testbed.mount_with(|it| without_tracing(unprivileged(it)));
    let (log, is_done) = (open_log(&here), AtomicBool::new(false));
    unmount(here.path(), UnmountFlags::DETACH).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| append_in_pieces(&log, &is_done));
        thread::sleep(Duration::from_secs(3));
        is_done.store(true, SeqCst);
    });
}

const CALL_BYTES: usize = 1000;

/// A request holds at most 256 buffers, so each of these calls is four requests.
fn append_in_pieces(mut log: &File, is_done: &AtomicBool) {
    let bytes = [IoSlice::new(b"x"); CALL_BYTES];
    while !is_done.load(SeqCst) {
        assert_eq!(log.write_vectored(&bytes).unwrap(), CALL_BYTES);
    }
}
