//! `tarn mount --fork-of`

use std::fs;

use tarn_testbed::{Mount, Placement, Testbed, VOLUME};

use crate::forks::{FORK, GRANDCHILD, collect, mount, tarn};
use crate::testbed;

const SNAPSHOT: &str = "s3://bucket/volume@ready";

fn publish(testbed: &Testbed, text: &str) {
    let template = testbed.mount();
    template.run(&format!("echo {text} > inherited"));
    template.unmount();
    tarn(testbed, &["snapshot", VOLUME, "ready"]);
}

/// All use one cache, as on a worker.
fn fork<'a>(testbed: &'a Testbed, parent: &str, url: &str) -> Mount<'a> {
    let placement = Placement { url, cache: "../worker", ..Placement::default() };
    Mount::start(testbed, placement, |command| command.args(["--fork-of", parent, "--restart"]))
}

#[test]
fn what_it_has_confirmed_outlasts_its_mount_and_its_template() {
    let testbed = testbed();
    publish(&testbed, "first");
    // The mounts and the save then come while the fork is still being stored.
    testbed.set_store(r#"{"latency_ms": "150-150"}"#);
    let first = fork(&testbed, SNAPSHOT, FORK);
    let second = std::thread::scope(|scope| {
        let second = scope.spawn(|| mount(&testbed, FORK));
        first.run("cat inherited > saved");
        second.join().unwrap()
    });
    testbed.set_store(r#"{"latency_ms": "0-0"}"#);
    assert_eq!(second.run("cat saved"), "first");
    second.unmount();
    first.unmount();

    tarn(&testbed, &["snapshot", VOLUME, "ready", "--delete"]);
    tarn(&testbed, &["destroy", VOLUME, "--yes"]);
    collect(&testbed, FORK);
    tarn(&testbed, &["fsck", FORK, "--data"]);
    let mut child = fork(&testbed, FORK, GRANDCHILD);
    child.kill_and_await_heir();
    assert_eq!(child.run("echo more >> saved; cat inherited saved"), "first\nfirst\nmore");
    child.unmount();
}

#[test]
fn it_follows_a_name_that_has_come_to_mean_another_snapshot() {
    let testbed = testbed();
    publish(&testbed, "first");
    let earlier = fork(&testbed, SNAPSHOT, FORK);
    earlier.run("echo > saved");
    tarn(&testbed, &["snapshot", VOLUME, "ready", "--delete"]);
    publish(&testbed, "second");
    for url in [GRANDCHILD, "s3://bucket/third"] {
        let later = fork(&testbed, SNAPSHOT, url);
        assert_eq!(later.run("cat inherited"), "second");
        later.unmount();
        tarn(&testbed, &["fsck", url, "--data"]);
    }
    assert_eq!(earlier.run("cat inherited"), "first");
    earlier.unmount();
}

#[test]
fn a_fork_that_cannot_be_made_is_not_mounted() {
    let testbed = testbed();
    publish(&testbed, "first");
    fs::create_dir(testbed.scratch().join("tree")).unwrap();
    for (url, parent, key, status, words) in [
        (VOLUME, SNAPSHOT, None, 4, "already"),
        (FORK, "s3://bucket/volume@other", None, 3, "no snapshot named other"),
        (FORK, SNAPSHOT, Some("reader"), 5, "must be able to write both"),
    ] {
        let mut command = testbed.tarn();
        command.args(["mount", url, "tree", "--fork-of", parent, "--listen", "127.0.0.1:0"]);
        command.args(["--cache-dir", "cache", "--log-file", "log"]);
        let output = command.envs(key.map(|key| ("AWS_ACCESS_KEY_ID", key))).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(status) && said.contains(words), "{output:?}");
        assert_eq!(fs::read_dir(testbed.scratch().join("tree")).unwrap().count(), 0);
    }
    fork(&testbed, SNAPSHOT, FORK).unmount();
}
