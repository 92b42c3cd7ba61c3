//! Which base a merge takes, whoever merges into whom.

use crate::{
    CONFLICT, FORK, SIBLING, VOLUME, ended_with, forked, merge, merge_command, mount, new_testbed,
    session, tarn,
};
use serde_json::Value;

#[test]
fn what_a_fork_took_from_its_parents_lanes_is_not_its_own_work() {
    let testbed = &new_testbed(&["--keep", "off"]);
    let crashed = testbed.mount();
    crashed.run("echo 0 | tee removed edited kept");
    crashed.crash();
    tarn(testbed, &["fork", VOLUME, FORK]);
    session(testbed, FORK, "echo 1 >kept");
    let ours = testbed.mount();
    ours.run("rm removed; echo 2 >edited");
    tarn(testbed, &["gc", FORK]);
    testbed.collect_garbage();
    assert_eq!(merge(testbed, &ours, &[], 0), "M kept");
    ours.unmount();
    for url in [FORK, VOLUME] {
        tarn(testbed, &["destroy", url, "--yes"]);
    }
    assert_eq!(testbed.stored().objects, 2);
}

#[test]
fn after_a_rollback_of_the_target_what_was_merged_and_differs_is_a_conflict() {
    let testbed = &new_testbed(&[]);
    let [ours, theirs] = forked(testbed, "echo 0 | tee edited removed");
    tarn(testbed, &["snapshot", VOLUME, "before"]);
    theirs.run("echo 1 | tee edited added; rm removed");
    assert_eq!(merge(testbed, &ours, &[], 0), "A added, M edited, D removed");
    ours.unmount();
    let undone: Value =
        serde_json::from_str(&tarn(testbed, &["rollback", VOLUME, "--to", "before", "--json"]))
            .unwrap();
    let ours = testbed.mount();
    assert_eq!(merge(testbed, &ours, &[], CONFLICT), "C added, C edited, C removed");
    assert_eq!(merge(testbed, &ours, &["--theirs"], 0), "A added, M edited, D removed");
    ours.unmount();
    tarn(testbed, &["rollback", VOLUME, "--to", undone["undo"].as_str().unwrap()]);
    theirs.run("echo 2 >edited");
    let ours = testbed.mount();
    assert_eq!(merge(testbed, &ours, &[], CONFLICT), "C edited");
    assert_eq!(merge(testbed, &ours, &["--theirs"], 0), "M edited");
    theirs.run("echo 3 >added");
    assert_eq!(merge(testbed, &ours, &[], 0), "M added");
}

#[test]
fn what_has_been_merged_one_way_is_not_the_receivers_own_work() {
    let testbed = &new_testbed(&[]);
    let [parent, fork] = forked(testbed, "echo 0 | tee restored reverted edited passed-on");
    let down = || ended_with(0, merge_command(testbed, VOLUME, fork.path()).output().unwrap());
    tarn(testbed, &["snapshot", FORK, "before"]);
    parent.run("rm restored; echo 1 | tee reverted edited passed-on removed dropped");
    assert_eq!(down(), "A dropped, M edited, M passed-on, A removed, D restored, M reverted");
    parent.run("echo 0 | tee restored reverted; echo 2 >edited; rm removed");
    fork.run("echo 2 >passed-on; rm dropped; sync .");
    let old = merge_command(testbed, &format!("{FORK}@before"), parent.path()).output().unwrap();
    assert_eq!(ended_with(CONFLICT, old), "C edited, C passed-on");
    assert_eq!(merge(testbed, &parent, &[], 0), "D dropped, M passed-on");
    assert_eq!(down(), "M edited, D removed, A restored, M reverted");
    assert_eq!(tarn(testbed, &["diff", VOLUME, FORK]), "");
}

#[test]
fn a_rollback_of_the_receiver_does_not_undo_the_givers_work() {
    let testbed = &new_testbed(&[]);
    let [parent, fork] = forked(testbed, "echo 0 | tee early late");
    fork.run("echo 1 >early");
    assert_eq!(merge(testbed, &parent, &[], 0), "M early");
    tarn(testbed, &["snapshot", VOLUME, "between"]);
    fork.run("echo 1 | tee late added");
    assert_eq!(merge(testbed, &parent, &[], 0), "A added, M late");
    parent.unmount();
    tarn(testbed, &["rollback", VOLUME, "--to", "between"]);
    fork.run("echo 0 >early");
    let back = merge_command(testbed, VOLUME, fork.path()).output().unwrap();
    assert_eq!(ended_with(CONFLICT, back), "C added, C early, C late");
    assert_eq!(fork.run("cat early late added"), "0\n1\n1");
}

#[test]
fn a_fork_of_a_fork_brings_its_own_work_and_takes_in_its_ancestors() {
    let testbed = &new_testbed(&[]);
    let [ours, middle] = forked(testbed, "echo 0 | tee one two");
    middle.run("echo 1 | tee one middle");
    let grandchild = "s3://bucket/merged-grandchild";
    tarn(testbed, &["fork", FORK, grandchild]);
    let last = mount(testbed, grandchild);
    last.run("echo 2 | tee one last");
    ours.run("echo 3 >two");
    let merge = |url, into: &std::path::Path, flags: &[&str], status| {
        ended_with(status, merge_command(testbed, url, into).args(flags).output().unwrap())
    };
    assert_eq!(merge(VOLUME, last.path(), &[], 0), "M two");
    assert_eq!(merge(grandchild, middle.path(), &["--dry-run"], CONFLICT), "A last, M one, C two");
    middle.unmount();
    tarn(testbed, &["destroy", FORK, "--yes"]);
    assert_eq!(merge(grandchild, ours.path(), &[], CONFLICT), "C one");
    assert_eq!(merge(grandchild, ours.path(), &["--ours"], 0), "A last");

    tarn(testbed, &["create", SIBLING]);
    for (url, directory, status, words) in [
        (SIBLING, ours.path(), 1, "no ancestor in common"),
        (VOLUME, ours.path(), 1, "the same volume"),
        (FORK, ours.path(), 3, "has been destroyed"),
        (grandchild, testbed.scratch(), 3, "no volume is mounted"),
        (grandchild, &ours.join("one"), 1, "Not a directory"),
    ] {
        let output = merge_command(testbed, url, directory).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains(words), "{output:?}");
        ended_with(status, output);
    }
}
