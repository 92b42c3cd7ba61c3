//! The kernel keeps all that it learns of a snapshot.

use std::fs;

use tarn_testbed::{Placement, Signal, Testbed, VOLUME, succeed};

use crate::TARN;

#[test]
fn a_snapshots_names_and_attributes_are_answered_while_its_daemon_is_stopped() {
    let testbed = Testbed::with_volume(TARN);
    let live = testbed.mount();
    live.run("mkdir d; echo old >d/file");
    succeed(testbed.tarn().args(["snapshot", VOLUME, "then"]));
    let snapshot =
        testbed.mount_placed(Placement { url: &format!("{VOLUME}@then"), ..Placement::default() });
    let read = || snapshot.run("ls d; cat d/*");
    let look =
        || ["d/file", "d/new"].map(|it| fs::metadata(snapshot.join(it)).ok().map(|it| it.len()));
    assert_eq!((read(), look()), ("file\nold".into(), [Some(4), None]));
    live.run("echo newer >d/file; touch d/new");
    snapshot.signal(Signal::STOP);
    assert_eq!(look(), [Some(4), None]);
    snapshot.signal(Signal::CONT);
    assert_eq!(read(), "file\nold");
}
