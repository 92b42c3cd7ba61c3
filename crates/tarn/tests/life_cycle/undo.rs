//! A volume's history, and going back in it, through real mounts.

use std::fs;
use std::os::unix::fs::MetadataExt;

use serde_json::Value;
use tarn_testbed::{Placement, Signal, Testbed, VOLUME, fingerprint, succeed, wait_until};

use crate::{MIB, TARN};

const FORK: &str = "s3://bucket/fork";
const FILL: &str = "mkdir -p src/deep docs; for i in $(seq 20); do head -c 3000 /dev/urandom > src/deep/$i; done
    head -c 12M /dev/urandom > large; echo one > docs/a; ln -s deep src/link; ln src/deep/1 src/twin; chmod 750 src/deep";

#[track_caller]
fn tarn(testbed: &Testbed, args: &[&str]) -> String {
    succeed(testbed.tarn().args(args))
}

#[track_caller]
fn report(testbed: &Testbed, args: &[&str]) -> Value {
    serde_json::from_str(&succeed(testbed.tarn().args(args).arg("--json"))).unwrap()
}

#[track_caller]
fn assert_refused(testbed: &Testbed, args: &[&str], status: i32, words: &str) {
    let output = testbed.tarn().args(args).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(status) && said.contains(words),
        "{}: {said}",
        output.status
    );
}

fn latest(testbed: &Testbed) -> String {
    let history = report(testbed, &["history", VOLUME]);
    history["points"].as_array().unwrap().last().unwrap()["time"].as_str().unwrap().to_owned()
}

/// Runs `script` in a mount of its own. Gives the time of the point that this leaves, and its tree.
fn session(testbed: &Testbed, script: &str) -> (String, String) {
    let mount = testbed.mount();
    mount.run(script);
    let tree = fingerprint(mount.path());
    mount.unmount();
    (latest(testbed), tree)
}

#[track_caller]
fn tree_at(testbed: &Testbed, url: &str) -> String {
    tarn(testbed, &["fsck", url, "--data"]);
    let mount = testbed.mount_placed(Placement { url, ..Placement::default() });
    let tree = fingerprint(mount.path());
    mount.unmount();
    tree
}

/// Gives the time that undoes it.
#[track_caller]
fn roll_back(testbed: &Testbed, to: &str) -> String {
    report(testbed, &["rollback", VOLUME, "--to", to])["undo"].as_str().unwrap().to_owned()
}

#[test]
fn a_point_outlasts_cleanup_and_its_mount_and_its_fork_outlast_a_purge() {
    let testbed = Testbed::with_volume(TARN);
    let (time, tree) = session(&testbed, FILL);
    session(&testbed, "rm -r *");
    testbed.collect_garbage();
    assert!(report(&testbed, &["history", VOLUME])["bytes"].as_u64().unwrap() > 12 * MIB);
    assert_eq!(report(&testbed, &["fsck", VOLUME])["leaks"], Value::Array(Vec::new()));

    let (url, copy) = (&format!("{VOLUME}@{time}"), testbed.scratch().join("copy"));
    succeed(testbed.tarn().args(["export", url]).arg(&copy));
    assert_eq!(fingerprint(&copy), tree);
    let mount = testbed.mount_placed(Placement { url, ..Placement::default() });
    assert_eq!(fs::write(mount.join("new"), "").unwrap_err().raw_os_error(), Some(libc::EROFS));
    tarn(&testbed, &["fork", url, FORK]);
    testbed.shorten_signatures();
    assert_eq!(report(&testbed, &["history", VOLUME, "--purge", "--yes"])["pins_left_by_purge"], 2);
    assert_refused(&testbed, &["fsck", url], 3, "goes back to");
    assert_eq!(tree_at(&testbed, FORK), tree);
    tarn(&testbed, &["destroy", FORK, "--yes"]);
    testbed.collect_garbage();
    assert_eq!(fingerprint(mount.path()), tree);
    mount.unmount();
    testbed.collect_garbage();
    assert!(testbed.stored().bytes < MIB / 16);
}

#[test]
fn a_rollback_can_be_undone_and_reuses_no_inode_and_a_destroy_takes_everything() {
    let testbed = Testbed::with_volume(TARN);
    let inode_of_new_file = || {
        let mount = testbed.mount();
        fs::write(mount.join("new"), "").unwrap();
        let ino = mount.join("new").metadata().unwrap().ino();
        mount.unmount();
        ino
    };
    let (time, tree) = session(&testbed, FILL);
    let ino = inode_of_new_file();
    let (_, wrecked) = session(&testbed, "rm -r src; head -c 9M /dev/urandom > large");
    testbed.collect_garbage();
    let undo = roll_back(&testbed, &time);
    // The objects that the tree uses again must not expire with the points that kept them.
    tarn(&testbed, &["history", VOLUME, "--keep", "off"]);
    testbed.collect_garbage();
    assert_eq!(tree_at(&testbed, VOLUME), tree);
    assert!(inode_of_new_file() > ino);
    roll_back(&testbed, &undo);
    testbed.collect_garbage();
    assert_eq!(tree_at(&testbed, VOLUME), wrecked);
    tarn(&testbed, &["destroy", VOLUME, "--yes"]);
    assert_eq!(testbed.stored().objects, 1);
}

