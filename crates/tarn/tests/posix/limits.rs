//! Each limit is met at the call, with its errno, and does no harm to the mount or the volume.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileExt, symlink};

use rustix::fs::{
    Dir, DirEntry, FallocateFlags, Mode, OFlags, SeekFrom, XattrFlags, fallocate, flistxattr,
    fremovexattr, fsetxattr, mkdirat, openat, renameat, seek,
};
use rustix::io::Errno;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tarn_testbed::Mount;

use crate::{content, errno, open, testbed};

/// The most memory that the daemon has had, in MiB.
fn peak_memory(mount: &Mount) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", mount.pid().as_raw_pid())).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().strip_suffix(" kB").unwrap().parse::<u64>().unwrap() >> 10
}

fn allow_many_descriptors() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}

/// Gives `file` the bytes `\0x`, `count` times over, with each `x` a fragment of its own.
fn fragment(file: &File, count: u64) {
    (0..count).for_each(|number| file.write_all_at(b"x", 2 * number + 1).unwrap());
    file.sync_all().unwrap();
}

#[test]
fn extended_attributes_are_limited_in_number_names_and_bytes() {
    let testbed = testbed();
    let mount = testbed.mount();
    // The length of each name and value, and how many of those fit.
    for (name_bytes, value_bytes, fit) in [(10, 1, 1024), (255, 1, 256), (10, 16 << 10, 64)] {
        let file = open(mount.join(fit.to_string()));
        let name = |number: usize| format!("user.{number:0width$}", width = name_bytes - 5);
        let set =
            |number| fsetxattr(&file, name(number), &vec![1; value_bytes], XattrFlags::empty());
        (0..fit).for_each(|number| set(number).unwrap());
        assert_eq!(set(fit), Err(Errno::NOSPC));
        assert_eq!(set(0), Ok(()), "replacing one takes no more room");
        assert_eq!(flistxattr(&file, &mut vec![0u8; 64 << 10]), Ok(fit * (name_bytes + 1)));
        fremovexattr(&file, name(0)).unwrap();
        assert_eq!(set(fit), Ok(()));
    }
    testbed.start_cold([mount]);
}

#[test]
fn a_directory_cannot_be_moved_below_more_than_1024_others() {
    let testbed = testbed();
    let mounts = testbed.mounts::<2>();
    let root = OwnedFd::from(File::open(mounts[1].path()).unwrap());
    let descend = |parent: OwnedFd, _| {
        mkdirat(&parent, "d", Mode::RWXU).unwrap();
        openat(&parent, "d", OFlags::DIRECTORY, Mode::empty()).unwrap()
    };
    mounts[0].run("mkdir first second; touch file");
    let deepest_allowed = (0..1024).fold(root.try_clone().unwrap(), descend);
    renameat(&root, "first", &deepest_allowed, "first").unwrap();
    let too_deep = (0..1).fold(deepest_allowed, descend);
    assert_eq!(renameat(&root, "second", &too_deep, "second"), Err(Errno::MLINK));

    // Nothing else depends on depth, and a deep directory can always be moved up.
    renameat(&root, "file", &too_deep, "file").unwrap();
    mkdirat(&too_deep, "third", Mode::RWXU).unwrap();
    renameat(&too_deep, "third", &too_deep, "renamed").unwrap();
    renameat(&too_deep, "renamed", &root, "third").unwrap();
    drop((root, too_deep));
    assert_eq!(testbed.start_cold(mounts).run("echo *"), "d second third");
}

#[test]
fn a_file_has_at_most_4096_locks_and_a_refused_unlock_does_no_harm() {
    let testbed = testbed();
    let mount = testbed.mount();
    let refusals = mount.run(
        r#"python3 -c 'if True:
        import errno, fcntl, os
        file = open("file", "w")
        def attempt(how, length, start):
            try: fcntl.lockf(file, how, length, start); print("done")
            except OSError as error: print(errno.errorcode[error.errno])
        for number in range(4096): fcntl.lockf(file, fcntl.LOCK_EX, 3, 4 * number)
        attempt(fcntl.LOCK_EX, 3, 4 * 4096)
        attempt(fcntl.LOCK_UN, 1, 1)
        attempt(fcntl.LOCK_EX, 1, 3)
        attempt(fcntl.LOCK_UN, 1, 1)
        file.write("saved"); file.flush(); os.fsync(file)'"#,
    );
    assert_eq!(refusals, "ENOLCK\nENOLCK\ndone\ndone");
    assert_eq!(testbed.start_cold([mount]).run("cat file"), "saved");
}

