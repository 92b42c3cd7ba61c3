//! `tarn copy` and `tarn detach`, through real mounts. The reproducers `copy-dies-at-each-write` and
//! `detach-dies-at-each-write` crash them.

use serde_json::Value;
use tarn_testbed::{Testbed, VOLUME, fingerprint, run_script, succeed, wait_until};

use crate::forks::{FILL, FORK, GRANDCHILD, cold_tree, collect, filled, mount, tarn};
use crate::{MIB, TARN, testbed};

const COPY: &str = "s3://other/copy";

#[track_caller]
fn json(testbed: &Testbed, args: &[&str]) -> Value {
    serde_json::from_str(&tarn(testbed, &[args, &["--json"]].concat())).unwrap()
}

#[track_caller]
fn sent_by_copy(testbed: &Testbed, source: &str) -> u64 {
    json(testbed, &["copy", source, COPY])["sent_bytes"].as_u64().unwrap()
}

#[track_caller]
fn assert_refused(testbed: &Testbed, args: &[&str], status: i32, why: &str) {
    let output = testbed.tarn().args(args).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(status) && said.contains(why),
        "{}: {said}",
        output.status
    );
}

/// Runs `script` in a mount of its own, and gives the tree and the URL of the point that it leaves.
fn edited(testbed: &Testbed, url: &str, script: &str) -> (String, String) {
    let mount = mount(testbed, url);
    mount.run(script);
    let tree = fingerprint(mount.path());
    mount.unmount();
    let history = json(testbed, &["history", url]);
    let time = history["points"].as_array().unwrap().last().unwrap()["time"].as_str().unwrap();
    (tree, format!("{url}@{time}"))
}

fn checksums(testbed: &Testbed) -> String {
    run_script(testbed.scratch(), "find store -name '*.o' -exec cksum {} + | sort")
}

#[test]
fn a_mounted_fork_is_copied_to_another_store_and_needs_nothing_of_the_first() {
    let (near, far) = (testbed(), Testbed::new(TARN, &["--latency-ms", "0-2"]));
    filled(&near, VOLUME);
    tarn(&near, &["fork", VOLUME, FORK]);
    let writer = mount(&near, FORK);
    writer.run(
        "echo new > src/1; ln src/2 link; ln -s large symlink; truncate -s 3M sparse; mkfifo pipe; sync .",
    );
    let mut copy = near.tarn();
    copy.args(["copy", FORK, FORK]).env("TARN_TARGET_ENDPOINT_URL", far.endpoint());
    copy.env("TARN_TARGET_ACCESS_KEY_ID", "tarn")
        .env("TARN_TARGET_SECRET_ACCESS_KEY", "tarn-secret");
    succeed(copy.env("AWS_ACCESS_KEY_ID", "reader"));
    let tree = fingerprint(writer.path());
    writer.unmount();
    drop(near);
    assert_eq!(cold_tree(&far, FORK), tree);
    let (tree, _) = edited(&far, FORK, "mkdir more; echo > more/file");
    assert_eq!(cold_tree(&far, FORK), tree);
}

#[test]
fn a_crashed_volume_is_copied_with_what_is_only_in_its_fast_log() {
    let testbed = Testbed::with_fast_log(TARN);
    let writer = testbed.mount();
    writer.run(FILL);
    let tree = fingerprint(writer.path());
    writer.crash();
    sent_by_copy(&testbed, VOLUME);
    assert_eq!(run_script(testbed.scratch(), "find store -path '*/pin.d/*'"), "");
    testbed.log_store().empty_store();
    assert_eq!(cold_tree(&testbed, COPY), tree);
}

#[test]
fn another_run_sends_only_what_is_new_whatever_cleanup_has_moved() {
    let testbed = testbed();
    let first = filled(&testbed, VOLUME);
    assert!(sent_by_copy(&testbed, VOLUME) > 20 * MIB);
    let (_, point) = edited(&testbed, COPY, "true");
    let edit = "for i in $(seq 0 19); do fallocate -p -o ${i}M -l 600K large; done; rm src/3; echo 1 > src/1";
    let (second, _) = edited(&testbed, VOLUME, edit);
    collect(&testbed, VOLUME);
    assert!((1..100).contains(&sent_by_copy(&testbed, VOLUME)));
    collect(&testbed, COPY);
    assert_eq!(cold_tree(&testbed, COPY), second);
    assert_eq!(cold_tree(&testbed, &point), first);
    let before = checksums(&testbed);
    assert_eq!(json(&testbed, &["copy", VOLUME, COPY])["changed"], false);
    assert_eq!(checksums(&testbed), before);
}

