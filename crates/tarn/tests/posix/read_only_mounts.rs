//! Read-only mounts whose keys may not write to the store.

use std::fs::{self, File};
use std::process::Command;

use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use tarn_testbed::{Mount, Placement, Signal, Testbed, VOLUME, succeed, wait_until};

use crate::TARN;

fn testbed() -> Testbed {
    Testbed::with_volume_made_with(TARN, &["--keep", "off", "--read-only-keys"])
}

fn with_read_only_keys(mount: &mut Command) -> &mut Command {
    mount.arg("--read-only").env("AWS_ACCESS_KEY_ID", "reader")
}

fn is_paused(testbed: &Testbed) -> bool {
    testbed.status(VOLUME)["steward"].is_null()
}

#[test]
fn a_read_only_mount_stays_fresh_as_writers_come_and_go() {
    let testbed = testbed();
    let read_only_mount = testbed.mount_with(with_read_only_keys);
    assert_eq!(read_only_mount.run("ls"), "");
    for round in 0..3 {
        let writer = testbed.mount();
        for text in ["first", "second"].map(|word| format!("{word} of {round}")) {
            fs::write(writer.join("file"), &text).unwrap();
            assert_eq!(fs::read_to_string(read_only_mount.join("file")).unwrap(), text);
        }
        writer.unmount();
        assert!(is_paused(&testbed));
        assert_eq!(read_only_mount.run("cat file"), format!("second of {round}"));

        // A whole stay that the read-only mount sleeps through, and that deletes what it last read.
        let writer = testbed.mount();
        writer.run(&format!("rm file; echo {round} > unseen-{round}"));
        writer.unmount();
        testbed.collect_garbage();
        assert_eq!(
            read_only_mount.run(&format!("test ! -e file; cat unseen-{round}")),
            round.to_string()
        );
    }
    let file = File::open(read_only_mount.join("unseen-0")).unwrap();
    assert_eq!(flock(&file, FlockOperation::LockShared), Err(Errno::NOLCK));
    drop(file);
    read_only_mount.unmount();
    testbed.fsck();
}

#[test]
fn a_read_only_mount_is_passed_over_when_the_steward_leaves() {
    let testbed = testbed();
    let (steward, writer) = (testbed.mount(), testbed.mount());
    let read_only_mount = testbed.mount_with(with_read_only_keys);
    steward.unmount();
    writer.run("echo text > file");
    assert_eq!(read_only_mount.run("cat file"), "text");
    assert_eq!(testbed.status(VOLUME)["suspended"].as_array().unwrap().len(), 0);
}

#[test]
fn a_read_only_mount_reads_a_crashed_volume_until_somebody_recovers_it() {
    let testbed = testbed();
    let [steward, writer] = testbed.mounts();
    let present = testbed.mount_with(with_read_only_keys);
    steward.run("mkdir logs; echo one > logs/file");
    writer.run("echo two >> logs/file; mv logs/file logs/moved; sync logs");
    for mount in [&steward, &writer] {
        mount.signal(Signal::STOP);
    }
    steward.crash();
    writer.crash();
    let newcomer = testbed.mount_with(with_read_only_keys);
    for read_only_mount in [&present, &newcomer] {
        assert_eq!(read_only_mount.run("ls logs; cat logs/moved"), "moved\none\ntwo");
        assert!(read_only_mount.log().contains("will read the lanes"));
    }
    let rescuer = testbed.mount();
    rescuer.run("echo three >> logs/moved");
    for read_only_mount in [&present, &newcomer] {
        assert_eq!(read_only_mount.run("cat logs/moved"), "one\ntwo\nthree");
    }
    testbed.fsck();
}

#[test]
fn a_read_only_mount_waits_for_a_stopped_writer_and_sees_what_that_does_next() {
    let testbed = testbed();
    let writer = testbed.mount();
    let read_only_mount = testbed.mount_with(with_read_only_keys);
    writer.run("echo before > file");
    writer.signal(Signal::STOP);
    std::thread::scope(|scope| {
        let reading = scope.spawn(|| {
            wait_until("the read-only mount gives up on its steward", || {
                assert_eq!(read_only_mount.run("cat file"), "before");
                read_only_mount.log().contains("will read the lanes")
            })
        });
        wait_until("it waits", || read_only_mount.log().contains("calls wait, since the writer"));
        assert!(!reading.is_finished());
        writer.signal(Signal::CONT);
    });
    writer.run("echo after > file");
    assert_eq!(read_only_mount.run("cat file"), "after");
    testbed.fsck();
}

#[test]
fn keys_that_cannot_pin_a_snapshot_can_still_mount_it() {
    let testbed = crate::testbed();
    testbed.mount().run("echo kept > file");
    succeed(testbed.tarn().args(["snapshot", VOLUME, "first"]));
    let placement = Placement { url: "s3://bucket/volume@first", ..Placement::default() };
    let mount = Mount::start(&testbed, placement, with_read_only_keys);
    assert_eq!(mount.run("cat file"), "kept");
    mount.unmount();
}
