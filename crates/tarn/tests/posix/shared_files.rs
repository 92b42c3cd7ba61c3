//! One file, open on several mounts.

use std::fs::{self, File};
use std::io::{IoSlice, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::thread;
use std::time::Duration;

use rustix::fs::{
    AtFlags, FallocateFlags, MemfdFlags, OFlags, StatxFlags, fallocate, fcntl_setfl, memfd_create,
    sendfile, statx,
};
use rustix::io::{ReadWriteFlags, pwritev2};
use tarn_testbed::{Mount, side_by_side};

use crate::{content, names, open, testbed};

/// What `sendfile` gives, with no other call on `file` that could tell the kernel of a change.
fn spliced(file: &File) -> Vec<u8> {
    let (copy, mut offset) = (File::from(memfd_create("copy", MemfdFlags::CLOEXEC).unwrap()), 0);
    while sendfile(&copy, file, Some(&mut offset), 1 << 20).unwrap() > 0 {}
    content(&copy)
}

#[test]
fn an_open_file_outlives_its_unlinking_or_replacement_elsewhere() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    for removal in ["echo new > other; mv other file", "rm file"] {
        let mut expected = vec![7; 6 << 20];
        fs::write(there.join("file"), &expected).unwrap();
        let file = open(here.join("file"));
        there.run(removal);
        testbed.collect_garbage();

        assert_eq!(file.metadata().unwrap().nlink(), 0);
        file.write_all_at(b"still here", 100).unwrap();
        file.sync_all().unwrap();
        testbed.collect_garbage();
        expected[100..110].copy_from_slice(b"still here");
        assert!(content(&file) == expected);
        assert!(fs::read(there.join("file")).ok().is_none_or(|bytes| bytes == b"new\n"));
    }
    assert!(names(testbed.start_cold([here, there]).path()).is_empty());
}

#[test]
fn appends_from_many_mounts_lose_and_overlap_nothing() {
    let line =
        |mount: usize, serial: usize| format!("{mount} {serial} {}", "x".repeat(serial * 37));
    let testbed = testbed();
    let mounts = testbed.mounts::<5>();
    side_by_side(&mounts, |index, mount| {
        let reopen = || File::options().create(true).append(true).open(mount.join("log")).unwrap();
        let mut file = reopen();
        for serial in 0..200 {
            file.write_all((line(index, serial) + "\n").as_bytes()).unwrap();
            match serial % 7 {
                0 => file.sync_all().unwrap(),
                3 => file = reopen(),
                _ => {}
            }
        }
    });
    let log = fs::read_to_string(mounts[0].join("log")).unwrap();
    assert_eq!(log.lines().count(), 5 * 200);
    for index in 0..5 {
        let own = log.lines().filter(|line| line.starts_with(&index.to_string()));
        assert!(own.eq((0..200).map(|serial| line(index, serial))), "mount {index}'s lines");
    }
    assert!(fs::read_to_string(testbed.start_cold(mounts).join("log")).unwrap() == log);
}

/// As `tail -f` does, beside a program that keeps its log open.
#[test]
fn an_append_that_has_been_read_stays_where_it_was() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let by_read = |log: &File, from: usize| content(log).split_off(from);
    let by_sendfile = |log: &File, from: usize| spliced(log).split_off(from);
    let ways = [("read", by_read as fn(&File, usize) -> Vec<u8>), ("sent", by_sendfile)];
    for (name, follow) in ways {
        let append = |mount: &Mount| File::options().append(true).open(mount.join(name)).unwrap();
        let mut writer = File::create(here.join(name)).unwrap();
        // As make does to its output.
        fcntl_setfl(&writer, OFlags::APPEND).unwrap();
        let follower = File::open(here.join(name)).unwrap();
        let mut seen = Vec::new();
        for round in 0..20 {
            writer.write_all(format!("a longer line from here, {round}\n").as_bytes()).unwrap();
            seen.extend(follow(&follower, seen.len()));
            append(&there).write_all(format!("there {round}\n").as_bytes()).unwrap();
            follower.metadata().unwrap();
            seen.extend(follow(&follower, seen.len()));
        }
        drop(writer);
        assert_eq!(String::from_utf8(seen).unwrap(), fs::read_to_string(there.join(name)).unwrap());
    }
}

