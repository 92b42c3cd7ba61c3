//! Which events each change raises.

use std::fs;

use tarn_testbed::{Mount, Signal, Testbed, fingerprint, unprivileged, wait_until};

use crate::{Inotifywait, TARN, sync};

fn prepare(mount: &Mount<'_>, script: &str) {
    mount.run(&format!("mkdir marks; {script}"));
    sync(mount);
}

fn each_change_raises_its_events(here: &Mount<'_>, there: &Mount<'_>) {
    prepare(there, "mkdir -p a/sub b; echo 1 >a/old; echo 1 >a/read; cp /bin/true a/program");
    here.run("cat a/read; a/program");
    let mut watch = Inotifywait::start(here, there, "a a/sub b").settled();
    let written = |name| [format!("MODIFY {name}"), format!("CLOSE_WRITE,CLOSE {name}")];
    for name in ["a/old", "a/read"] {
        watch.expect(&format!("echo 2 >{name}"), &written(name).each_ref().map(|it| &**it));
    }
    watch.expect("echo 1 >a/new", &["CREATE a/new", "MODIFY a/new", "CLOSE_WRITE,CLOSE a/new"]);
    watch.expect("chmod 600 a/new", &["ATTRIB a/new"]);
    watch.expect("touch -h -d 2001-01-01 a/read", &["ATTRIB a/read"]);
    watch.expect("chmod 700 a/program", &["ATTRIB a/program"]);
    watch.expect("ln -s old a/symlink", &["CREATE a/symlink"]);
    watch.expect("ln a/old b/link", &["CREATE b/link"]);
    watch.expect("mv a/new b/moved", &["MOVED_FROM a/new", "MOVED_TO b/moved"]);
    watch.expect("mv b/moved a/read", &["MOVED_FROM b/moved", "MOVED_TO a/read"]);
    watch.expect("rm a/read", &["DELETE a/read"]);
    watch.expect("mkdir b/made", &["CREATE,ISDIR b/made"]);
    watch.expect("rmdir b/made", &["DELETE,ISDIR b/made"]);
    watch.expect("chmod 700 b", &["ATTRIB,ISDIR b/"]);
    let moved = ["MOVED_FROM,ISDIR a/sub", "MOVED_TO,ISDIR b/sub", "MOVE_SELF a/sub/"];
    watch.expect("mv a/sub b/sub", &moved);
    // The watch has followed its directory, though `inotifywait` still gives the old path.
    watch.expect("mkfifo b/sub/fifo", &["CREATE a/sub/fifo"]);
    let removed = ["DELETE a/sub/fifo", "DELETE_SELF a/sub/", "DELETE,ISDIR b/sub"];
    watch.expect("rm -r b/sub", &removed);

    here.run("mkdir a/own");
    sync(here);
    assert_eq!(watch.events(), ["CREATE,ISDIR a/own"], "a change made here is not repeated");
    assert_eq!(fingerprint(here.path()), fingerprint(there.path()));
}

#[test]
fn a_daemon_with_root_raises_them_all() {
    let testbed = Testbed::with_volume(TARN);
    let [there, here] = testbed.mounts();
    each_change_raises_its_events(&here, &there);
}

#[test]
fn so_does_an_unprivileged_one() {
    let testbed = Testbed::with_volume(TARN);
    let there = testbed.mount();
    each_change_raises_its_events(&testbed.mount_with(unprivileged), &there);
}

#[test]
fn a_file_that_is_watched_by_itself_hears_of_its_fate() {
    let testbed = Testbed::with_volume(TARN);
    let [there, here] = testbed.mounts();
    prepare(&there, "echo 1 >one; echo 2 >two; echo 3 >three");
    let mut watch = Inotifywait::start(&here, &there, "one two").settled();
    watch.expect("echo more >>one", &["MODIFY one", "CLOSE_WRITE,CLOSE one"]);
    watch.expect("mv one moved", &["MOVE_SELF one"]);
    watch.expect("chmod 600 moved", &["ATTRIB one"]);
    watch.expect("rm moved", &["ATTRIB one", "DELETE_SELF one"]);
    watch.expect("mv three two", &["ATTRIB two", "DELETE_SELF two"]);
}

