//! What the daemon promises to the gate of a run.

use std::thread;

use tarn_testbed::{Signal, succeed, wait_until};

use crate::{Rig, assert_filled, begin_run, member};

#[test]
fn closes_do_not_wait_and_a_barrier_saves_them_even_from_a_batch_inside() {
    let rig @ Rig { tarn, fill, testbed } = &Rig::new();
    let mount = testbed.mount();
    let run = begin_run(&mount);
    let waits = |script: &str| {
        rig.waits(&mount, || drop(succeed(&mut member(&run, &mount, "bash", script))))
    };
    assert!(rig.script_waits(&mount, &format!("{fill} outside")));
    assert!(waits("for n in {1..200}; do echo $n > $n; sync $n; done"));
    assert!(!waits(&format!("{tarn} batch . -- {fill} nested")));
    testbed.set_store(r#"{"latency_ms": "400"}"#);
    assert!(!waits(&format!("{fill} staged; mv staged saved")));
    run.barrier().unwrap();
    mount.kill();
    assert_ne!(run.await_failure().raw_os_error(), None);
    assert!(run.barrier().is_err() && run.settle().is_err());
    testbed.set_store(r#"{"latency_ms": "0"}"#);
    assert_filled(&testbed.mount(), "saved");
}

#[test]
fn a_lapse_fails_a_run_for_good_and_its_members_change_nothing_after_the_rejoin() {
    let Rig { testbed, .. } = &Rig::new();
    let mount = testbed.mount_with(|command| command.arg("--rejoin"));
    let run = begin_run(&mount);
    thread::scope(|scope| {
        let failure = scope.spawn(|| run.await_failure());
        succeed(&mut member(&run, &mount, "bash", "echo 1 > file"));
        mount.signal(Signal::STOP);
        thread::sleep(tarn_fs::Timing::LEASE + tarn_fs::Timing::READ_LEASE);
        mount.signal(Signal::CONT);
        assert_eq!(failure.join().unwrap().raw_os_error(), Some(libc::EIO));
    });
    succeed(testbed.tarn().arg("rejoin").arg(mount.path()));
    wait_until("it has rejoined", || std::fs::write(mount.join("later"), "").is_ok());
    assert!(run.barrier().is_err() && run.settle().is_err());
    assert!(!member(&run, &mount, "bash", "mkdir done").status().unwrap().success());
    begin_run(&mount).settle().unwrap();
}