#[test]
fn following_a_log_does_not_interrupt_its_writer() {
    let testbed = testbed();
    let mount = testbed.mount();
    let mut writer = File::options().create(true).append(true).open(mount.join("log")).unwrap();
    let follower = File::open(mount.join("log")).unwrap();
    let sink = File::create("/dev/null").unwrap();
    thread::scope(|scope| {
        let writing = scope.spawn(move || {
            // The large ones come in several pieces.
            for length in [1000; 2000].into_iter().chain([2_500_000; 60]) {
                assert_eq!(writer.write(&vec![b'x'; length]).unwrap(), length);
            }
        });
        while !writing.is_finished() {
            let from = follower.metadata().unwrap().len().saturating_sub(5000);
            let mut bytes = [0; 10_000];
            sendfile(&sink, &follower, Some(&mut from.clone()), bytes.len()).unwrap();
            let length = follower.read_at(&mut bytes, from).unwrap();
            assert!(bytes[..length].iter().all(|byte| *byte == b'x'));
        }
    });
}

/// The write waits for the reader's page, and the reader for a moment between calls.
#[test]
fn nor_does_it_hang_one_that_keeps_a_header_up_to_date() {
    let testbed = testbed();
    let mount = testbed.mount();
    let header = open(mount.join("log"));
    let mut writer = File::options().append(true).open(mount.join("log")).unwrap();
    writer.write_all(b"head").and_then(|()| writer.sync_all()).unwrap();
    thread::scope(|scope| {
        let writing = scope.spawn(|| {
            for count in 0..1000_u32 {
                writer.write_all(b"x").unwrap();
                header.write_all_at(&count.to_le_bytes(), 0).unwrap();
            }
        });
        while !writing.is_finished() {
            spliced(&header);
        }
    });
    assert_eq!(content(&header), [&999_u32.to_le_bytes()[..], &[b'x'; 1000]].concat());
}

/// As when a log is trimmed from its start.
#[test]
fn an_append_and_a_hole_come_before_another_mounts_later_append() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    here.run("printf old > log");
    let mut log = File::options().append(true).open(here.join("log")).unwrap();
    log.write_all(b" here").unwrap();
    for offset in [0, 100] {
        fallocate(&log, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, 2).unwrap();
    }
    fallocate(&log, FallocateFlags::empty(), 0, 1).unwrap();
    fallocate(&log, FallocateFlags::empty(), 0, 8).unwrap();
    File::options().append(true).open(there.join("log")).unwrap().write_all(b" there").unwrap();
    drop(log);
    assert_eq!(fs::read_to_string(there.join("log")).unwrap(), "\0\0d here there");
}

#[test]
fn mounts_that_write_different_ranges_all_keep_their_bytes() {
    // Neighbours share pages and chunks, so anybody who wrote back more than their own would show.
    const STRIPE: usize = 1000;
    let testbed = testbed();
    let mounts = testbed.mounts::<4>();
    let expected: Vec<_> = (0..2000 * STRIPE).map(|at| (at / STRIPE % 251 + 1) as u8).collect();
    side_by_side(&mounts, |index, mount| {
        let file = open(mount.join("file"));
        for (stripe, bytes) in expected.chunks(STRIPE).enumerate().skip(index).step_by(4) {
            file.write_all_at(bytes, (stripe * STRIPE) as u64).unwrap();
            if stripe % 101 == 0 {
                content(&file);
                file.sync_all().unwrap();
            }
        }
    });
    for mount in &mounts {
        assert!(fs::read(mount.join("file")).unwrap() == expected);
    }
    assert!(fs::read(testbed.start_cold(mounts).join("file")).unwrap() == expected);
}

#[test]
fn a_descriptor_that_stays_open_reads_each_new_commit() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let reader = open(here.join("file"));
    for (round, length) in [5000, 5000, 9000, 10, 10].into_iter().enumerate() {
        let bytes = vec![round as u8; length];
        fs::write(there.join("file"), &bytes).unwrap();
        assert!(content(&reader) == bytes, "round {round}");
    }
}

