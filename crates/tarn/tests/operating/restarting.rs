//! Stopping a daemon and starting its successor, as a service manager would.

use std::fs;

use tarn_testbed::{Placement, Signal, Testbed, wait_until};

use crate::TARN;

#[test]
fn a_mount_takes_over_the_port_of_a_daemon_that_is_still_leaving() {
    let testbed = Testbed::with_volume(TARN);
    // No other test has this address, and the kernel hands out no port this low.
    let listen = format!("127.77.{}.{}:7400", fastrand::u8(..), fastrand::u8(1..255));
    let placement = Placement { listen: &listen, ..Placement::default() };
    let first = testbed.mount_placed(placement);
    first.run("echo saved > file");

    testbed.set_store(r#"{"latency_ms": "300"}"#);
    first.signal(Signal::TERM);
    wait_until("the mount is gone", || !first.join("file").exists());
    let second = testbed.mount_placed(placement);
    assert_eq!(fs::read_to_string(second.join("file")).unwrap(), "saved\n");
}
