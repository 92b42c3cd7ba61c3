use tarn_format::Quota;
use tarn_simulator::{Plan, run};

const SEEDS: u64 = 600;
const THREADS: u64 = 4;

#[test]
fn random_plans_keep_every_promise() {
    check_seeds(SEEDS, Plan::from_seed, "");
}

#[test]
fn random_plans_keep_every_promise_with_a_fast_log() {
    check_seeds(SEEDS / 2, Plan::with_fast_log_from_seed, " --fast-log");
}

#[test]
fn random_plans_keep_every_promise_while_mounts_sleep() {
    check_seeds(SEEDS / 2, |seed| Plan::from_seed(seed).with_sleep_from_seed(seed), " --sleepy");
}

#[test]
fn random_plans_keep_every_promise_while_unsaved_files_are_published() {
    check_seeds(SEEDS / 2, |seed| Plan::from_seed(seed).with_drafts_from_seed(seed), " --drafts");
}

/// In this seed a rename waits for a writer that has vanished, while the file is removed and reclaimed.
#[test]
fn a_rename_outlasts_the_file_that_it_has_waited_for() {
    const SEED: u64 = 30512;
    let violations = run(&Plan::from_seed(SEED).with_drafts_from_seed(SEED), SEED).violations;
    assert!(violations.is_empty(), "{violations:#?}");
}

/// Every run ends with a compaction, which compares the count with the files.
#[test]
fn no_fault_makes_the_count_of_a_quota_drift() {
    let quota = Some(Quota { bytes: Some(1 << 30), inodes: None });
    for seed in 0..SEEDS / 6 {
        let outcome = run(&Plan { quota, ..Plan::from_seed(seed) }, seed);
        assert!(outcome.violations.is_empty(), "seed {seed}: {:#?}", outcome.violations);
        assert_eq!(outcome.mentions("correcting the quota's count"), 0, "seed {seed}");
    }
}

fn check_seeds(seeds: u64, plan_of: fn(u64) -> Plan, flags: &str) {
    let check = |seed| {
        let violations = run(&plan_of(seed), seed).violations;
        assert!(violations.is_empty(), "see `tarn-simulator show {seed}{flags}`: {violations:#?}");
    };
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            scope.spawn(move || (first..seeds).step_by(THREADS as usize).for_each(check));
        }
    });
}

#[test]
fn a_seed_replays_exactly() {
    let transcript = |plan, seed| run(&Plan::from_seed(plan), seed).transcript();
    for seed in 0..30 {
        let first = transcript(seed, seed);
        // Another thread has other hash keys, other addresses and no runs behind it.
        let second = std::thread::spawn(move || transcript(seed, seed)).join().unwrap();
        assert!(first == second, "seed {seed} ran differently the second time");
        assert!(first != transcript(seed, seed + 1), "seed {seed} makes no difference");
    }
}
