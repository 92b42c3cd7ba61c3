//! Read-only mounts whose keys may not write to the store.

use std::fs::{self, File};
use std::process::Command;

use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use tarn_testbed::{Testbed, VOLUME};

use crate::testbed;

fn as_visitor(mount: &mut Command) -> &mut Command {
    mount.arg("--read-only").env("AWS_ACCESS_KEY_ID", "reader")
}

fn is_paused(testbed: &Testbed) -> bool {
    testbed.status(VOLUME)["steward"].is_null()
}

#[test]
fn a_visitor_stays_fresh_as_writers_come_and_go() {
    let testbed = testbed();
    let visitor = testbed.mount_with(as_visitor);
    assert_eq!(visitor.run("ls"), "");
    for round in 0..3 {
        let writer = testbed.mount();
        for text in ["first", "second"].map(|word| format!("{word} of {round}")) {
            fs::write(writer.join("file"), &text).unwrap();
            assert_eq!(fs::read_to_string(visitor.join("file")).unwrap(), text);
        }
        writer.unmount();
        assert!(is_paused(&testbed));
        assert_eq!(visitor.run("cat file"), format!("second of {round}"));

        // A whole stay that the visitor sleeps through, and that deletes what it last read.
        let writer = testbed.mount();
        writer.run(&format!("rm file; echo {round} > unseen-{round}"));
        writer.unmount();
        testbed.collect_garbage();
        assert_eq!(visitor.run(&format!("test ! -e file; cat unseen-{round}")), round.to_string());
    }
    let file = File::open(visitor.join("unseen-0")).unwrap();
    assert_eq!(flock(&file, FlockOperation::LockShared), Err(Errno::NOLCK));
    drop(file);
    visitor.unmount();
    testbed.fsck();
}

#[test]
fn a_visitor_is_passed_over_when_the_steward_leaves() {
    let testbed = testbed();
    let (steward, writer) = (testbed.mount(), testbed.mount());
    let visitor = testbed.mount_with(as_visitor);
    steward.unmount();
    writer.run("echo text > file");
    assert_eq!(visitor.run("cat file"), "text");
    assert_eq!(testbed.status(VOLUME)["sealed"].as_array().unwrap().len(), 0);
}

#[test]
fn a_visitor_leaves_a_crashed_volume_to_those_who_can_recover_it() {
    let testbed = testbed();
    let writer = testbed.mount();
    writer.run("echo text > file");
    writer.crash();
    fs::create_dir(testbed.scratch().join("tree")).unwrap();
    let mut mount = testbed.tarn();
    mount.args(["mount", VOLUME, "tree", "--cache-size", "0", "--log-file", "log"]);
    insta::assert_snapshot!(String::from_utf8(as_visitor(&mut mount).output().unwrap().stderr).unwrap(), @"
    Error: cannot mount s3://bucket/volume: its last mounts crashed, and these keys may not write, so they cannot recover it
    Hint: Run `tarn gc` on it once, with keys that may write.
    ");
    testbed.collect_garbage();
    assert_eq!(testbed.mount_with(as_visitor).run("cat file"), "text");
}