#[test]
fn a_rollback_to_a_snapshot_keeps_what_was_only_in_a_lane_and_shuts_out_a_zombie() {
    let testbed = Testbed::with_volume(TARN);
    tarn(&testbed, &["history", VOLUME, "--keep", "off"]);
    let mount = testbed.mount();
    mount.run(FILL);
    let tree = fingerprint(mount.path());
    mount.run("sync .");
    mount.crash();
    // With no steward to checkpoint, the snapshot has runs and packs of its own.
    tarn(&testbed, &["snapshot", VOLUME, "first"]);
    let zombie = testbed.mount();
    zombie.run("rm -r src large; echo late > late");
    assert_refused(&testbed, &["rollback", VOLUME, "--to", "first"], 6, "is mounted");
    zombie.signal(Signal::STOP);
    let undo = roll_back(&testbed, "first");
    zombie.signal(Signal::CONT);
    assert!(
        fs::write(zombie.join("undead"), "undead")
            .and_then(|()| fs::File::open(zombie.path())?.sync_all())
            .is_err()
    );
    tarn(&testbed, &["snapshot", VOLUME, "first", "--delete"]);
    testbed.collect_garbage();
    assert!(tree_at(&testbed, &format!("{VOLUME}@{undo}")).contains("./late"));
    testbed.shorten_signatures();
    tarn(&testbed, &["history", VOLUME, "--purge", "--yes"]);
    assert_eq!(tree_at(&testbed, VOLUME), tree);
}

#[test]
fn a_diff_lists_exactly_what_changed_across_compactions_snapshots_and_lanes() {
    let testbed = Testbed::with_volume(TARN);
    let (before, _) = session(&testbed, FILL);
    tarn(&testbed, &["snapshot", VOLUME, "first"]);
    let mount = testbed.mount();
    mount.run(r"echo more >> src/deep/1; chmod 600 src/deep/2; mv docs papers; rm large; mkdir large; echo > $'odd\nname'");
    let expected = "D\tdocs/\nD\tdocs/a\nD\tlarge\nA\tlarge/\nA\t\"odd\\nname\"\nA\tpapers/\nA\tpapers/a\n\
        M\tsrc/deep/1\nM\tsrc/deep/2\nM\tsrc/twin\n";
    assert_eq!(tarn(&testbed, &["diff", VOLUME, &before]), expected);
    mount.unmount();
    testbed.collect_garbage();
    let after = latest(&testbed);
    session(&testbed, "echo more >> papers/a");
    assert_eq!(tarn(&testbed, &["diff", VOLUME, &before, &after]), expected);
    assert_eq!(tarn(&testbed, &["diff", VOLUME, "first", &after]), expected);
    assert_eq!(tarn(&testbed, &["diff", VOLUME, "now", &after]), "M\tpapers/a\n");
    roll_back(&testbed, &before);
    assert_eq!(tarn(&testbed, &["diff", VOLUME, &before]), "");
    assert_eq!(tarn(&testbed, &["diff", VOLUME, "now", &after]), expected);
}

#[test]
fn a_restore_brings_a_path_back_whole_or_changes_nothing() {
    let testbed = Testbed::with_volume(TARN);
    let (time, tree) = session(&testbed, FILL);
    let [mount, other] = testbed.mounts();
    let path = |name: &str| mount.join(name).to_str().unwrap().to_owned();
    mount.run("rm -r src large; echo two > docs/a");
    tarn(&testbed, &["restore", &path("src/deep/7"), "--from", &time]);
    assert_eq!(other.run("find src; stat -c %a src/deep"), "src\nsrc/deep\nsrc/deep/7\n750");

    tarn(&testbed, &["quota", VOLUME, "1MB"]);
    let unchanged = fingerprint(other.path());
    assert_refused(&testbed, &["restore", &path("large"), "--from", &time], 1, "uota exceeded");
    assert_refused(&testbed, &["restore", &path("src"), "--from", &time], 4, "--replace");
    assert_refused(&testbed, &["restore", &path("never"), "--from", &time], 3, "had no never");
    assert_eq!(fingerprint(other.path()), unchanged);

    tarn(&testbed, &["quota", VOLUME, "none"]);
    tarn(&testbed, &["restore", &path("docs/a"), "--from", &time, "--replace"]);
    assert_eq!(other.run("cat docs/a"), "one");
    tarn(&testbed, &["restore", &path(""), "--from", &time, "--replace"]);
    mount.crash();
    // Regular files get the present time.
    let undated = |tree: &str| {
        let lines = tree.lines().map(|line| match Vec::from_iter(line.split(' '))[..] {
            [path, mode, owner, _, ref rest @ ..] if mode.starts_with('-') => {
                format!("{path} {mode} {owner} {rest:?}")
            }
            _ => line.to_owned(),
        });
        Vec::from_iter(lines)
    };
    assert_eq!(undated(&fingerprint(other.path())), undated(&tree));
}