/// The kernel answers these calls without asking, so it must have been told.
#[test]
fn so_does_sendfile_even_on_a_mount_that_is_idle() {
    let testbed = testbed();
    let [steward, here, there] = testbed.mounts();
    there.run("echo first > file");
    let readers = [&steward, &here].map(|mount| File::open(mount.join("file")).unwrap());
    let writer = open(there.join("file"));
    for (round, length) in [5000, 5000, 9000, 10, 10, 0, 70_000].into_iter().enumerate() {
        let bytes = vec![round as u8 + 1; length];
        if round == 3 {
            thread::sleep(Duration::from_secs(9));
        }
        writer.set_len(0).unwrap();
        writer.write_all_at(&bytes, 0).unwrap();
        writer.sync_all().unwrap();
        assert!(readers.iter().all(|reader| spliced(reader) == bytes), "round {round}");
    }
}

/// The kernel raises its size first and drops the last page afterwards, which would show its zeros at
/// most appends. A caller that sleeps with the old page in hand still meets them, at one in 30,000, but
/// only beyond the size that the kernel had when its call began.
#[test]
fn the_last_page_of_a_growing_file_goes_before_its_size_is_raised() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    there.run("echo first > log");
    let reader = File::open(here.join("log")).unwrap();
    let without_asking = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let kernels_size = || statx(&reader, "", without_asking, StatxFlags::SIZE).unwrap().stx_size;
    thread::scope(|scope| {
        let appending = scope.spawn(|| {
            let mut log = File::options().append(true).open(there.join("log")).unwrap();
            for _ in 0..100 {
                log.write_all(b"another line\n").and_then(|()| log.sync_all()).unwrap();
            }
        });
        while !appending.is_finished() {
            scope.spawn(|| fs::metadata(here.join("log")));
            for _ in 0..100 {
                let size = kernels_size() as usize;
                assert!(!spliced(&reader)[..size].contains(&0), "zeros within {size} bytes");
            }
        }
    });
}

/// Or `make` would take what was built from the old bytes for up to date.
#[test]
fn a_commit_is_newer_than_what_another_mount_did_before_it() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let modified =
        |mount: &Mount, name| fs::metadata(mount.join(name)).unwrap().modified().unwrap();
    here.run("echo old > source");
    let source = File::options().write(true).open(here.join("source")).unwrap();
    source.write_all_at(b"new", 0).unwrap();
    File::options().append(true).open(there.join("source")).unwrap().write_all(b"more").unwrap();
    assert_eq!(modified(&here, "source"), modified(&there, "source"));
    source.write_all_at(b"NEW", 0).unwrap();
    fs::copy(there.join("source"), there.join("object")).unwrap();
    drop(source);
    assert!(modified(&there, "source") > modified(&there, "object"));

    // But git records a new file's time before it closes it, and `cp -p` sets one.
    let new = open(here.join("new"));
    new.write_all_at(b"bytes", 0).unwrap();
    let before = new.metadata().unwrap().modified().unwrap();
    drop(new);
    assert_eq!(modified(&there, "new"), before);
    here.run("cp -p source new");
    assert_eq!(modified(&there, "new"), modified(&there, "source"));
}

#[test]
fn shared_writable_mappings_take_turns_under_a_lock() {
    let testbed = testbed();
    let mounts = testbed.mounts::<3>();
    mounts[0].run("truncate -s 1M file");
    side_by_side(&mounts, |_, mount| {
        mount.run(
            r#"python3 -c 'if True:
            import fcntl, mmap
            file = open("file", "r+b")
            pages = mmap.mmap(file.fileno(), 0)
            for _ in range(40):
                fcntl.flock(file, fcntl.LOCK_EX)
                pages[0] += 1
                pages[700_000] += 2
                pages.flush()
                fcntl.flock(file, fcntl.LOCK_UN)'"#,
        )
    });
    let bytes = fs::read(testbed.start_cold(mounts).join("file")).unwrap();
    assert_eq!([bytes[0], bytes[700_000]], [120, 240]);
}