#[test]
fn very_many_holes_are_committed_early() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let file = open(here.join("file"));
    file.write_all_at(&[b'x'; 1 << 18], 0).unwrap();
    file.sync_all().unwrap();
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    (0..=1 << 16).for_each(|number| fallocate(&file, flags, 2 * number, 1).unwrap());
    assert!(fs::read(there.join("file")).unwrap().starts_with(&b"\0x".repeat(1 << 15)));
}

#[test]
fn a_file_in_very_many_fragments_is_read_overwritten_and_shortened_in_steps() {
    const FRAGMENTS: u64 = 300_000;
    let testbed = testbed();
    let mount = testbed.mount();
    fragment(&open(mount.join("file")), FRAGMENTS);
    let mount = testbed.start_cold([mount]);
    let mut file = open(mount.join("file"));
    assert!(content(&file) == b"\0x".repeat(FRAGMENTS as usize));

    // These calls follow on from each other, so nothing but their number brings about a commit.
    (0..FRAGMENTS / 1000).for_each(|_| file.write_all(&[b'y'; 2000]).unwrap());
    file.sync_all().unwrap();
    assert!(content(&file) == b"yy".repeat(FRAGMENTS as usize));
    file.set_len(4).unwrap();
    drop(file);
    assert_eq!(testbed.start_cold([mount]).run("cat file"), "yyyy");
}

#[test]
fn a_file_in_very_many_fragments_is_truncated_in_one_commit() {
    const FRAGMENTS: u64 = 270_000;
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let file = open(here.join("file"));
    fragment(&file, FRAGMENTS);

    let other = open(there.join("file"));
    other.write_all_at(b"b", 0).unwrap();
    drop(file);

    let file = open(here.join("file"));
    file.set_len(6).unwrap();
    file.write_all_at(b"a", 3).unwrap();
    file.write_all_at(b"z", 9).unwrap();
    assert_eq!(other.metadata().unwrap().len(), 2 * FRAGMENTS);
    file.sync_all().unwrap();
    drop((file, other));
    let expected = b"bx\0a\0x\0\0\0z";
    assert_eq!(fs::read(there.join("file")).unwrap(), expected);

    // From here on it is a file like any other.
    there.run("printf more >>file; truncate -s 12 file");
    let expected = [&expected[..], b"mo"].concat();
    let cold = testbed.start_cold([here, there]);
    assert_eq!(fs::read(cold.join("file")).unwrap(), expected);
    testbed.collect_garbage();
    assert_eq!(fs::read(testbed.start_cold([cold]).join("file")).unwrap(), expected);
}

#[test]
fn a_removal_of_very_many_fragments_keeps_what_another_mount_adds() {
    const FRAGMENTS: u64 = 270_000;
    const SIZE: u64 = 2 * FRAGMENTS;
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let names = ["cut", "punched"];
    let [cut, punched] = names.map(|name| open(here.join(name)));
    [&cut, &punched].into_iter().for_each(|file| fragment(file, FRAGMENTS));

    cut.set_len(4).unwrap();
    cut.write_all_at(b"own", 3).unwrap();
    fallocate(&punched, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 2, SIZE - 4)
        .unwrap();
    punched.write_all_at(b"own", 3).unwrap();
    for name in names {
        for line in [b"one", b"two"] {
            File::options().append(true).open(there.join(name)).unwrap().write_all(line).unwrap();
        }
    }
    let hole = vec![0; SIZE as usize - 8];
    let expected = [b"\0x\0ownonetwo".to_vec(), [b"\0x\0own", &hole[..], b"\0xonetwo"].concat()];
    for (file, expected) in [cut, punched].into_iter().zip(&expected) {
        assert!(content(&file) == *expected, "before the commit");
        file.sync_all().unwrap();
    }
    testbed.collect_garbage();
    let cold = testbed.start_cold([here, there]);
    assert!(names.map(|name| fs::read(cold.join(name)).unwrap()) == expected);
}

#[test]
fn an_unlinked_file_is_read_and_searched_across_pages_of_fragments() {
    const FRAGMENTS: u64 = 10_000;
    let testbed = testbed();
    let mount = testbed.mount();
    let file = open(mount.join("file"));
    fragment(&file, FRAGMENTS);
    fs::remove_file(mount.join("file")).unwrap();
    assert!(content(&file) == b"\0x".repeat(FRAGMENTS as usize));
    (0..FRAGMENTS - 1).for_each(|number| file.write_all_at(b"y", 2 * number).unwrap());
    file.sync_all().unwrap();
    assert_eq!(seek(&file, SeekFrom::Hole(0)), Ok(2 * FRAGMENTS));
    assert_eq!(seek(&file, SeekFrom::Hole(2 * FRAGMENTS - 1)), Ok(2 * FRAGMENTS));
    assert!(content(&file) == [&b"yx".repeat(FRAGMENTS as usize - 1)[..], b"\0x"].concat());
    file.write_all_at(b"z", 1 << 20).unwrap();
    file.sync_all().unwrap();
    assert_eq!(seek(&file, SeekFrom::Hole(0)), Ok((2 * FRAGMENTS).next_multiple_of(4096)));
}