#[test]
fn a_copy_goes_back_to_a_snapshot_or_a_point_whose_bytes_it_had_left_out() {
    let testbed = Testbed::with_volume(TARN);
    let (whole, _) = edited(&testbed, VOLUME, FILL);
    tarn(&testbed, &["snapshot", VOLUME, "whole"]);
    let (early_hole, point) = edited(&testbed, VOLUME, "fallocate -p -o 100K -l 300K large");
    tarn(&testbed, &["rollback", VOLUME, "--to", "whole"]);
    let (late_hole, _) = edited(&testbed, VOLUME, "fallocate -p -o 500K -l 300K large");
    for (source, tree) in
        [(VOLUME, late_hole), (&point, early_hole), (&format!("{VOLUME}@whole"), whole)]
    {
        let sent = sent_by_copy(&testbed, source);
        assert!(source == VOLUME || sent < 2 * MIB, "{sent}");
        assert_eq!(cold_tree(&testbed, COPY), tree, "{source}");
    }
}

#[test]
fn a_copy_that_is_never_mounted_gives_its_space_back() {
    let testbed = testbed();
    sent_by_copy(&testbed, VOLUME);
    tarn(&testbed, &["history", COPY, "--keep", "off"]);
    for _ in 0..8 {
        filled(&testbed, VOLUME);
        sent_by_copy(&testbed, VOLUME);
    }
    let stored: u64 =
        run_script(testbed.scratch(), "du -sb store/other.d | cut -f1").parse().unwrap();
    assert!(stored < 90 * MIB, "{stored}");
}

#[test]
fn no_target_but_an_unchanged_copy_of_that_source_is_overwritten() {
    let testbed = testbed();
    edited(&testbed, VOLUME, "echo > file");
    tarn(&testbed, &["fork", VOLUME, FORK]);
    sent_by_copy(&testbed, VOLUME);
    let reader = mount(&testbed, COPY);
    let open = std::fs::File::open(reader.join("file")).unwrap();
    assert_refused(&testbed, &["copy", VOLUME, COPY], 6, "it is mounted");
    drop(open);
    reader.run("echo > own");
    reader.crash();
    assert_refused(&testbed, &["copy", VOLUME, COPY], 4, "has been changed");
    let before = checksums(&testbed);
    for (source, target, status, why) in [
        (VOLUME, COPY, 4, "has been changed"),
        (FORK, COPY, 4, "a copy of another volume"),
        (VOLUME, FORK, 4, "exists already"),
        (VOLUME, VOLUME, 4, "exists already"),
        (COPY, VOLUME, 4, "exists already"),
        ("s3://bucket/none", GRANDCHILD, 3, "no volume"),
        ("s3://bucket/volume@none", GRANDCHILD, 3, "no snapshot"),
    ] {
        assert_refused(&testbed, &["copy", source, target], status, why);
    }
    assert_refused(&testbed, &["detach", GRANDCHILD], 3, "no volume");
    assert_eq!(json(&testbed, &["detach", VOLUME])["parent"], Value::Null);
    assert_eq!(checksums(&testbed), before);
}

#[test]
fn a_damaged_source_gives_no_volume() {
    let testbed = testbed();
    filled(&testbed, VOLUME);
    let pack = "$(find store -path '*pack.d/*' -size +2M -print -quit)";
    run_script(
        testbed.scratch(),
        &format!("echo damage | dd of={pack} bs=1 seek=9999 conv=notrunc"),
    );
    assert_refused(&testbed, &["copy", VOLUME, COPY], 1, "damaged");
    assert_refused(&testbed, &["status", COPY], 3, "has begun one");
    tarn(&testbed, &["destroy", COPY, "--yes"]);
    assert_eq!(run_script(testbed.scratch(), "find store/other.d -name '*.o' | wc -l"), "1");
}