#[test]
fn stores_through_a_mapping_after_the_last_close_are_kept() {
    let testbed = testbed();
    let here = testbed.mount();
    here.run(
        r#"cc -x c -o store - <<'END' && echo 'old text' > file && ./store
        #include <fcntl.h>
        #include <string.h>
        #include <sys/mman.h>
        #include <unistd.h>
        int main(void) {
            int file = open("file", O_RDWR);
            char *page = mmap(0, 9, PROT_WRITE, MAP_SHARED, file, 0);
            close(file);
            memcpy(page, "new", 3);
        }
END"#,
    );
    assert_eq!(testbed.start_cold([here]).run("cat file"), "new text");
}

#[test]
fn closing_never_waits_for_ever_on_a_writer_that_is_syncing_or_dying() {
    let testbed = testbed();
    let mount = testbed.mount();
    // Either writer still seems to be in `write()` while its own next request waits for a turn.
    mount.run(
        r#"python3 -c 'if True:
        import os, signal, time
        for flags in [os.O_SYNC, 0] * 30:
            file, children = os.open("file", os.O_CREAT | os.O_WRONLY | flags), []
            for work in [lambda: os.write(file, b"x")] + [lambda: os.close(os.dup(file))] * 3:
                children.append(os.fork())
                while children[-1] == 0:
                    work()
            time.sleep(0.1)
            for child in children:
                os.kill(child, signal.SIGKILL)
            for child in children:
                os.waitpid(child, 0)
            os.close(file)'"#,
    );
    testbed.start_cold([mount]);
}

/// It starts no process, whose `exec` would commit the files that the test has open.
fn append_to(mount: &Mount, name: &str, text: &str) {
    File::options()
        .append(true)
        .open(mount.join(name))
        .unwrap()
        .write_all(text.as_bytes())
        .unwrap();
}

/// As when a log is emptied by a program that keeps it open.
#[test]
fn a_truncation_spares_what_another_mount_appends_after_it() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    for (size, written, expected) in
        [(0, "", "first second"), (0, "new ", "new first second"), (2, "", "olfirst second")]
    {
        here.run("printf 'old bytes' > log");
        let mut log = open(here.join("log"));
        log.set_len(size).unwrap();
        log.write_all(written.as_bytes()).unwrap();
        append_to(&there, "log", "first");
        append_to(&there, "log", " second");
        drop(log);
        assert_eq!(there.run("cat log"), expected);
    }
    // Of two rewrites the later wins whole, whichever is closed last.
    let mut log = File::create(here.join("log")).unwrap();
    log.write_all(b"short").unwrap();
    fs::write(there.join("log"), "much longer than it has ever been").unwrap();
    drop(log);
    assert_eq!(
        testbed.start_cold([here, there]).run("cat log"),
        "much longer than it has ever been"
    );
}

/// The kernel sends such a call as a write at the end of the file as it last knew it.
#[test]
fn a_write_with_rwf_append_overwrites_no_other_append() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let log = open(here.join("log"));
    let append = |text: &str| {
        pwritev2(&log, &[IoSlice::new(text.as_bytes())], 0, ReadWriteFlags::APPEND).unwrap();
    };
    append("1");
    append_to(&there, "log", "a");
    append("2");
    log.sync_all().unwrap();
    append_to(&there, "log", "b");
    log.write_all_at(b"A", 0).unwrap();
    append("3");
    drop(log);
    assert_eq!(there.run("cat log"), "A12b3");
}

/// A plain write claims the end of the file only until it is committed, whoever does that.
#[test]
fn a_write_with_rwf_append_is_recognised_after_a_committed_plain_write() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let log = open(here.join("log"));
    log.write_all_at(b"header ", 0).unwrap();
    open(here.join("log")).sync_all().unwrap();
    pwritev2(&log, &[IoSlice::new(b"ours")], 0, ReadWriteFlags::APPEND).unwrap();
    append_to(&there, "log", "theirs ");
    drop(log);
    assert_eq!(there.run("cat log"), "header theirs ours");
}