#[test]
fn a_read_holds_only_what_it_needs_of_each_chunk() {
    const CHUNKS: usize = 600;
    let testbed = testbed();
    let mount = testbed.mount();
    let file = open(mount.join("file"));
    // Each write leaves one byte of the one before.
    for offset in 0..CHUNKS {
        file.write_all_at(&vec![offset as u8; 1 << 20], offset as u64).unwrap();
        file.sync_all().unwrap();
    }
    let mut start = vec![0; CHUNKS];
    file.read_exact_at(&mut start, 0).unwrap();
    assert!(start.into_iter().eq((0..CHUNKS).map(|offset| offset as u8)));
    assert!(peak_memory(&mount) < 400, "{} MiB", peak_memory(&mount));
}

#[test]
fn small_writes_to_very_many_open_files_do_not_stay_in_memory() {
    allow_many_descriptors();
    let testbed = testbed();
    let mount = testbed.mount();
    let bytes = |number: usize| format!("{number:06}").repeat(10_000);
    let write = |number: usize| {
        let mut file = open(mount.join(number.to_string()));
        file.write_all(bytes(number).as_bytes()).map(|()| file).unwrap()
    };
    let files: Vec<_> = (0..7000).map(write).collect();
    assert!(peak_memory(&mount) < 350, "{} MiB", peak_memory(&mount));
    for (number, file) in files.iter().enumerate() {
        assert!(content(file) == bytes(number).as_bytes());
    }
    drop(files);
    let cold = testbed.start_cold([mount]);
    for number in [0, 3500, 6999] {
        assert!(fs::read_to_string(cold.join(number.to_string())).unwrap() == bytes(number));
    }
}

#[test]
fn many_open_directories_keep_little_each_and_still_list_every_name() {
    allow_many_descriptors();
    let testbed = testbed();
    let mount = testbed.mount();
    let expected: Vec<_> = (0..600).map(|number| format!("{number:0255}")).collect();
    expected.iter().for_each(|name| symlink("target", mount.join(name)).unwrap());
    let begin = |_| {
        let mut listing = Dir::new(File::open(mount.path()).unwrap()).unwrap();
        listing.read().unwrap().unwrap();
        listing
    };
    let mut listings: Vec<_> = (0..4000).map(begin).collect();
    assert!(peak_memory(&mount) < 300, "{} MiB", peak_memory(&mount));

    let last = listings.last_mut().unwrap();
    let name = |entry: &DirEntry| entry.file_name().to_str().unwrap().to_owned();
    let entries: Vec<_> = last.by_ref().skip(1).map(Result::unwrap).collect();
    assert!(entries.iter().map(name).eq(expected.iter().cloned()));
    for position in [500, 7, 300] {
        last.seek(entries[position].offset()).unwrap();
        assert_eq!(name(&last.read().unwrap().unwrap()), expected[position + 1]);
    }
    last.rewind();
    assert_eq!(last.count(), expected.len() + 2);
}

/// The kernel takes a size beyond the largest for a sign of damage, and gives up on the inode.
#[test]
fn appends_that_no_longer_fit_leave_the_file_usable() {
    let testbed = testbed();
    let mounts = testbed.mounts::<2>();
    mounts[0].run(&format!("truncate -s {} file", i64::MAX - 4));
    let [first, second] = mounts.each_ref().map(|mount| {
        let mut file = File::options().append(true).open(mount.join("file")).unwrap();
        file.write_all(b"abc").map(|()| file).unwrap()
    });
    first.sync_all().unwrap();
    assert_eq!(second.metadata().unwrap().len(), i64::MAX as u64);
    assert_eq!(errno(second.sync_all()), Errno::FBIG);
}

#[test]
#[ignore = "long"]
fn scattered_writes_to_many_files_are_committed_early_once_the_mount_holds_too_many() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let scatter = |name: u64, count: u64| {
        let file = open(here.join(name.to_string()));
        (0..count).for_each(|number| file.write_all_at(b"x", 2 * number).unwrap());
        file
    };
    let _idle: Vec<_> = (0..16).map(|name| scatter(name, 1 << 15)).collect();
    assert_eq!(there.join("0").metadata().unwrap().len(), 0);
    let _next = scatter(16, 100);
    assert_ne!(there.join("16").metadata().unwrap().len(), 0);
}
