//! A very large directory, and very large or scattered files.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::{FileExt, symlink};

use tarn_testbed::side_by_side;

use crate::{names, open, testbed};

#[test]
fn a_directory_holds_100_000_entries() {
    let testbed = testbed();
    let mounts = testbed.mounts::<4>();
    let expected: Vec<_> = (0..100_000).map(|number| format!("{number:06}")).collect();
    let share = |index: usize| &expected[index * 25_000..][..25_000];
    fs::create_dir(mounts[0].join("large")).unwrap();
    side_by_side(&mounts, |index, mount| {
        share(index).iter().for_each(|name| symlink(name, mount.join("large").join(name)).unwrap());
    });
    assert!(names(mounts[0].join("large")) == expected);

    let cold = testbed.start_cold(mounts);
    assert!(names(cold.join("large")) == expected);
    assert_eq!(cold.run("readlink large/0{00000,54321,99999}"), "000000\n054321\n099999");
    cold.run("rm -r large");
    assert!(names(testbed.start_cold([cold]).path()).is_empty());
}

#[test]
fn very_many_scattered_writes_are_committed_early_and_whole() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let file = open(here.join("file"));
    (0..(1 << 16) - 1).for_each(|number| file.write_all_at(b"x", 2 * number).unwrap());
    // The kernel sends this one in pieces, the first of which reaches the limit.
    file.write_all_at(&vec![b'y'; 3 << 20], 1 << 20).unwrap();
    assert_eq!(there.join("file").metadata().unwrap().len(), 0);
    file.write_all_at(b"z", 5 << 20).unwrap();
    assert_eq!(there.join("file").metadata().unwrap().len(), 4 << 20);
}

/// One batch could not list them all.
#[test]
#[ignore = "long"]
fn a_file_takes_a_million_scattered_writes_before_its_first_sync() {
    const WRITES: u64 = 1_100_000;
    let testbed = testbed();
    let mounts = testbed.mounts::<2>();
    let file = open(mounts[0].join("file"));
    (0..WRITES).for_each(|number| file.write_all_at(b"x", 2 * number + 1).unwrap());
    file.sync_all().unwrap();
    drop(file);
    let cold = testbed.start_cold(mounts);
    assert!(fs::read(cold.join("file")).unwrap() == b"\0x".repeat(WRITES as usize));
    cold.run("for size in {2000000..0..400000}; do truncate -s $size file; done");
    assert_eq!(testbed.start_cold([cold]).run("stat -c %s file"), "0");
}

/// One batch could list neither what goes nor what stays, and no reader could decode it.
#[test]
#[ignore = "long"]
fn a_file_in_millions_of_fragments_is_halved_at_once_and_shortened_in_steps() {
    const WRITES: u64 = 2_600_000;
    let testbed = testbed();
    let mount = testbed.mount();
    let file = open(mount.join("file"));
    (0..WRITES).for_each(|number| file.write_all_at(b"x", 2 * number + 1).unwrap());
    file.sync_all().unwrap();
    drop(file);
    let file = open(mount.join("file"));
    assert_eq!(file.metadata().unwrap().len(), 2 * WRITES);
    file.set_len(WRITES).and_then(|()| file.sync_all()).unwrap();
    drop(file);
    let mount = testbed.start_cold([mount]);
    assert!(fs::read(mount.join("file")).unwrap() == b"\0x".repeat(WRITES as usize / 2));
    let file = open(mount.join("file"));
    for size in (4..WRITES).step_by(500_000).collect::<Vec<_>>().into_iter().rev() {
        file.set_len(size).and_then(|()| file.sync_all()).unwrap();
    }
    drop(file);
    assert_eq!(fs::read(testbed.start_cold([mount]).join("file")).unwrap(), b"\0x\0x");
}

/// The kernel checks that limit too, but against the size that it last saw.
#[test]
fn an_append_past_the_largest_size_gives_efbig() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let mut file = File::options().create(true).append(true).open(here.join("file")).unwrap();
    there.run(&format!("truncate -s {} file", i64::MAX - 1));
    let appended = file.write_all(b"too much").and_then(|()| file.sync_all());
    assert_eq!(appended.unwrap_err().kind(), ErrorKind::FileTooLarge);
    drop(file);
    let size = testbed.start_cold([here, there]).join("file").metadata().unwrap().len();
    assert_eq!(size, i64::MAX as u64 - 1);
}

#[test]
#[ignore = "long"]
fn a_file_holds_30_gigabytes() {
    const BLOCK_BYTES: usize = 1_000_000;
    // Every byte is written and every 4 KiB differs, yet it compresses to fit a small disk.
    let block = |number: u64| {
        let (mut bytes, mut random) = (vec![b'.'; BLOCK_BYTES], fastrand::Rng::with_seed(number));
        bytes.chunks_mut(4096).for_each(|page| random.fill(&mut page[..64]));
        bytes
    };
    let testbed = testbed();
    let mounts = testbed.mounts::<2>();
    for (half, mount) in [0..15_000, 15_000..30_000].into_iter().zip(&mounts) {
        let mut file = File::options().create(true).append(true).open(mount.join("file")).unwrap();
        half.for_each(|number| file.write_all(&block(number)).unwrap());
        file.sync_all().unwrap();
    }

    let cold = testbed.start_cold(mounts);
    let (mut file, mut bytes) = (File::open(cold.join("file")).unwrap(), vec![0; BLOCK_BYTES]);
    assert_eq!(file.metadata().unwrap().len(), 30_000_000_000);
    for number in 0..30_000 {
        file.read_exact(&mut bytes).unwrap();
        assert!(bytes == block(number), "block {number}");
    }
}