#[test]
fn history_stays_within_its_limit_and_its_window_and_outside_the_quota() {
    let testbed = Testbed::with_volume(TARN);
    let (small, _) = session(&testbed, "echo small > file");
    tarn(&testbed, &["quota", VOLUME, "25MiB"]);
    tarn(&testbed, &["history", VOLUME, "--limit", "35MiB"]);
    for _ in 0..6 {
        session(&testbed, "rm file; head -c 10M /dev/urandom > file");
    }
    let history = report(&testbed, &["history", VOLUME]);
    assert!((30 * MIB..35 * MIB).contains(&history["bytes"].as_u64().unwrap()), "{history}");
    assert!(testbed.stored().bytes < 45 * MIB);
    assert!(tarn(&testbed, &["history", VOLUME]).contains("were thinned"));

    let (last, _) = session(&testbed, ":");
    tarn(&testbed, &["fork", &format!("{VOLUME}@{last}"), FORK]);
    assert_eq!(report(&testbed, &["history", FORK])["keep_seconds"], 86_400);
    tarn(&testbed, &["destroy", FORK, "--yes"]);
    roll_back(&testbed, &small);
    assert!(tarn(&testbed, &["quota", VOLUME]).contains("6 B of 25.00 MiB"));
    tarn(&testbed, &["history", VOLUME, "--keep", "1s"]);
    wait_until("only the point from before the rollback is left", || {
        testbed.collect_garbage();
        (10 * MIB..11 * MIB).contains(&testbed.stored().bytes)
    });
}

#[test]
fn a_purge_leaves_no_byte_of_a_deleted_file_even_if_the_history_is_damaged() {
    let testbed = Testbed::with_volume(TARN);
    let secret = crate::noise(&mut fastrand::Rng::with_seed(1), 64);
    let is_stored = || {
        let mut objects =
            testbed.files_of_objects().into_iter().filter_map(|file| fs::read(file).ok());
        objects.any(|bytes| bytes.windows(secret.len()).any(|it| it == secret))
    };
    let mount = testbed.mount();
    fs::write(mount.join("key"), &secret).unwrap();
    mount.run("head -c 500k /dev/urandom > neighbour");
    mount.unmount();
    // That puts a copy in the hint.
    session(&testbed, "cat key > /dev/null");
    let (_, tree) = session(&testbed, "rm key");
    testbed.collect_garbage();
    assert!(is_stored());
    let archive = testbed
        .files_of_objects()
        .into_iter()
        .find(|it| it.to_string_lossy().contains("/history.d/"));
    fs::remove_file(archive.unwrap()).unwrap();
    assert_refused(&testbed, &["fsck", VOLUME], 1, "history of");
    testbed.shorten_signatures();
    tarn(&testbed, &["history", VOLUME, "--purge", "--yes"]);
    assert!(!is_stored());
    assert_eq!(tree_at(&testbed, VOLUME), tree);
}

#[test]
fn a_bad_time_is_refused_for_its_reason_and_changes_nothing() {
    let testbed = Testbed::with_volume(TARN);
    let (created, before) = (latest(&testbed), testbed.stored().bytes);
    for (time, status, words) in [
        ("2020-01-01T00:00:00Z", 3, &*format!("goes back to {created}")),
        ("2 days ago", 3, "goes back to"),
        ("2999-01-01", 1, "in the future"),
        ("2027-13-01T00:00:00Z", 1, "month"),
        ("last tuesday", 1, "A time is as in"),
        ("v7", 3, "no snapshot named v7"),
    ] {
        assert_refused(&testbed, &["rollback", VOLUME, "--to", time], status, words);
        assert_refused(&testbed, &["fork", &format!("{VOLUME}@{time}"), FORK], status, words);
    }
    assert_refused(&testbed, &["history", VOLUME, "--keep", "7"], 2, "such as");
    assert_refused(&testbed, &["history", VOLUME, "--purge"], 1, "--yes");
    assert_eq!(testbed.stored().bytes, before);
    tarn(&testbed, &["fork", &format!("{VOLUME}@now"), FORK]);
    tarn(&testbed, &["destroy", VOLUME, "--yes"]);
    tarn(&testbed, &["fsck", FORK]);
}
