//! Snapshots and forks, through real mounts.

use std::fs;
use std::io::ErrorKind;

use tarn_testbed::{
    FAST_LOG, Mount, Placement, Signal, Testbed, VOLUME, fingerprint, run_script, side_by_side,
    succeed, wait_until,
};

use crate::{MIB, TARN, testbed};

pub(crate) const FORK: &str = "s3://bucket/fork";
pub(crate) const GRANDCHILD: &str = "s3://bucket/grandchild";
const SNAPSHOT: &str = "s3://bucket/volume@first";

/// Small files, which travel in segments, and a large one, which goes straight to packs.
pub(crate) const FILL: &str =
    "mkdir -p src; for i in $(seq 40); do head -c 3000 /dev/urandom > src/$i; done
    head -c 20M /dev/urandom > large";

#[track_caller]
pub(crate) fn tarn(testbed: &Testbed, args: &[&str]) -> String {
    succeed(testbed.tarn().args(args))
}

#[track_caller]
pub(crate) fn collect(testbed: &Testbed, url: &str) {
    tarn(testbed, &["gc", url, "--listen", "127.0.0.1:0"]);
}

pub(crate) fn mount<'a>(testbed: &'a Testbed, url: &str) -> Mount<'a> {
    testbed.mount_placed(Placement { url, ..Placement::default() })
}

/// The tree at `url`, as a mount with an empty cache shows it once `fsck` has passed it.
#[track_caller]
pub(crate) fn cold_tree(testbed: &Testbed, url: &str) -> String {
    tarn(testbed, &["fsck", url, "--data"]);
    let mount = mount(testbed, url);
    let tree = fingerprint(mount.path());
    mount.unmount();
    tree
}

pub(crate) fn filled(testbed: &Testbed, url: &str) -> String {
    let mount = mount(testbed, url);
    mount.run(FILL);
    let tree = fingerprint(mount.path());
    mount.unmount();
    tree
}

#[test]
fn a_snapshot_of_a_mounted_volume_outlasts_its_files_and_space_returns_with_it() {
    let testbed = testbed();
    let [steward, other] = testbed.mounts();
    other.run(FILL);
    let (tree, epoch) = (fingerprint(other.path()), testbed.status(VOLUME)["epoch"].clone());
    tarn(&testbed, &["snapshot", VOLUME, "first"]);
    steward.run("rm -r src large; sync .");
    testbed.collect_garbage();
    assert!(epoch.is_number());
    assert_eq!(testbed.status(VOLUME)["epoch"], epoch, "the snapshot deposed the steward");
    let report = testbed.fsck();
    assert!(report.contains("Kept for snapshots and forks: 20."), "{report}");
    assert_eq!(cold_tree(&testbed, SNAPSHOT), tree);

    let reader = mount(&testbed, SNAPSHOT);
    let refusal = fs::write(reader.join("new"), "").unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::ReadOnlyFilesystem);
    reader.unmount();

    assert!(tarn(&testbed, &["snapshot", VOLUME, "--list"]).starts_with("first"));
    tarn(&testbed, &["snapshot", VOLUME, "first", "--delete"]);
    assert_eq!(tarn(&testbed, &["snapshot", VOLUME, "--list"]), "");
    testbed.collect_garbage();
    assert!(testbed.stored().bytes < MIB, "{:?}", testbed.stored());
}

#[test]
fn a_mount_keeps_its_snapshot_until_it_is_unmounted_or_has_long_been_dead() {
    let testbed = testbed();
    let tree = filled(&testbed, VOLUME);
    tarn(&testbed, &["snapshot", VOLUME, "first"]);
    let [reader, doomed] = [(); 2].map(|()| mount(&testbed, SNAPSHOT));
    doomed.crash();
    tarn(&testbed, &["snapshot", VOLUME, "first", "--delete"]);
    tarn(&testbed, &["destroy", VOLUME, "--yes"]);

    // Only the living mount makes its pin young again.
    let pins = "find store -path '*snapshot.d/*/pin.d/*' -type f";
    let old_pins = || run_script(testbed.scratch(), &format!("{pins} -mmin +30 | wc -l"));
    run_script(testbed.scratch(), &format!("{pins} -exec touch -d '1 hour ago' {{}} +"));
    wait_until("one pin has been renewed", || old_pins() == "1");
    tarn(&testbed, &["destroy", VOLUME, "--yes"]);
    assert_eq!(old_pins(), "0");
    assert_eq!(fingerprint(reader.path()), tree);

    reader.unmount();
    assert!(testbed.stored().bytes < 4096, "{:?}", testbed.files_of_objects());
    tarn(&testbed, &["create", VOLUME]);
}

