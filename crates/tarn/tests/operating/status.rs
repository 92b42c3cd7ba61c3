//! `tarn status`

use std::fs::{self, File};
use std::process::Command;

use insta::assert_snapshot;
use serde_json::json;
use tarn_testbed::{Signal, Testbed, VOLUME, succeed, wait_until};

use crate::TARN;

#[test]
fn a_paused_volume_stays_paused() {
    let testbed = Testbed::new(TARN, &["--latency-ms", "0"]);
    fs::create_dir(testbed.scratch().join("tree")).unwrap();
    fs::write(testbed.scratch().join("tree/file"), "").unwrap();
    // S3 itself would want a longer name.
    succeed(testbed.tarn().args(["create", "s3://b/v", "--from", "tree"]));
    let stored = &testbed.status("s3://b/v")["at_last_checkpoint"]["stored_bytes"];
    let text = succeed(testbed.tarn().args(["status", "s3://b/v"]));
    assert_snapshot!(text.replace(&format!("Stored    {stored} B"), "Stored    [the index]"), @"
    Volume    s3://b/v
    Level     2
    Steward   none: the volume is paused
    Files     2 with directories, 0 B (0 B as stored), at the last checkpoint
    Stored    [the index] under its prefix
    History   0 B of that
    ");
    let status = testbed.status("s3://b/v");
    assert_eq!(json!([status["steward"], status["mounts"], status["epoch"]]), json!([null, [], 0]));
}

#[test]
fn a_sealed_writer_and_its_lapsed_mount_are_shown_with_reasons() {
    let testbed = Testbed::with_volume(TARN);
    let (steward, zombie) = (testbed.mount(), testbed.mount());
    fs::write(zombie.join("file"), "saved").unwrap();
    let before = testbed.status(VOLUME);
    assert_eq!(before["steward"]["address"], before["mounts"][0]["address"]);
    assert_ne!(before["mounts"][1]["leases"]["exclusive"].as_u64().unwrap(), 0);
    assert_eq!(before["suspended"], json!([]));

    let held = File::open(zombie.join("file")).unwrap();
    held.lock().unwrap();
    held.sync_all().unwrap();
    zombie.signal(Signal::STOP);
    File::open(steward.join("file")).unwrap().lock().unwrap();
    zombie.signal(Signal::CONT);
    wait_until("the lapse is reported", || {
        testbed.status(VOLUME)["mounts"][1]["lapse"].is_string()
    });

    let after = testbed.status(VOLUME);
    assert_eq!(after["suspended"][0]["writer"], before["mounts"][1]["writer"]);
    assert_eq!(after["suspended"][0]["reason"], "it did not give back a lease in time");
    assert_eq!(after["mounts"][1]["address"], before["mounts"][1]["address"]);
    assert_eq!(after["mounts"][1]["lapse"], testbed.vitals(&zombie)["lapse"]);
    let text = succeed(testbed.tarn().arg("status").arg(steward.path()));
    assert!(
        text.contains("LAPSED because it was stopped") && text.contains("\nSuspended "),
        "{text}"
    );
}

#[test]
fn a_dead_steward_is_not_taken_for_a_live_one() {
    let testbed = Testbed::with_volume(TARN);
    let mount = testbed.mount();
    assert_eq!(testbed.status(VOLUME)["steward_answered"], true);
    drop(mount);
    let status = testbed.status(VOLUME);
    assert_eq!(status["steward_answered"], false);
    assert_eq!(status["mounts"][0]["address"], status["steward"]["address"].as_str().unwrap());
    assert!(succeed(testbed.tarn().args(["status", VOLUME])).contains("NOT ANSWERING"));
}

#[test]
fn a_directory_needs_no_keys() {
    let testbed = Testbed::with_volume(TARN);
    let mount = testbed.mount();
    let text = succeed(Command::new(TARN).env_clear().arg("status").arg(mount.path()));
    assert!(
        text.starts_with(&format!("Volume    {VOLUME}\nHere      writer 1, the steward")),
        "{text}"
    );
}

#[test]
fn the_log_says_what_a_stalled_request_is_waiting_for() {
    let testbed = Testbed::with_volume(TARN);
    testbed.set_store(r#"{"conflict_rate": 1}"#);
    let log = testbed.scratch().join("log");
    let mut create = testbed.tarn();
    create.args(["create", "s3://bucket/other"]).env("RUST_LOG", "warn");
    let mut create = create.stderr(File::create(&log).unwrap()).spawn().unwrap();
    wait_until("the log gives the store's answer", || {
        let is_it = |line: &str| line.contains("still waiting") && line.contains("409");
        fs::read_to_string(&log).unwrap().lines().any(is_it)
    });
    testbed.set_store(r#"{"conflict_rate": 0}"#);
    assert!(create.wait().unwrap().success());
}