#[test]
fn a_detached_fork_keeps_its_snapshots_and_history_and_frees_their_space_in_the_end() {
    let testbed = testbed();
    edited(&testbed, VOLUME, "for name in a b c; do head -c 20M /dev/urandom > $name; done");
    tarn(&testbed, &["fork", VOLUME, FORK]);
    tarn(&testbed, &["snapshot", FORK, "all"]);
    let all = cold_tree(&testbed, FORK);
    edited(&testbed, FORK, "rm a");
    testbed.shorten_signatures();
    tarn(&testbed, &["history", FORK, "--purge", "--yes"]);
    let (two, point) = edited(&testbed, FORK, "echo > own");
    let (one, _) = edited(&testbed, FORK, "rm b");
    collect(&testbed, FORK);
    tarn(&testbed, &["destroy", VOLUME, "--yes"]);
    assert_eq!(json(&testbed, &["detach", FORK])["parent"], VOLUME);
    assert_eq!(
        run_script(testbed.scratch(), "find store/bucket.d/volume.d -name '*.o' | wc -l"),
        "1"
    );
    collect(&testbed, FORK);
    let snapshot = format!("{FORK}@all");
    tarn(&testbed, &["fork", &point, GRANDCHILD]);
    for (url, tree) in [(FORK, &one), (&point, &two), (GRANDCHILD, &two), (&snapshot, &all)] {
        assert_eq!(&cold_tree(&testbed, url), tree, "{url}");
    }
    tarn(&testbed, &["rollback", FORK, "--to", "all"]);
    assert_eq!(cold_tree(&testbed, FORK), all);
    edited(&testbed, FORK, "rm a");
    tarn(&testbed, &["snapshot", FORK, "all", "--delete"]);
    testbed.shorten_signatures();
    tarn(&testbed, &["history", FORK, "--purge", "--yes"]);
    assert!(testbed.stored().bytes < 50 * MIB, "{:?}", testbed.stored());
    tarn(&testbed, &["destroy", FORK, "--yes"]);
    tarn(&testbed, &["detach", GRANDCHILD]);
    assert_eq!(cold_tree(&testbed, GRANDCHILD), two);
    tarn(&testbed, &["destroy", GRANDCHILD, "--yes"]);
    assert!(testbed.stored().bytes < 4096, "{:?}", testbed.files_of_objects());
}

#[test]
fn detaching_waits_for_forks_readers_and_mounts_but_not_for_a_dormant_one() {
    let testbed = testbed();
    let tree = filled(&testbed, VOLUME);
    tarn(&testbed, &["fork", VOLUME, FORK]);
    tarn(&testbed, &["snapshot", FORK, "first"]);
    let snapshot = format!("{FORK}@first");
    tarn(&testbed, &["fork", &snapshot, GRANDCHILD]);
    let before = checksums(&testbed);
    assert_refused(&testbed, &["detach", FORK], 6, GRANDCHILD);
    assert_eq!(checksums(&testbed), before);
    tarn(&testbed, &["detach", GRANDCHILD]);
    let reader = mount(&testbed, &snapshot);
    assert_refused(&testbed, &["detach", FORK], 6, "a reader of");
    reader.unmount();

    let sleeper = mount(&testbed, FORK);
    let open = std::fs::File::open(sleeper.join("src/1")).unwrap();
    assert_refused(&testbed, &["detach", FORK], 6, "it is mounted");
    drop(open);
    wait_until("the mount is dormant", || tarn(&testbed, &["list", FORK]).contains("paused"));
    tarn(&testbed, &["detach", FORK]);
    assert_eq!(json(&testbed, &["destroy", VOLUME, "--yes"])["dependants"], 0);
    assert_eq!(fingerprint(sleeper.path()), tree);
    let other = mount(&testbed, FORK);
    sleeper.run("echo woken > new");
    assert_eq!(other.run("cat new"), "woken");
    assert_eq!(cold_tree(&testbed, GRANDCHILD), tree);
}
