//! Mounts that write one file take turns, so that their calls take effect in order.
//!
//! No test starts a process while it has writes staged, since its `exec` would commit them.

use std::fs::{self, File, Permissions};
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};

use rustix::io::Errno;
use tarn_testbed::{Mount, Signal};

use crate::{content, errno, open, testbed};

fn append(mount: &Mount, name: &str, bytes: &[u8]) {
    File::options().append(true).open(mount.join(name)).unwrap().write_all(bytes).unwrap();
}

fn text(mount: &Mount, name: &str) -> String {
    fs::read_to_string(mount.join(name)).unwrap()
}

#[test]
fn a_write_replaces_earlier_appends_and_comes_before_later_ones() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let file = open(here.join("file"));
    append(&there, "file", b"earlier");
    file.write_all_at(b"WRITTEN", 4).unwrap();
    // It is in several chunks, most of them beyond the write.
    let later = vec![b'x'; 9 << 20];
    append(&there, "file", &later);
    append(&there, "file", b"last");
    file.write_all_at(b" MORE", 11).unwrap();
    drop(file);
    let found = fs::read(testbed.start_cold([here, there]).join("file")).unwrap();
    assert!(found == [b"earlWRITTEN MORE", &later[5..], b"last"].concat());
}

#[test]
fn the_later_call_wins_between_plain_writes_at_the_end() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let file = open(here.join("file"));
    file.write_all_at(b"ours", 0).unwrap();
    open(there.join("file")).write_all_at(b"theirs", 0).unwrap();
    drop(file);
    assert_eq!(text(&there, "file"), "theirs");
}

#[test]
fn an_append_follows_a_write_that_was_not_yet_committed() {
    let testbed = testbed();
    let [steward, here, there] = testbed.mounts();
    for (name, reader) in [("one", &steward), ("other", &there)] {
        let file = open(here.join(name));
        file.write_all_at(b"the job's output", 0).unwrap();
        append(&there, name, b"a note");
        assert_eq!(text(reader, name), "the job's outputa note");
        file.sync_all().unwrap();
        drop(file);
        assert_eq!([text(&here, name), text(&there, name)], ["the job's outputa note"; 2]);
    }
}

#[test]
fn a_writer_whose_writes_were_dropped_adds_nothing_to_them() {
    let testbed = testbed();
    let [there, here] = testbed.mounts();
    fs::write(here.join("file"), "old bytes").unwrap();
    let file = open(here.join("file"));
    file.write_all_at(b"first", 0).unwrap();
    here.signal(Signal::STOP);
    File::create(there.join("file")).unwrap();
    append(&there, "file", b"a note");
    here.signal(Signal::CONT);
    // A reader finds the conflict, and is shown what is confirmed only once the writer has heard of it.
    assert_eq!(errno(fs::read(here.join("file"))), Errno::IO);
    assert_eq!(errno(file.write_all_at(b"second", 5)), Errno::IO);
    drop(file);
    assert_eq!(text(&here, "file"), "a note");
    let reader = File::open(here.join("file")).unwrap();
    assert_eq!(errno(reader.sync_all()), Errno::IO);
    reader.sync_all().unwrap();
    assert_eq!(text(&there, "file"), "a note");
}

#[test]
fn an_append_stays_where_the_writers_mount_has_shown_it() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    for (name, reads) in [("read", true), ("sought", false)] {
        let mut file = open(here.join(name));
        file.write_all(b"first ").unwrap();
        append(&there, name, b"theirs ");
        if reads {
            assert_eq!(content(&file), b"first theirs ");
        }
        file.seek(SeekFrom::End(0)).unwrap();
        file.write_all(b"last").unwrap();
        drop(file);
        assert_eq!(text(&there, name), "first theirs last");
    }
}

#[test]
fn a_rewrite_that_is_closed_late_does_not_replace_a_later_one() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    fs::write(here.join("file"), "old").unwrap();
    let mut file = File::create(here.join("file")).unwrap();
    file.write_all(b"ours").unwrap();
    fs::write(there.join("file"), "a much longer rewrite").unwrap();
    append(&there, "file", b" appended");
    drop(file);
    assert_eq!(text(&there, "file"), "a much longer rewrite appended");
}

#[test]
fn a_truncation_that_is_no_rewrite_cuts_nothing_from_a_later_one() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    fs::write(here.join("file"), "old bytes").unwrap();
    let file = open(here.join("file"));
    file.set_len(3).unwrap();
    fs::write(there.join("file"), "a later rewrite").unwrap();
    assert_eq!(content(&file), b"a later rewrite");
    drop(file);
    assert_eq!(text(&there, "file"), "a later rewrite");
}

#[test]
fn a_change_of_mode_commits_bytes_but_shows_no_empty_file() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    fs::write(here.join("file"), "old").unwrap();
    let mut file = File::create(here.join("file")).unwrap();
    file.set_permissions(Permissions::from_mode(0o600)).unwrap();
    assert_eq!(text(&there, "file"), "old");
    file.write_all(b"new").unwrap();
    file.set_permissions(Permissions::from_mode(0o644)).unwrap();
    assert_eq!(text(&there, "file"), "new");
}

/// git records a new file's time before it closes it, and `make` must see that an empty one has been filled.
#[test]
fn a_new_file_is_dated_afresh_only_if_another_mount_has_seen_it_since_its_time_was_shown() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    for (name, is_seen_later) in [("before", false), ("after", true)] {
        let file = open(here.join(name));
        file.write_all_at(b"bytes", 0).unwrap();
        assert_eq!(text(&there, name), "");
        let shown = file.metadata().unwrap().modified().unwrap();
        if is_seen_later {
            assert_eq!(fs::metadata(there.join(name)).unwrap().len(), 0);
        }
        drop(file);
        let committed = fs::metadata(there.join(name)).unwrap().modified().unwrap();
        assert_eq!(committed.cmp(&shown), is_seen_later.cmp(&false));
    }
}

/// Neither the file's maker nor a shell has a truncation staged beside its bytes.
#[test]
fn a_rewrite_that_is_too_slow_for_another_mount_ends_as_on_a_local_disk() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    for is_shell in [false, true] {
        let mut theirs = File::create(there.join("file")).unwrap();
        if is_shell {
            drop(theirs.try_clone());
        }
        let mut ours = File::create(here.join("file")).unwrap();
        theirs.write_all(b"a much longer rewrite").unwrap();
        ours.write_all(b"short").unwrap();
        drop((theirs, ours));
        assert_eq!(text(&there, "file"), "shorth longer rewrite");
    }
}
