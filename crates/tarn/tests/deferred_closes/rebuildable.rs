//! `tarn rebuildable`

use insta::assert_snapshot;
use serde_json::json;
use tarn_testbed::{VOLUME, run_script, succeed};

use crate::{AS_NOBODY, FILES, Rig, assert_filled, open_to_all};

#[test]
fn a_mark_is_stored_in_the_volume_and_covers_all_that_is_below_it() {
    let rig @ Rig { tarn, fill, testbed } = &Rig::new();
    let first = testbed.mount();
    first.run(&format!("mkdir -p app/target/old; {tarn} rebuildable app/target"));
    first.crash();
    testbed.collect_garbage();

    let [here, there] = testbed.mounts();
    assert!(!rig.script_waits(&here, &format!("{fill} app/target/old/new")));
    assert_filled(&there, "app/target/old/new");
    assert!(!rig.script_waits(&here, &format!("{fill} app/target/old/new")), "they exist now");
    for neighbour in ["app", "app/target2", "target", "app/source/target"] {
        assert!(rig.script_waits(&here, &format!("{fill} {neighbour}")), "{neighbour}");
    }
    there.run(&format!("{tarn} rebuildable --remove app/target"));
    assert!(rig.script_waits(&here, &format!("{fill} app/target")));
    assert_filled(&testbed.start_cold([here, there]), "app/target");
}

#[test]
fn a_mark_stays_with_the_name() {
    let rig @ Rig { tarn, fill, testbed } = &Rig::new();
    let mount = testbed.mount();
    mount.run(&format!("mkdir app; {tarn} rebuildable app/target; rmdir app/target; mv app moved"));
    assert!(!rig.script_waits(&mount, &format!("{fill} moved/target")));
    assert!(rig.script_waits(&mount, &format!("mv moved/target kept; {fill} kept")));
}

#[test]
fn a_file_that_has_a_name_outside_closes_durably() {
    let rig @ Rig { tarn, testbed, .. } = &Rig::new();
    let [here, there] = testbed.mounts();
    here.run(&format!("{tarn} rebuildable target"));
    let there = there.path().display();
    for (escape, place) in [("ln", "."), ("mv", "."), ("mv", &there.to_string())] {
        let script = format!(
            r#"python3 -c '
import os
for n in range({FILES}):
    file = os.open(f"target/{{n}}", os.O_CREAT | os.O_EXCL | os.O_WRONLY)
    (os.link if "{escape}" == "ln" else os.rename)(f"{place}/target/{{n}}", f"{place}/outside/{{n}}")
    os.write(file, b"precious")
    os.close(file)'"#
        );
        here.run("rm -rf outside target; mkdir outside target");
        assert!(rig.script_waits(&here, &script), "{escape} in {place}");
    }
}

#[test]
fn only_the_owner_can_mark_a_directory_and_the_mark_covers_nobody_elses() {
    let rig @ Rig { tarn, fill, testbed } = &Rig::new();
    let mount = testbed.mount();
    open_to_all(&mount);
    let said = mount.run(&format!(
        "exec 2>&1; mkdir precious; {tarn} rebuildable roots
         {AS_NOBODY} {tarn} rebuildable precious || :
         {AS_NOBODY} {tarn} rebuildable --remove roots || :
         {tarn} rebuildable --remove precious || :
         {AS_NOBODY} {tarn} rebuildable trap; rmdir trap"
    ));
    assert_snapshot!(said, @"
    Error: cannot mark a directory: precious: Operation not permitted
    Hint: Only the directory's owner, or root, may do that.
    Error: cannot remove a mark: roots: Operation not permitted
    Hint: Only the directory's owner, or root, may do that.
    Error: cannot remove a mark: precious has no mark
    Hint: `tarn status DIR` lists the marks.
    ");
    assert!(rig.script_waits(&mount, &format!("{fill} trap")));
    assert!(!rig.script_waits(&mount, &format!("rm -r trap; {AS_NOBODY} {fill} trap")));
}

#[test]
fn status_shows_the_marks_and_nothing_else_does() {
    let Rig { tarn, testbed, .. } = &Rig::new();
    let mount = testbed.mount();
    assert_eq!(testbed.status(mount.path())["rebuildable"], json!([]));
    mount.run(&format!(
        "mkdir -p web/app gone; {tarn} rebuildable web/app/node_modules .venv gone/target
         rm -r gone; mv web site"
    ));
    let marked = json!([".venv", "site/app/node_modules"]);
    assert_eq!(testbed.status(mount.path())["rebuildable"], marked);
    let text = mount.run(&format!("{tarn} status ."));
    assert!(text.contains("\nMarked    \".venv\" is rebuildable\n"), "{text}");

    let listing = "python3 -c 'import os; print(os.listxattr(\".\"))'";
    assert_eq!(mount.run(listing), "[]");
    let cold = testbed.start_cold([mount]);
    assert_eq!(testbed.status(cold.path())["rebuildable"], marked);
    succeed(testbed.tarn().args(["export", VOLUME, "copy"]));
    assert_eq!(run_script(&testbed.scratch().join("copy"), listing), "[]");
}

#[test]
fn the_marks_of_removed_directories_make_room_for_new_ones() {
    let Rig { tarn, testbed, .. } = &Rig::new();
    let mount = testbed.mount();
    mount.run(&format!("mkdir many; {tarn} rebuildable many/{{1..1024}}"));
    let refusal = mount.run(&format!("! {tarn} rebuildable target 2>&1"));
    assert!(refusal.contains("as many marks as it may"), "{refusal}");
    mount.run(&format!("rm -r many; {tarn} rebuildable target"));
}