/// A recursive watcher starts to watch a directory only on this very event.
#[test]
fn a_new_directory_is_created_though_it_has_been_walked_first() {
    let testbed = Testbed::with_volume(TARN);
    let [there, here] = testbed.mounts();
    prepare(&there, "true");
    let mut watch = Inotifywait::start(&here, &there, ".").settled();
    // Nothing is replayed before it is durable, and the other mount sees it sooner.
    testbed.set_store(r#"{"latency_ms": "1500"}"#);
    there.run("mkdir -p new/a/b; ln -s . new/a/b/link");
    here.run("stat new/a/b/link");
    testbed.set_store(r#"{"latency_ms": "0"}"#);
    assert_eq!(watch.events(), ["CREATE,ISDIR new"]);
}

#[test]
fn the_last_event_is_true_though_this_mount_has_overtaken_another() {
    let testbed = Testbed::with_volume(TARN);
    let [there, here] = testbed.mounts();
    prepare(&there, "true");
    let mut watch = Inotifywait::start(&here, &there, ".").settled();
    for name in ["first", "second", "third"] {
        fs::create_dir(there.join(name)).unwrap();
        fs::remove_dir(here.join(name)).unwrap();
        sync(&here);
        let events = watch.events();
        assert_eq!(events.last(), Some(&format!("DELETE,ISDIR {name}")), "{events:?}");
    }
}

#[test]
fn a_change_just_after_the_first_watch_is_not_lost() {
    let testbed = Testbed::with_volume(TARN);
    let [there, here] = testbed.mounts();
    prepare(&there, "echo 1 >changed; echo 1 >removed");
    let mut watch = Inotifywait::start(&here, &there, ".");
    fs::write(there.join("changed"), "2").unwrap();
    fs::remove_file(there.join("removed")).unwrap();
    let events = watch.events();
    for event in ["MODIFY changed", "DELETE removed"] {
        assert!(events.iter().any(|it| it == event), "no {event} in {events:?}");
    }
}

#[test]
fn what_a_paused_mount_missed_is_raised_when_it_resumes() {
    let testbed = Testbed::with_volume(TARN);
    let [there, here] = testbed.mounts();
    prepare(&there, "for name in changed moved removed same; do echo 1 >$name; done");
    let mut watch = Inotifywait::start(&here, &there, ".").settled();
    // The writer must wait for these leases, and so until the paused mount has been dropped.
    here.run("cat changed");
    here.signal(Signal::STOP);
    there.run("echo 2 >changed; mv moved there; rm removed; mkdir made");
    sync(&there);
    here.signal(Signal::CONT);
    let mut events = watch.events();
    events.extend(watch.events());
    events.sort();
    events.dedup();
    let expected = [
        "CLOSE_WRITE,CLOSE changed",
        "CREATE,ISDIR made",
        "DELETE removed",
        "MODIFY changed",
        "MOVED_FROM moved",
        "MOVED_TO there",
    ];
    assert_eq!(events, expected);
}

#[test]
fn a_watch_is_reached_after_its_ancestors_have_been_evicted() {
    let testbed = Testbed::with_volume(TARN);
    let (there, here) = (testbed.mount(), testbed.mount_with(unprivileged));
    prepare(&there, "mkdir -p a/b/c");
    let mut watch = Inotifywait::start(&here, &there, "a/b/c").settled();
    wait_until("it sheds its caches", || here.log().contains("given back its caches"));
    watch.expect("mkdir a/b/c/new", &["CREATE,ISDIR a/b/c/new"]);
}

#[test]
fn a_directory_that_is_watched_by_itself_hears_of_its_removal() {
    let testbed = Testbed::with_volume(TARN);
    let [there, here] = testbed.mounts();
    prepare(&there, "mkdir -p out/again out/entered above/below");
    let watched = "out/again out/entered above/below";
    let mut watch = Inotifywait::start(&here, &there, watched).settled();
    watch.expect("rmdir out/again; mkdir out/again", &["DELETE_SELF out/again/"]);
    watch.expect("rm -r above", &["DELETE_SELF above/below/"]);
    // The new directory is looked up here before the old one's removal is durable.
    testbed.set_store(r#"{"latency_ms": "1500"}"#);
    there.run("rmdir out/entered; mkdir out/entered");
    let _entered = fs::File::open(here.join("out/entered")).unwrap();
    testbed.set_store(r#"{"latency_ms": "0"}"#);
    assert_eq!(watch.events(), ["DELETE_SELF out/entered/"]);
}