/// So it is for a mount whose keys cannot write a pin, or that has been silent for a minute.
#[test]
fn a_mount_that_has_lost_its_snapshot_gives_errors_and_never_other_bytes() {
    let testbed = testbed();
    filled(&testbed, VOLUME);
    tarn(&testbed, &["snapshot", VOLUME, "first"]);
    let reader = mount(&testbed, SNAPSHOT);
    reader.signal(Signal::STOP);
    run_script(testbed.scratch(), "find store -path '*snapshot.d/*/pin.d/*' -type f -delete");
    tarn(&testbed, &["snapshot", VOLUME, "first", "--delete"]);
    tarn(&testbed, &["destroy", VOLUME, "--yes"]);
    tarn(&testbed, &["create", VOLUME]);
    filled(&testbed, VOLUME);
    tarn(&testbed, &["snapshot", VOLUME, "first"]);
    reader.signal(Signal::CONT);
    assert_eq!(fs::read(reader.join("large")).unwrap_err().raw_os_error(), Some(libc::EIO));
}

#[test]
fn a_fork_of_a_mounted_volume_copies_nothing_unless_its_steward_is_silent() {
    let testbed = testbed();
    let [steward, other] = testbed.mounts();
    // On a busy machine the command may take a slow steward for a silent one.
    let copies_nothing = |attempt| {
        let url = format!("{FORK}-{attempt}");
        other.run(FILL);
        other.run(&format!("echo {attempt} > last"));
        tarn(&testbed, &["fork", VOLUME, &url]);
        assert_eq!(cold_tree(&testbed, &url), fingerprint(other.path()));
        !testbed.scratch().join(format!("store/bucket.d/fork-{attempt}.d/repack.d")).exists()
    };
    assert!((0..4).any(copies_nothing));

    other.run("echo more > src/1");
    let tree = fingerprint(other.path());
    [&steward, &other].into_iter().for_each(|mount| mount.signal(Signal::STOP));
    tarn(&testbed, &["fork", VOLUME, GRANDCHILD]);
    assert_eq!(cold_tree(&testbed, GRANDCHILD), tree);
}

#[test]
fn forks_of_forks_outlive_their_ancestors_and_the_last_takes_everything_with_it() {
    let testbed = testbed();
    let first = filled(&testbed, VOLUME);
    let before = testbed.stored().bytes;
    tarn(&testbed, &["snapshot", VOLUME, "first"]);
    tarn(&testbed, &["fork", SNAPSHOT, FORK]);
    assert!(testbed.stored().bytes < before + 4096, "file bytes were copied");
    assert_eq!(cold_tree(&testbed, FORK), first);

    // The name is free again at once, although the fork still needs what it stood for.
    tarn(&testbed, &["snapshot", VOLUME, "first", "--delete"]);
    let second = filled(&testbed, VOLUME);
    tarn(&testbed, &["snapshot", VOLUME, "first"]);
    assert_eq!(cold_tree(&testbed, SNAPSHOT), second);
    tarn(&testbed, &["snapshot", VOLUME, "first", "--delete"]);

    let fork = mount(&testbed, FORK);
    fork.run("rm src/1*; head -c 9M /dev/urandom >> large; echo own > src/2");
    let changed = fingerprint(fork.path());
    tarn(&testbed, &["fork", FORK, GRANDCHILD]);
    fork.run("rm -r src large; sync .");
    fork.unmount();
    assert_eq!(cold_tree(&testbed, VOLUME), second);
    for url in [GRANDCHILD, FORK, VOLUME] {
        collect(&testbed, url);
    }
    for url in [VOLUME, FORK] {
        tarn(&testbed, &["destroy", url, "--yes"]);
    }
    assert_eq!(cold_tree(&testbed, GRANDCHILD), changed);
    assert!(testbed.stored().bytes < 31 * MIB, "{:?}", testbed.stored());

    tarn(&testbed, &["destroy", GRANDCHILD, "--yes"]);
    assert!(testbed.stored().bytes < 4096, "{:?}", testbed.files_of_objects());
    tarn(&testbed, &["create", VOLUME]);
}

/// Two mounts take turns to write numbered files, so any consistent moment has 1 to n and no more.
#[test]
fn each_fork_of_a_busy_volume_holds_one_moment_with_all_that_was_confirmed() {
    let testbed = testbed();
    let [first, second] = testbed.mounts();
    let mut writer = first.spawn(&format!(
        "places=(. {}); for i in $(seq 1000000); do
            echo $i > ${{places[i % 2]}}/new; mv ${{places[i % 2]}}/new $i; sync .; echo $i
            head -c 100K /dev/urandom > ${{places[i % 2]}}/churn
        done",
        second.path().display()
    ));
    let mut fork_after_more_work = |round| {
        let confirmed: u32 =
            (0..60).map(|_| writer.line().unwrap().parse().unwrap()).last().unwrap();
        let url = format!("{FORK}-{round}");
        side_by_side(&[true, false], |_, forks| match forks {
            true => drop(tarn(&testbed, &["fork", VOLUME, &url])),
            false => testbed.collect_garbage(),
        });
        (url, confirmed)
    };
    let forks: Vec<_> = (0..5).map(&mut fork_after_more_work).collect();
    drop(writer);
    second.crash();
    first.run("find . -type f -delete; sync .");
    testbed.collect_garbage();
    for (url, confirmed) in forks {
        tarn(&testbed, &["fsck", &url, "--data"]);
        let fork = mount(&testbed, &url);
        let found = fork.run("cat [0-9]* | sort -n");
        let count = found.lines().count() as u32;
        assert!(count >= confirmed, "{url} has {count} files of {confirmed}");
        assert!(found.lines().map(|line| line.parse::<u32>().unwrap()).eq(1..=count));
    }
}

