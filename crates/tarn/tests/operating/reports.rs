//! What a control plane reads: JSON and exit statuses.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};
use tarn_testbed::{Placement, Testbed, VOLUME, succeed};

use crate::TARN;

/// Runs `tarn` with these words and `--json`, and parses each line.
#[track_caller]
pub(crate) fn report(testbed: &Testbed, words: &str) -> Vec<Value> {
    let output = succeed(testbed.tarn().args(words.split(' ')).arg("--json"));
    output.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[track_caller]
pub(crate) fn assert_fails(command: &mut Command, status: i32, words: &str) {
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(status) && said.contains(words),
        "{command:?}: {output:?}"
    );
}

#[track_caller]
pub(crate) fn assert_is_recent(time: &Value) {
    let time: jiff::Timestamp = time.as_str().unwrap().parse().unwrap();
    assert_eq!(jiff::Timestamp::now().duration_since(time).as_hours(), 0);
}

/// No other test has this address.
pub(crate) fn own_host() -> String {
    format!("127.78.{}.{}", fastrand::u8(..), fastrand::u8(1..255))
}

#[test]
fn every_command_reports_in_json() {
    let testbed = Testbed::new(TARN, &["--latency-ms", "0"]);
    fs::create_dir(testbed.scratch().join("from")).unwrap();
    fs::write(testbed.scratch().join("from/file"), "12345").unwrap();
    let one = |words: &str| {
        let [object] = report(&testbed, &words.replace("URL", VOLUME)).try_into().unwrap();
        object
    };
    for (words, field, expected) in [
        ("create URL --from from", "bytes", json!(5)),
        ("quota URL --listen 127.0.0.1:0", "bytes_limit", json!(null)),
        ("quota URL 1MB --listen 127.0.0.1:0", "bytes_limit", json!(1_000_000)),
        ("snapshot URL v1", "url", json!("s3://bucket/volume@v1")),
        ("fork URL@v1 s3://bucket/fork", "url", json!("s3://bucket/fork")),
        ("fsck URL", "sound", json!(true)),
        ("export URL to", "left_out", json!([])),
        ("gc URL --listen 127.0.0.1:0", "url", json!(VOLUME)),
        ("move-log URL --remove", "fast_log", json!(null)),
    ] {
        assert_eq!(one(words).get(field), Some(&expected), "{words}");
    }
    assert_is_recent(&one("snapshot URL --list")["taken_at"]);
    assert_is_recent(&one("status URL")["head_written_at"]);
    let mount = testbed.mount();
    let on_mount = |words| one(&format!("{words} {}", mount.path().display()));
    assert_is_recent(&on_mount("top --count 1")["time"]);
    assert_eq!(on_mount("rejoin")["had_lapsed"], false);
    assert_eq!(on_mount("umount")["daemon_had_died"], false);
    assert_eq!(one("snapshot URL v1 --delete")["dependants"], 1);
    assert_eq!(one("destroy s3://bucket/fork --yes")["dependants"], 0);
}

#[test]
fn a_destroyed_volume_with_forks_is_absent_and_yet_takes_its_name() {
    let testbed = Testbed::with_volume(TARN);
    report(&testbed, "fork s3://bucket/volume s3://bucket/fork");
    report(&testbed, "snapshot s3://bucket/volume v1");
    assert_fails(testbed.tarn().args(["snapshot", VOLUME, "v1"]), 4, "already");
    assert_fails(testbed.tarn().args(["snapshot", VOLUME, "v2", "--delete"]), 3, "no snapshot");
    assert_fails(testbed.tarn().args(["destroy", VOLUME, "--yes"]), 6, "it has snapshots");
    report(&testbed, "snapshot s3://bucket/volume v1 --delete");
    report(&testbed, "destroy s3://bucket/volume --yes");
    assert_fails(testbed.tarn().args(["status", VOLUME]), 3, "keeps its name");
    assert_fails(testbed.tarn().args(["create", VOLUME]), 4, "keeps its name");
}

#[test]
fn each_mount_takes_a_port_of_the_range_until_none_is_left() {
    let (testbed, host) = (Testbed::with_volume(TARN), own_host());
    let listen = format!("{host}:7400-7401");
    let _mounts = [(); 2]
        .map(|()| testbed.mount_placed(Placement { listen: &listen, ..Placement::default() }));
    let status = testbed.status(VOLUME);
    let mut addresses = [0, 1].map(|at| status["mounts"][at]["address"].as_str().unwrap());
    addresses.sort_unstable();
    assert_eq!(addresses, [7400, 7401].map(|port| format!("{host}:{port}")));

    let fails = |flags: &[&str], status, words| {
        assert_fails(testbed.tarn().args(["gc", VOLUME, "--listen"]).args(flags), status, words);
    };
    fails(&[&listen], 6, "are in use");
    fails(&[&listen, "--advertise", &format!("{host}:7400")], 1, "names one port");
    for ports in ["7401-7400", "0-9", "7400-", "7400-70000", "1-2-3"] {
        fails(&[&format!("{host}:{ports}")], 2, "invalid value");
    }
}
