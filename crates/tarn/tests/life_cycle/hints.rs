//! Fetching ahead of a resume: by the hint that a volume keeps, and without one.

use std::fs;

use tarn_testbed::{Testbed, VOLUME, succeed, wait_until};

use crate::TARN;

#[test]
fn reads_reach_the_hint_though_their_steward_leaves_first() {
    let testbed = Testbed::with_volume(TARN);
    let writer = testbed.mount();
    writer.run("for n in $(seq 40); do echo $n > $n; done");
    let steward = testbed.start_cold([writer]);
    let successor = testbed.mount();
    let hints = || {
        let store = testbed.scratch().join("store");
        tarn_testbed::run_script(&store, "find . -path '*hint*' -name '*.o' | wc -l")
    };
    assert_eq!(hints(), "0");
    steward.run("cat $(seq 40)");
    steward.unmount();
    successor.unmount();
    assert_eq!(hints(), "1");
}

#[test]
fn small_files_are_all_fetched_for_a_mount_that_keeps_missing_and_not_for_a_glance() {
    const FILES: u64 = 4000;
    const FILE_BYTES: usize = 10_000;
    let testbed = Testbed::new(TARN, &["--latency-ms", "40-40"]);
    let bytes = |number| {
        let mut bytes = vec![0; FILE_BYTES];
        fastrand::Rng::with_seed(number).fill(&mut bytes);
        bytes
    };
    let source = testbed.scratch().join("source");
    fs::create_dir(&source).unwrap();
    (0..FILES).for_each(|n| fs::write(source.join(format!("{n:04}")), bytes(n)).unwrap());
    succeed(testbed.tarn().args(["create", VOLUME, "--from", "source"]));

    let mount = testbed.mount();
    let read = |n| assert!(fs::read(mount.join(format!("{n:04}"))).unwrap() == bytes(n));
    let fetched = || testbed.vitals(&mount)["reads"]["bytes_from_store"].as_u64().unwrap();
    read(0);
    assert!(fetched() < 3 << 20);
    (0..FILES).step_by(400).for_each(read);
    wait_until("every file is fetched", || fetched() >= FILES * FILE_BYTES as u64);
    (0..FILES).step_by(7).for_each(read);
}
