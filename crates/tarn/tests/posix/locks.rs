//! `flock` and `fcntl` locks.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use rustix::fs::{FlockOperation, fcntl_lock, flock};
use rustix::io::Errno;
use tarn_testbed::{Job, Mount, side_by_side};

use crate::{content, open, testbed};

type Lock = fn(&File, FlockOperation) -> rustix::io::Result<()>;
const FAMILIES: [Lock; 2] = [|file, how| flock(file, how), |file, how| fcntl_lock(file, how)];

/// A process that holds both kinds of lock on `lock`.
fn holder(mount: &Mount) -> Job {
    let mut job = mount.spawn(
        r#"exec python3 -uc 'if True:
        import fcntl, signal
        file = open("lock", "a")
        fcntl.flock(file, fcntl.LOCK_EX)
        fcntl.lockf(file, fcntl.LOCK_EX)
        print("locked")
        signal.pause()'"#,
    );
    assert_eq!(job.line().unwrap(), "locked");
    job
}

#[track_caller]
fn assert_held_elsewhere(file: &File) {
    for lock in FAMILIES {
        assert_eq!(lock(file, FlockOperation::NonBlockingLockShared), Err(Errno::AGAIN));
    }
}

/// Blocks on both kinds of lock, and gets neither until `free` has begun.
fn assert_freed_by(file: &File, free: impl FnOnce()) {
    assert_held_elsewhere(file);
    let is_freeing = &AtomicBool::new(false);
    thread::scope(|scope| {
        for lock in FAMILIES {
            scope.spawn(move || {
                lock(file, FlockOperation::LockExclusive).unwrap();
                assert!(is_freeing.load(Ordering::SeqCst), "two holders at once");
            });
        }
        thread::sleep(Duration::from_millis(300));
        is_freeing.store(true, Ordering::SeqCst);
        free();
    });
}

#[test]
fn whoever_takes_a_lock_sees_what_the_last_holder_wrote() {
    let testbed = testbed();
    let mounts = testbed.mounts::<4>();
    for lock in FAMILIES {
        fs::write(mounts[0].join("counter"), 0u64.to_le_bytes()).unwrap();
        side_by_side(&mounts, |_, mount| {
            // It stays open and is never synced, so only the lock can carry the count across.
            let file = open(mount.join("counter"));
            for _ in 0..50 {
                lock(&file, FlockOperation::LockExclusive).unwrap();
                let count = u64::from_le_bytes(content(&file).try_into().unwrap());
                file.write_all_at(&(count + 1).to_le_bytes(), 0).unwrap();
                lock(&file, FlockOperation::Unlock).unwrap();
            }
        });
        assert_eq!(fs::read(mounts[1].join("counter")).unwrap(), 200u64.to_le_bytes());
    }
    let cold = testbed.start_cold(mounts);
    assert_eq!(fs::read(cold.join("counter")).unwrap(), 200u64.to_le_bytes());
}

#[test]
fn a_waiter_that_dies_in_the_queue_keeps_nobody_out() {
    let testbed = testbed();
    let [first, second, third] = testbed.mounts();
    let holder = holder(&first);
    let waiter = second.spawn("exec flock lock true");
    thread::sleep(Duration::from_millis(1_500));
    drop(waiter);
    assert_freed_by(&open(third.join("lock")), || drop(holder));
}

#[test]
fn shared_locks_admit_each_other_and_no_writer() {
    let testbed = testbed();
    let mounts = testbed.mounts::<3>();
    let [first, second, writer] = mounts.each_ref().map(|mount| open(mount.join("lock")));
    for lock in FAMILIES {
        let try_writing = || lock(&writer, FlockOperation::NonBlockingLockExclusive);
        lock(&first, FlockOperation::NonBlockingLockShared).unwrap();
        lock(&second, FlockOperation::NonBlockingLockShared).unwrap();
        lock(&first, FlockOperation::Unlock).unwrap();
        assert_eq!(try_writing(), Err(Errno::AGAIN));
        lock(&second, FlockOperation::Unlock).unwrap();
        assert_eq!(try_writing(), Ok(()));
    }
}