#[test]
fn a_fork_has_what_a_dead_mount_left_in_a_fast_log_and_needs_that_log_no_more() {
    let testbed = Testbed::with_fast_log(TARN);
    let parent = testbed.mount();
    parent.run(FILL);
    let tree = fingerprint(parent.path());
    parent.crash();
    tarn(&testbed, &["fork", VOLUME, FORK]);
    tarn(&testbed, &["fork", VOLUME, GRANDCHILD, "--log", FAST_LOG]);
    assert_eq!(filled(&testbed, GRANDCHILD), cold_tree(&testbed, GRANDCHILD));
    testbed.log_store().empty_store();
    assert_eq!(cold_tree(&testbed, FORK), tree);
}

#[test]
fn forks_on_one_worker_share_the_cached_bytes_of_their_base() {
    let testbed = testbed();
    filled(&testbed, VOLUME);
    let cached = |url| Placement { url, cache: "../shared-cache", ..Placement::default() };
    for url in [FORK, GRANDCHILD] {
        tarn(&testbed, &["fork", VOLUME, url]);
    }
    let first = testbed.mount_placed(cached(FORK));
    let sum = first.run("cksum large");
    // Only the cache can now give the second fork these bytes, once the first has written it.
    wait_until("the cache is written", || {
        run_script(first.path().parent().unwrap(), "du -sm ../shared-cache | cut -f1")
            .parse()
            .is_ok_and(|mebibytes: u64| mebibytes > 20)
    });
    first.unmount();
    run_script(testbed.scratch(), "find store/bucket.d/volume.d/pack.d -size +5M -delete");
    assert_eq!(testbed.mount_placed(cached(GRANDCHILD)).run("cksum large"), sum);
}

#[test]
fn bad_input_gets_a_clear_error_and_changes_nothing() {
    let testbed = testbed();
    tarn(&testbed, &["snapshot", VOLUME, "first"]);
    tarn(&testbed, &["create", FORK]);
    let store = || fingerprint(&testbed.scratch().join("store"));
    let before = store();
    let cases: [(&[&str], &str); 10] = [
        (&["snapshot", VOLUME, "first"], "already a snapshot named first"),
        (&["snapshot", VOLUME, "a/b"], "a snapshot's name is"),
        (&["snapshot", VOLUME, "absent", "--delete"], "no snapshot named absent"),
        (&["snapshot", GRANDCHILD, "first"], "there is no volume there"),
        (&["fork", "s3://bucket/volume@absent", GRANDCHILD], "no snapshot named absent"),
        (&["fork", GRANDCHILD, "s3://bucket/new"], "there is no volume there"),
        (&["fork", FORK, VOLUME], "exists already"),
        (&["fork", FORK, "https://elsewhere.example/bucket/new"], "does not start with s3://"),
        (&["mount", "s3://bucket/volume@absent", ".", "--foreground"], "no snapshot named absent"),
        (&["destroy", VOLUME, "--yes"], "it has snapshots: first"),
    ];
    for (args, expected) in cases {
        let output = testbed.tarn().args(args).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(expected), "{args:?}: {said}");
    }
    assert_eq!(store(), before);
}

#[test]
fn a_volume_with_an_at_sign_in_its_name_is_still_a_volume() {
    let (testbed, url) = (testbed(), "s3://bucket/ada@example.com");
    tarn(&testbed, &["create", url]);
    mount(&testbed, url).run("echo > file");
}

#[test]
fn a_copy_of_a_fork_is_reported_as_unpinned_and_cannot_unpin_the_original() {
    let testbed = testbed();
    let tree = filled(&testbed, VOLUME);
    tarn(&testbed, &["fork", VOLUME, FORK]);
    run_script(testbed.scratch(), "cp -a store/bucket.d/fork.d store/bucket.d/copy.d");
    let report = testbed.tarn().args(["fsck", "s3://bucket/copy"]).output().unwrap();
    assert!(String::from_utf8_lossy(&report.stdout).contains("it has no pin on"));
    for url in ["s3://bucket/copy", VOLUME] {
        tarn(&testbed, &["destroy", url, "--yes"]);
    }
    assert_eq!(cold_tree(&testbed, FORK), tree);
}

#[test]
fn a_paused_fork_keeps_little_of_what_it_has_overwritten() {
    let testbed = testbed();
    filled(&testbed, VOLUME);
    tarn(&testbed, &["fork", VOLUME, FORK]);
    let fork = mount(&testbed, FORK);
    fork.run("for i in 1 2 3; do head -c 3M /dev/urandom > output; done");
    let tree = fingerprint(fork.path());
    fork.unmount();
    let report: serde_json::Value =
        serde_json::from_str(&tarn(&testbed, &["fsck", FORK, "--json"])).unwrap();
    assert!(report["stored_bytes"].as_u64().unwrap() < 6 * MIB, "{report}");
    assert_eq!(cold_tree(&testbed, FORK), tree);
}
