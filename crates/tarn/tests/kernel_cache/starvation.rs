//! A caller that waits seconds for a processor plants no stale answer when it gets one.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{fs, hint, thread};

use rustix::process::setpriority_process;
use rustix::thread::{CpuSet, Pid, gettid, sched_getcpu, sched_setaffinity};
use tarn_testbed::{Signal, Testbed, in_container};

use crate::{TARN, amid, set_mode};

const CALLERS: usize = 8;

#[test]
fn a_caller_that_is_starved_between_its_answer_and_taking_it() {
    stop_being_nice();
    let testbed = Testbed::with_volume(TARN);
    let elsewhere = testbed.mount();
    let mounts = [testbed.mount(), testbed.mount_with(in_container)];
    let mut processor = CpuSet::new();
    processor.set(sched_getcpu());
    let pin = || sched_setaffinity(None, &processor).unwrap();
    for round in 0..4 {
        let here = &mounts[round % 2];
        let names: Vec<_> = (0..CALLERS).map(|caller| format!("{round}-{caller}")).collect();
        for name in &names {
            fs::create_dir(elsewhere.join(name)).unwrap();
            assert!(here.join(name).exists());
        }
        // Even if those were cached they now expire, so each caller asks, holding no lock.
        thread::sleep(Duration::from_millis(400));
        thread::scope(|scope| {
            amid(pin, || {
                amid(pin, || {
                    for path in names.iter().map(|name| here.join(name)) {
                        scope.spawn(move || {
                            pin();
                            run_into_debt();
                            path.exists()
                        });
                    }
                    // If the kernel could keep the root's attributes, this would spare them that.
                    let bustle = || _ = here.path().exists();
                    amid(bustle, || thread::sleep(Duration::from_millis(1_500)));
                    for name in &names {
                        let [from, to] =
                            [name, &format!("{name}-new")].map(|it| elsewhere.join(it));
                        fs::rename(from, to).unwrap();
                    }
                });
            });
        });
        names.iter().for_each(|name| assert!(!here.join(name).exists(), "{name} is stale"));
    }
}

/// The daemon cannot take such an answer back, and meanwhile the other mount gets its leases.
#[test]
fn nor_while_its_daemon_is_paused() {
    stop_being_nice();
    // The scheduler decides whether an attempt gets that far. Every attempt's answers are checked.
    assert!(
        (0..10).any(|_| pause_amid_starved_callers() > 0),
        "no caller was starved until after the change"
    );
}

/// Returns how many callers took an old answer after the change.
fn pause_amid_starved_callers() -> usize {
    let testbed = Testbed::with_volume(TARN);
    let [elsewhere, here] = testbed.mounts();
    let names: Vec<_> = (0..CALLERS).map(|caller| caller.to_string()).collect();
    names.iter().for_each(|name| fs::create_dir(elsewhere.join(name)).unwrap());
    let mut processor = CpuSet::new();
    processor.set(sched_getcpu());
    let pin = || sched_setaffinity(None, &processor).unwrap();
    // The first `statx` of a mount takes two requests.
    assert!(here.path().is_dir());
    let (is_changed, late_answers) = (AtomicBool::new(false), AtomicUsize::new(0));
    let call_twice = |directory: File| {
        pin();
        run_into_debt();
        let is_old = directory.metadata().unwrap().mode() & 0o777 != 0o700;
        if is_changed.load(SeqCst) {
            late_answers.fetch_add(is_old.into(), SeqCst);
            assert_eq!(directory.metadata().unwrap().mode() & 0o777, 0o700);
        }
    };
    thread::scope(|scope| {
        crowded(&pin, 4, &|| {
            for directory in names.iter().map(|name| File::open(here.join(name)).unwrap()) {
                scope.spawn(move || call_twice(directory));
                thread::sleep(Duration::from_millis(50));
            }
            thread::sleep(Duration::from_millis(200));
            here.signal(Signal::STOP);
            names.iter().for_each(|name| set_mode(&elsewhere, name, 0o700));
            is_changed.store(true, SeqCst);
        });
        thread::sleep(Duration::from_secs(1));
        here.signal(Signal::CONT);
    });
    late_answers.into_inner()
}

pub(crate) fn crowded(bustle: &(dyn Fn() + Sync), pairs: usize, check: &dyn Fn()) {
    if pairs == 0 { check() } else { amid(bustle, || crowded(bustle, pairs - 1, check)) }
}

/// A caller's debt lasts in proportion to its rivals' weight. Under `nice` they would weigh a ninth as
/// much, and it would be paid off before any change. This thread's children inherit its priority.
fn stop_being_nice() {
    setpriority_process(None, 0).unwrap();
}

/// Gives `thread` the lowest priority.
pub(crate) fn demote(thread: Pid) {
    let (thread, parameters) = (thread.as_raw_pid(), libc::sched_param { sched_priority: 0 });
    // SAFETY: `parameters` outlives the call.
    assert_eq!(unsafe { libc::sched_setscheduler(thread, libc::SCHED_IDLE, &parameters) }, 0);
}

/// Uses, at the lowest priority, what this thread is due over the next few seconds.
fn run_into_debt() {
    demote(gettid());
    let start = Instant::now();
    while start.elapsed() < Duration::from_millis(2) {
        hint::spin_loop();
    }
}
