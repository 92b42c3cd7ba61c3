//! A stall costs time and not the mount: the table in docs/semantics.md, on real mounts. The history
//! checker's `stalls` scenario does the same for cuts in the network.
//!
//! The programs here are processes of their own, since a child of this process would close its copies
//! of this process's descriptors, and so commit what they had written or wait for a stopped daemon.

use std::fs::{self, File};
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use tarn_testbed::{Job, Mount, Signal, Testbed, side_by_side, wait_until};

const TARN: &str = env!("CARGO_BIN_EXE_tarn");
const SEALING: &str = "suspending a mount";
/// Longer than the lease.
const LONG: Duration = Duration::from_secs(40);

/// A Python program that has run its first half, and waits to be told to run its second.
struct Program {
    job: Job,
    signal: PathBuf,
}

impl Program {
    fn start(testbed: &Testbed, mount: &Mount<'_>, before: &str, after: &str) -> Self {
        let signal = testbed.scratch().join(format!("carry-on-{}", mount.pid()));
        let mut job = mount.spawn(&format!(
            "python3 -u - <<'END'
import errno, fcntl, os, time
{before}
print('ready')
while not os.path.exists({signal:?}): time.sleep(0.02)
try:
    {after}
    print('done')
except OSError as error:
    print(errno.errorcode[error.errno])
END"
        ));
        assert_eq!(job.line().unwrap().trim(), "ready");
        Self { job, signal }
    }

    /// Returns `done`, or the name of the error.
    fn finish(mut self) -> String {
        fs::write(&self.signal, "").unwrap();
        self.job.line().unwrap().trim().to_owned()
    }
}

/// Stops `victim` until `other` has had it sealed, and has done whatever else `meanwhile` does.
fn suspend(victim: &Mount<'_>, other: &Mount<'_>, meanwhile: impl FnOnce()) {
    victim.signal(Signal::STOP);
    fs::write(other.join("contested"), "newer").unwrap();
    assert!(other.log().contains(SEALING));
    meanwhile();
    victim.signal(Signal::CONT);
}

/// Leaves a log open and locked, with a write staged.
const OPEN_LOG: &str = "
open('contested', 'w').close()
log = os.open('log', os.O_WRONLY | os.O_CREAT | os.O_APPEND)
fcntl.flock(log, fcntl.LOCK_EX)
os.fsync(log)
os.write(log, b'before ')";
const CLOSE_LOG: &str = "os.write(log, b'after'); os.fsync(log); os.close(log)";

#[test]
fn a_mount_comes_back_with_its_open_files_its_locks_and_its_unsaved_changes() {
    for victim_is_steward in [false, true] {
        let testbed = Testbed::without_history(TARN);
        let mut mounts = testbed.mounts::<2>();
        if victim_is_steward {
            mounts.reverse();
        }
        let [other, victim] = mounts;
        // The large file has been sent ahead in packs, which nothing refers to yet.
        let before = format!(
            "{OPEN_LOG}
large = os.open('large', os.O_WRONLY | os.O_CREAT)
os.write(large, bytes(range(256)) * 80_000)
os.mkdir('directory'); os.symlink('target', 'directory/draft')
os.rename('directory/draft', 'link')"
        );
        let after = format!("{CLOSE_LOG}; os.close(large)");
        let program = Program::start(&testbed, &victim, &before, &after);
        suspend(&victim, &other, || {
            other.run("touch beside; rm beside");
            testbed.collect_garbage();
        });
        assert_eq!(victim.run("readlink link").trim(), "target");
        assert!(File::open(other.join("log")).unwrap().try_lock().is_err(), "the lock was lost");
        assert_eq!(program.finish(), "done");
        assert!(victim.log().contains("resuming"));

        let cold = testbed.start_cold([victim, other]);
        assert_eq!(cold.run("cat log; readlink link; ls directory").trim(), "before aftertarget");
        let expected: Vec<u8> = (0..=255).cycle().take(256 * 80_000).collect();
        assert!(fs::read(cold.join("large")).unwrap() == expected);
    }
}

#[test]
fn a_mount_whose_lock_was_given_away_gets_errors() {
    let testbed = Testbed::with_volume(TARN);
    let [other, victim] = testbed.mounts();
    let program = Program::start(&testbed, &victim, OPEN_LOG, CLOSE_LOG);
    suspend(&victim, &other, || _ = other.run("flock log sh -c 'printf theirs >>log'"));
    assert_eq!(program.finish(), "EIO");
    assert_eq!(other.run("cat log"), "theirs");
}

/// Two mounts must not each be told that they alone made the lock file.
#[test]
fn an_unsaved_change_of_a_stalled_mount_stands_in_the_way_of_a_newer_one() {
    let testbed = Testbed::with_volume(TARN);
    let [other, victim] = testbed.mounts();
    let before = "open('contested', 'w').close(); os.mkdir('lock')";
    let after = "os.fsync(os.open('.', os.O_RDONLY))";
    let program = Program::start(&testbed, &victim, before, after);
    suspend(&victim, &other, || {
        let refusal = fs::create_dir(other.join("lock")).unwrap_err();
        assert_eq!(refusal.kind(), std::io::ErrorKind::AlreadyExists);
    });
    assert_eq!(program.finish(), "done");
    assert!(victim.join("lock").exists());
}

#[test]
fn every_mount_carries_on_after_an_outage_that_is_longer_than_the_lease() {
    let testbed = Testbed::with_volume(TARN);
    let mounts = testbed.mounts::<3>();
    let start = |mount: &Mount<'_>| {
        let before = format!("os.mkdir('{0}'); os.chdir('{0}'){OPEN_LOG}", mount.pid());
        Program::start(&testbed, mount, &before, CLOSE_LOG)
    };
    let programs = mounts.each_ref().map(start);
    testbed.set_store(r#"{"down": true}"#);
    sleep(LONG);
    testbed.set_store(r#"{"down": false}"#);
    assert_eq!(programs.map(Program::finish), ["done"; 3]);
    assert_eq!(testbed.start_cold(mounts).run("cat */log"), "before after".repeat(3));
}

#[test]
fn a_long_freeze_lapses_a_mount_only_if_it_was_writing() {
    side_by_side(&[(1, false), (2, false), (1, true), (2, true)], |_, &(count, is_writing)| {
        let testbed = Testbed::with_volume(TARN);
        let mounts: Vec<_> = (0..count).map(|_| testbed.mount()).collect();
        let victim = &mounts[count - 1];
        victim.run(if is_writing { "echo old >file" } else { "ls" });
        victim.signal(Signal::STOP);
        sleep(LONG);
        victim.signal(Signal::CONT);
        let script = "(echo new >file && sync file .) 2>/dev/null && echo done || echo failed";
        let expected = if is_writing { "failed" } else { "done" };
        assert_eq!(victim.run(script).trim(), expected);
        wait_until("it is served again", || testbed.vitals(victim)["is_served"] == true);
        assert_eq!(victim.run(script).trim(), expected);
    });
}
