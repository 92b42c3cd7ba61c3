//! `tarn umount`.

use std::fs::{self, File};

use tarn_testbed::{Testbed, wait_until};

/// On Linux 7.3 the threads of `git status` keep any filesystem busy for a moment after git has exited.
#[test]
fn it_waits_for_a_mount_that_is_busy_for_a_moment() {
    let testbed = Testbed::with_volume(env!("CARGO_BIN_EXE_tarn"));
    let mount = testbed.mount();
    let held = File::open(mount.path()).unwrap();
    let mut umount = testbed.tarn().arg("umount").arg(mount.path()).spawn().unwrap();
    let channel = format!("/proc/{}/wchan", umount.id());
    wait_until("it has found the mount busy", || {
        let is_waiting = fs::read_to_string(&channel).is_ok_and(|it| it.contains("nanosleep"));
        is_waiting || umount.try_wait().unwrap().is_some()
    });
    drop(held);
    assert!(umount.wait().unwrap().success());
}
