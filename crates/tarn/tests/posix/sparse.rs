//! Holes.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};

use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};
use rustix::io::Errno;

use crate::{open, testbed};

const MIB: u64 = 1 << 20;
const FAR: u64 = 1 << 40;

/// The stretches that `SEEK_DATA` and `SEEK_HOLE` call data.
fn data(file: &File) -> Vec<Range<u64>> {
    let mut found: Vec<Range<u64>> = Vec::new();
    loop {
        match seek(file, SeekFrom::Data(found.last().map_or(0, |last| last.end))) {
            Ok(start) => found.push(start..seek(file, SeekFrom::Hole(start)).unwrap()),
            Err(Errno::NXIO) => return found,
            Err(error) => panic!("{error}"),
        }
    }
}

#[test]
fn holes_take_no_space_read_as_zeros_and_are_found_from_every_mount() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let file = open(here.join("file"));
    file.write_all_at(&vec![1; 3 * MIB as usize], 0).unwrap();
    file.write_all_at(b"far", FAR).unwrap();
    drop(file);

    let file = open(there.join("file"));
    assert_eq!(data(&file), [0..3 * MIB, FAR..FAR + 3]);
    fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, MIB, MIB).unwrap();
    fallocate(&file, FallocateFlags::KEEP_SIZE, 0, 3 * FAR).unwrap();
    fallocate(&file, FallocateFlags::empty(), FAR, FAR).unwrap();
    drop(file);

    let check = |file: File| {
        assert_eq!(data(&file), [0..MIB, 2 * MIB..3 * MIB, FAR..FAR + 4096]);
        let metadata = file.metadata().unwrap();
        assert_eq!((metadata.len(), metadata.blocks()), (2 * FAR, 2 * MIB / 512 + 1));
        for (offset, expected) in [(MIB - 2, [1, 1, 0, 0]), (FAR - 1, *b"\0far")] {
            let mut bytes = [9; 4];
            file.read_exact_at(&mut bytes, offset).unwrap();
            assert_eq!(bytes, expected);
        }
    };
    check(open(here.join("file")));
    check(open(testbed.start_cold([here, there]).join("file")));
}

#[test]
fn holes_are_whole_blocks_as_on_a_disk() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    let file = open(here.join("file"));
    for offset in [10, 4000, 4200, 3 * 4096 - 1, 5 * 4096 + 7, 7 * 4096] {
        file.write_all_at(b"x", offset).unwrap();
    }
    file.set_len(8 * 4096 + 5).unwrap();
    drop(file);

    let file = open(there.join("file"));
    assert_eq!(data(&file), [0..3 * 4096, 5 * 4096..6 * 4096, 7 * 4096..8 * 4096]);
    for (from, data, hole) in [(11, 11, 12288), (12289, 20480, 12289), (24000, 24000, 24576)] {
        assert_eq!(seek(&file, SeekFrom::Data(from)), Ok(data));
        assert_eq!(seek(&file, SeekFrom::Hole(from)), Ok(hole));
    }
}

#[test]
fn bytes_cut_off_on_one_mount_do_not_return_when_another_extends_the_file() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    here.run("printf abcdefgh > file; cat file");
    there.run("truncate -s 2 file");
    assert_eq!(here.run("truncate -s 5 file; cat file"), "ab\0\0\0");
    assert_eq!(testbed.start_cold([here, there]).run("cat file"), "ab\0\0\0");
}
