//! A caller that waits seconds for a processor plants no stale answer when it gets one.

use std::time::{Duration, Instant};
use std::{fs, hint, thread};

use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use tarn_testbed::{Testbed, in_container};

use crate::{TARN, amid};

const CALLERS: usize = 8;

#[test]
fn a_caller_that_is_starved_between_its_answer_and_taking_it() {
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
        // Once those have expired, each caller asks again, and holds no lock while it waits.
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
                    // This keeps the root's attributes cached, which the callers need first.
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

/// Uses, at the lowest priority, what this thread is due over the next few seconds.
fn run_into_debt() {
    let parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: `parameters` outlives the call.
    assert_eq!(unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &parameters) }, 0);
    let start = Instant::now();
    while start.elapsed() < Duration::from_millis(2) {
        hint::spin_loop();
    }
}
