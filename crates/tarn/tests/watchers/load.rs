//! Watches on a volume so busy that mounts are not sent every batch.

use tarn_testbed::{Mount, Testbed, wait_until};

use super::{Inotifywait, TARN};

fn has_annex(steward: &Mount<'_>) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{}/task", steward.pid().as_raw_pid())).unwrap();
    let mut names = threads.flatten().filter_map(|it| std::fs::read(it.path().join("comm")).ok());
    names.any(|name| name == b"annex\n")
}

#[test]
fn a_first_watch_under_load_hears_of_a_change_that_comes_before_it_is_found() {
    let testbed = Testbed::with_volume(TARN);
    let [steward, deputy, there, here] = testbed.mounts();
    there.run("mkdir marks load watched && sync .");
    let load = [(&deputy, "a"), (&there, "b")].map(|(mount, name)| {
        let save = format!("until [ -e load/stop ]; do echo >load/{name}$n; done");
        mount.spawn(&format!("for n in $(seq 12); do {save} & done; wait"))
    });
    wait_until("the volume is busy", || has_annex(&steward));

    let mut watch = Inotifywait::start(&here, &there, "watched");
    watch.expect("mkdir watched/early", &["CREATE,ISDIR watched/early"]);
    watch.expect("rmdir watched/early", &["DELETE,ISDIR watched/early"]);

    there.run("touch load/stop");
    load.into_iter().for_each(|mut job| assert_eq!(job.line(), None));
    wait_until("the steward has given its threads back", || !has_annex(&steward));
}
