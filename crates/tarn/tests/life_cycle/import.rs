//! An import that is killed, or destroyed.

use std::process::Stdio;

use rustix::process::{Pid, kill_process};
use tarn_testbed::{Signal, Testbed, VOLUME, fingerprint, run_script, succeed, wait_until};

use crate::{MIB, TARN};

#[test]
fn a_killed_import_leaves_no_volume_and_the_next_one_clears_up_after_it() {
    // Slow enough that the kill lands between the first pack and the head.
    let testbed = Testbed::new(TARN, &["--latency-ms", "400"]);
    let script =
        "mkdir source empty; for n in $(seq 40); do head -c 1M /dev/urandom > source/$n; done";
    run_script(testbed.scratch(), script);
    let create = ["create", VOLUME, "--from", "source"];

    let mut import = testbed.tarn().args(create).stderr(Stdio::null()).spawn().unwrap();
    wait_until("a pack has been stored", || testbed.stored().bytes > 4 * MIB);
    import.kill().unwrap();
    assert!(!import.wait().unwrap().success());
    let refusal =
        testbed.tarn().args(["mount", VOLUME, "empty", "--log-file", "log"]).output().unwrap();
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("no volume there"), "{refusal:?}");

    succeed(testbed.tarn().args(create));
    testbed.collect_garbage();
    assert!(!testbed.fsck().contains("Leaked"));
    assert!(testbed.stored().bytes < 41 * MIB, "{:?}", testbed.stored());
    assert_eq!(fingerprint(testbed.mount().path()), fingerprint(&testbed.scratch().join("source")));
}

#[test]
fn an_import_that_is_destroyed_half_way_fails_and_leaves_no_volume() {
    let testbed = Testbed::new(TARN, &["--latency-ms", "400"]);
    run_script(testbed.scratch(), "mkdir source; head -c 40M /dev/urandom > source/file");
    let create = ["create", VOLUME, "--from", "source"];

    let mut import = testbed.tarn().args(create).stderr(Stdio::null()).spawn().unwrap();
    wait_until("a pack has been stored", || testbed.stored().bytes > 4 * MIB);
    kill_process(Pid::from_child(&import), Signal::STOP).unwrap();
    succeed(testbed.tarn().args(["destroy", VOLUME, "--yes"]));
    kill_process(Pid::from_child(&import), Signal::CONT).unwrap();
    assert!(!import.wait().unwrap().success(), "its packs have been deleted");

    succeed(testbed.tarn().args(create));
    testbed.fsck();
}