#[test]
fn byte_ranges_split_and_conflict_only_where_they_overlap() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let mut holder = here.spawn(
        r#"exec python3 -uc 'if True:
        import fcntl, signal
        file = open("lock", "a")
        fcntl.lockf(file, fcntl.LOCK_EX, 30, 10)
        fcntl.lockf(file, fcntl.LOCK_UN, 10, 20)
        print("locked")
        signal.pause()'"#,
    );
    holder.line().unwrap();
    let found = there.run(
        r#"python3 -c 'if True:
        import fcntl, struct
        file = open("lock", "a")
        for start in range(0, 50, 10):
            query = struct.pack("hhqqi", fcntl.F_WRLCK, 0, start, 10, 0)
            kind, _, first, length, _ = struct.unpack("hhqqi", fcntl.fcntl(file, fcntl.F_GETLK, query))
            try:
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 10, start)
                print("free" if kind == fcntl.F_UNLCK else "wrong", end=" ")
            except BlockingIOError:
                print(f"{first}+{length}", end=" ")'"#,
    );
    assert_eq!(found, "free 10+10 free 30+10 free");
}

#[test]
fn a_signal_ends_a_wait_and_leaves_no_lock() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let holder = holder(&here);
    let mut waiter = there.spawn(
        r#"exec python3 -uc 'if True:
        import fcntl, signal
        file = open("lock", "a")
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        for lock in fcntl.flock, fcntl.lockf:
            try:
                signal.setitimer(signal.ITIMER_REAL, 0.3)
                lock(file, fcntl.LOCK_EX)
            except KeyboardInterrupt:
                print("interrupted")
        signal.pause()'"#,
    );
    assert_eq!([waiter.line().unwrap(), waiter.line().unwrap()], ["interrupted"; 2]);
    assert_eq!(there.run("timeout -s KILL 0.3 flock lock true || echo $?"), "137");
    assert_freed_by(&open(there.join("lock")), || drop(holder));
}

#[test]
fn locks_are_freed_when_their_process_dies() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let holder = holder(&here);
    assert_freed_by(&open(there.join("lock")), || drop(holder));
}

#[test]
fn locks_are_freed_when_their_mount_dies() {
    let testbed = testbed();
    let [steward, member, survivor] = testbed.mounts();
    for doomed in [member, steward] {
        let _holder = holder(&doomed);
        assert_freed_by(&open(survivor.join("lock")), || doomed.crash());
    }
    testbed.start_cold([survivor]);
}

#[test]
fn locks_are_kept_through_a_change_of_steward() {
    for depose in [|steward: Mount| steward.unmount(), |steward: Mount| steward.crash()] {
        let testbed = testbed();
        let [steward, here, there] = testbed.mounts();
        let holder = holder(&here);
        depose(steward);
        // A change that needs a steward, so there is a new one by now.
        there.run("touch after; sync after");
        assert_held_elsewhere(&open(testbed.mount().join("lock")));
        assert_freed_by(&open(there.join("lock")), || drop(holder));
    }
}

#[test]
fn an_open_file_description_keeps_its_lock_until_its_last_close() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let mut holder = here.spawn(
        r#"exec python3 -uc 'if True:
        import fcntl, signal, struct
        file = open("lock", "a")
        fcntl.flock(file, fcntl.LOCK_EX)
        fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack("hhqqi", fcntl.F_WRLCK, 0, 0, 0, 0))
        open("lock", "a").close()
        print("locked")
        signal.pause()'"#,
    );
    holder.line().unwrap();
    assert_freed_by(&open(there.join("lock")), || drop(holder));
}

#[test]
fn a_lock_on_a_directory_holds_on_its_own_mount_only() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let directory = File::open(here.path()).unwrap();
    flock(&directory, FlockOperation::LockExclusive).unwrap();
    assert_eq!(here.run("flock --nonblock . true || echo held"), "held");
    assert_eq!(there.run("flock --nonblock . echo free"), "free");
}

/// The kernel reuses a closed file's name as a lock owner before it has told us of the close.
#[test]
fn a_lock_outlasts_the_late_release_of_the_file_before_it() {
    const ROUNDS: usize = 300;
    let testbed = testbed();
    let mounts = testbed.mounts::<3>();
    mounts[0].run("echo 0 > counter");
    side_by_side(&mounts, |_, mount| {
        for _ in 0..ROUNDS {
            let file = open(mount.join("counter"));
            flock(&file, FlockOperation::LockExclusive).unwrap();
            let count: usize = std::io::read_to_string(&file).unwrap().trim().parse().unwrap();
            thread::sleep(Duration::from_millis(2));
            file.write_all_at(format!("{}\n", count + 1).as_bytes(), 0).unwrap();
            file.sync_all().unwrap();
        }
    });
    assert_eq!(mounts[0].run("cat counter").trim(), (ROUNDS * mounts.len()).to_string());
}
