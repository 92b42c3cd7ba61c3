//! A volume whose lanes are in a second store, and what happens when that store is gone.

use std::fs::{self, File};
use std::time::{Duration, SystemTime};

use tarn_testbed::{FAST_LOG, Placement, Testbed, VOLUME, run_script, succeed};

use crate::TARN;

const MOUNT: [&str; 6] =
    ["mount", VOLUME, ".", "--cache-size=0", "--foreground", "--listen=127.0.0.1:0"];

/// What a command that must fail says.
#[track_caller]
fn refusal(testbed: &Testbed, arguments: &[&str]) -> String {
    let directory = testbed.scratch().join("empty");
    fs::create_dir_all(&directory).unwrap();
    let output = testbed.tarn().current_dir(&directory).args(arguments).output().unwrap();
    assert!(!output.status.success(), "{arguments:?} succeeded");
    String::from_utf8(output.stderr).unwrap()
}

fn segments_in(store: &Testbed) -> usize {
    store
        .files_of_objects()
        .iter()
        .filter(|file| file.to_string_lossy().contains("/log.d/"))
        .count()
}

/// Makes it look as if every mount had been dead for an hour.
fn age_head(testbed: &Testbed) {
    let head = File::open(testbed.scratch().join("store/bucket.d/volume.d/head.o")).unwrap();
    head.set_modified(SystemTime::now() - Duration::from_secs(3600)).unwrap();
}

#[test]
fn commits_go_to_the_log_alone_and_outlive_every_mount() {
    let testbed = Testbed::with_fast_log(TARN);
    let [here, there] = testbed.mounts();
    here.run("echo one > one");
    there.run("cat one one > two");
    [here, there].into_iter().for_each(|mount| mount.crash());
    assert_eq!(segments_in(&testbed), 0);

    testbed.fsck();
    succeed(testbed.tarn().args(["export", VOLUME, "copy"]));
    assert_eq!(run_script(testbed.scratch(), "cat copy/two"), "one\none");
    let mount = testbed.mount();
    assert_eq!(mount.run("cat two"), "one\none");
    mount.unmount();
    assert_eq!(segments_in(&testbed), 0);
    assert!(segments_in(testbed.log_store()) >= 2, "both seals stay");
    for file in testbed.files_of_objects() {
        let bytes = String::from_utf8_lossy(&fs::read(file).unwrap()).into_owned();
        assert!(!bytes.contains("fast-secret") && !bytes.contains(testbed.log_store().endpoint()));
    }

    age_head(&testbed);
    succeed(testbed.tarn().args(["destroy", VOLUME, "--yes"]));
    assert_eq!((testbed.stored().objects, testbed.log_store().stored().objects), (1, 0));
}

#[test]
fn a_paused_volume_is_read_without_its_log() {
    let testbed = Testbed::with_fast_log(TARN);
    succeed(testbed.tarn().args(["read-only-keys", VOLUME, "on"]));
    let mount = testbed.mount();
    mount.run("echo saved > file");
    mount.unmount();
    testbed.log_store().set_store(r#"{"down": true}"#);

    assert!(testbed.fsck().contains("the fast log at s3://fast/logs cannot be used"));
    succeed(testbed.tarn().args(["export", VOLUME, "copy"]));
    assert_eq!(run_script(testbed.scratch(), "cat copy/file"), "saved");
    let reader = testbed.mount_with(|command| command.arg("--read-only"));
    assert_eq!(reader.run("cat file"), "saved");
    reader.unmount();
    for command in [&MOUNT[..], &["destroy", VOLUME, "--yes"]] {
        assert!(refusal(&testbed, command).contains("TARN_LOG_ENDPOINT_URL"));
    }

    succeed(testbed.tarn().args(["move-log", VOLUME, "--remove"]));
    assert_eq!(testbed.mount().run("echo more >> file; cat file"), "saved\nmore");
}

#[test]
fn an_emptied_log_is_an_error_until_its_loss_is_accepted() {
    let testbed = Testbed::with_fast_log(TARN);
    let mount = testbed.mount();
    mount.run("echo checkpointed > file");
    let mount = testbed.start_cold([mount]);
    mount.run("echo confirmed > new; mv new file; sync .");
    mount.crash();
    testbed.log_store().empty_store();

    let read_only = [&MOUNT[..], &["--read-only"]].concat();
    for command in
        [&MOUNT[..], &read_only, &["fsck", VOLUME], &["export", VOLUME, "copy"], &["gc", VOLUME]]
    {
        let said = refusal(&testbed, command);
        assert!(said.contains("the fast log is missing from s3://fast/logs"), "{said}");
    }

    let replace = ["move-log", VOLUME, "--to", FAST_LOG, "--accept-loss"];
    age_head(&testbed);
    assert!(refusal(&testbed, &replace[..4]).contains("--accept-loss"));
    succeed(testbed.tarn().args(replace));
    let mount = testbed.mount();
    // On a slow machine a checkpoint may have come before the crash.
    assert!(["checkpointed", "confirmed"].contains(&mount.run("cat file").as_str()));
    mount.run("echo again > file");
    mount.crash();
    assert_eq!(testbed.start_cold([]).run("cat file"), "again");
}

#[test]
fn the_log_of_a_mounted_volume_stays_where_it_is() {
    let testbed = Testbed::with_fast_log(TARN);
    let mount = testbed.mount();
    assert_eq!(testbed.status(mount.path())["fast_log"], FAST_LOG);
    let said = refusal(&testbed, &["move-log", VOLUME, "--remove", "--accept-loss"]);
    assert!(said.contains("it is mounted at"), "{said}");
}

#[test]
fn a_copy_of_a_volume_never_touches_the_log_of_the_original() {
    const COPY: &str = "s3://bucket/copy";
    let testbed = Testbed::with_fast_log(TARN);
    run_script(testbed.scratch(), "cp -r store/bucket.d/volume.d store/bucket.d/copy.d");
    let original = testbed.mount();
    original.run("echo original > file");
    original.crash();

    assert!(refusal(&testbed, &["gc", COPY]).contains("this volume is a copy"));
    succeed(testbed.tarn().args(["move-log", COPY, "--to", FAST_LOG]));
    let copy = testbed.mount_placed(Placement { url: COPY, ..Placement::default() });
    assert_eq!(copy.run("ls; echo copy > file"), "");
    copy.unmount();
    succeed(testbed.tarn().args(["destroy", COPY, "--yes"]));
    assert_eq!(testbed.mount().run("cat file"), "original");
}

#[test]
fn a_log_that_cannot_be_trusted_leaves_no_volume() {
    let testbed = Testbed::with_fast_log(TARN);
    testbed.log_store().set_store(r#"{"ignore_conditions": true}"#);
    let said = refusal(&testbed, &["create", "s3://bucket/other", "--log", FAST_LOG]);
    assert!(said.contains("two conflicting writes"), "{said}");
    assert!(refusal(&testbed, &["fsck", "s3://bucket/other"]).contains("there is no volume there"));
}
