//! The threads that answer on their callers' processors, in the scheduler's idle class.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{fs, hint, thread};

use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use tarn_testbed::{Mount, Testbed, wait_until};

use crate::TARN;

/// The name of each of the daemon's threads, and whether it is in the idle class.
fn threads(mount: &Mount) -> Vec<(String, bool)> {
    let describe = |task: fs::DirEntry| {
        let stat = fs::read_to_string(task.path().join("stat")).ok()?;
        let (name, fields) = stat.split_once('(')?.1.rsplit_once(')')?;
        let class: i32 = fields.split_whitespace().nth(38)?.parse().ok()?;
        Some((name.to_owned(), class == libc::SCHED_IDLE))
    };
    fs::read_dir(format!("/proc/{}/task", mount.pid()))
        .unwrap()
        .flatten()
        .filter_map(describe)
        .collect()
}

fn call_until_followed(mount: &Mount) {
    wait_until("a follower is in the idle class", || {
        (0..200).for_each(|_| assert!(mount.path().is_dir()));
        threads(mount).contains(&("follower".into(), true))
    });
}

#[test]
fn a_busy_caller_is_followed_and_a_mount_at_rest_keeps_one_reader() {
    let testbed = Testbed::with_volume(TARN);
    let mount = testbed.mount();
    call_until_followed(&mount);
    wait_until("the spare threads have ended", || {
        let serving =
            |(name, _): &(String, bool)| ["reader", "follower", "escort"].contains(&&**name);
        threads(&mount).into_iter().filter(serving).eq([("reader".into(), false)])
    });
    call_until_followed(&mount);
}

/// Left alone, a follower among these threads would run for a moment every few seconds, perhaps with the
/// mount's lock. The other mount, which needs a lease for every call, would have it sealed.
#[test]
fn a_follower_that_is_starved_holds_nobody_up() {
    let testbed = Testbed::with_volume(TARN);
    let [elsewhere, here] = testbed.mounts();
    let mut processor = CpuSet::new();
    processor.set(sched_getcpu());
    let pin = || sched_setaffinity(None, &processor).unwrap();
    for round in 0..10 {
        let (is_crowded, is_over) = (AtomicBool::new(false), AtomicBool::new(false));
        thread::scope(|scope| {
            scope.spawn(|| {
                pin();
                call_until_followed(&here);
                is_crowded.store(true, SeqCst);
                while !is_over.load(SeqCst) {
                    let _ = here.join("shared").exists();
                }
            });
            wait_until("the caller is followed", || is_crowded.load(SeqCst));
            for _ in 0..16 {
                scope.spawn(|| {
                    pin();
                    while !is_over.load(SeqCst) {
                        hint::spin_loop();
                    }
                });
            }
            let share = || {
                for step in 0..20 {
                    let text = format!("{round} {step}");
                    fs::write(elsewhere.join("shared"), &text).unwrap();
                    assert_eq!(fs::read_to_string(here.join("shared")).unwrap(), text);
                }
            };
            let outcome = scope.spawn(share).join();
            is_over.store(true, SeqCst);
            outcome.unwrap();
        });
    }
    assert!(!here.log().contains("suspended"), "{}", here.log());
}
