//! Cached pages follow the file's version, even when its size and time stay as they were.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::ptr;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::UNIX_EPOCH;

use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::param::page_size;
use tarn_testbed::Testbed;

use crate::{TARN, amid};

fn overwrite_stealthily(path: &Path, byte: u8) {
    let file = File::options().write(true).create(true).truncate(false).open(path).unwrap();
    file.write_all_at(&[byte], 0).unwrap();
    file.set_modified(UNIX_EPOCH).unwrap();
}

#[test]
fn an_open_sees_the_last_close() {
    let testbed = Testbed::with_volume(TARN);
    let (here, elsewhere) = (testbed.mount(), testbed.mount());
    let bustle = || drop(fs::read(here.join("file")));
    amid(bustle, || {
        for byte in 0..=255 {
            overwrite_stealthily(&elsewhere.join("file"), byte);
            assert_eq!(fs::read(here.join("file")).unwrap(), [byte]);
        }
    });
}

#[test]
fn so_does_a_descriptor_that_stays_open() {
    let testbed = Testbed::with_volume(TARN);
    let (here, elsewhere) = (testbed.mount(), testbed.mount());
    overwrite_stealthily(&elsewhere.join("file"), 0);
    let file = File::open(here.join("file")).unwrap();
    for byte in 1..50 {
        overwrite_stealthily(&elsewhere.join("file"), byte);
        let mut read = [0];
        file.read_exact_at(&mut read, 0).unwrap();
        assert_eq!(read, [byte]);
    }
}

#[test]
fn so_does_a_mapping_once_it_has_the_lock() {
    let testbed = Testbed::with_volume(TARN);
    let (here, elsewhere) = (testbed.mount(), testbed.mount());
    overwrite_stealthily(&elsewhere.join("file"), 0);
    let file = File::open(here.join("file")).unwrap();
    // SAFETY: the file always has one byte, which is read only while it is mapped.
    unsafe {
        let page = mmap(ptr::null_mut(), 1, ProtFlags::READ, MapFlags::SHARED, &file, 0).unwrap();
        for byte in 1..50 {
            overwrite_stealthily(&elsewhere.join("file"), byte);
            file.lock().unwrap();
            assert_eq!(page.cast::<u8>().read_volatile(), byte);
            file.unlock().unwrap();
        }
        munmap(page, 1).unwrap();
    }
}

fn append(path: &Path) {
    File::options().append(true).create(true).open(path).unwrap().write_all(&[7; 100]).unwrap();
}

fn assert_reads_all_that_stat_shows(file: &File) {
    let size = file.metadata().unwrap().len();
    let mut tail = [0; 100];
    file.read_exact_at(&mut tail, size - 100).unwrap();
    assert_eq!(tail, [7; 100]);
}

/// Each append and each other reply can make the kernel discard the size that it has just shown.
#[test]
fn a_file_that_grows_on_both_mounts_is_as_long_as_stat_says() {
    let testbed = Testbed::with_volume(TARN);
    let mounts = [testbed.mount(), testbed.mount()];
    let path = mounts[0].join("file");
    append(&path);
    let check = || assert_reads_all_that_stat_shows(&File::open(&path).unwrap());
    amid(check, || {
        std::thread::scope(|scope| {
            for mount in mounts.iter().chain(&mounts) {
                scope.spawn(|| (0..200).for_each(|_| append(&mount.join("file"))));
            }
        });
    });
}

#[test]
fn so_is_one_that_grows_under_an_open_descriptor() {
    let testbed = Testbed::with_volume(TARN);
    let (here, elsewhere) = (testbed.mount(), testbed.mount());
    append(&elsewhere.join("file"));
    let file = File::open(here.join("file")).unwrap();
    let check = || assert_reads_all_that_stat_shows(&file);
    amid(check, || amid(check, || (0..300).for_each(|_| append(&elsewhere.join("file")))));
}

/// The kernel fills a page that comes back short with zeros, and may still have the old size.
#[test]
fn a_file_that_shrinks_under_an_open_descriptor_does_not_read_as_zeros() {
    const BYTES: usize = 20_000;
    const STEP: usize = 17;
    let testbed = Testbed::with_volume(TARN);
    let (here, elsewhere) = (testbed.mount(), testbed.mount());
    let written = File::create(elsewhere.join("file")).unwrap();
    let file = File::open(here.join("file")).unwrap();
    // Odd while a change is under way.
    let changes = AtomicUsize::new(0);
    let check = || {
        let (before, mut bytes) = (changes.load(SeqCst), [0; BYTES]);
        let length = file.read_at(&mut bytes, 0).unwrap();
        let Some(first) = bytes[..length].iter().position(|byte| *byte == 0) else { return };
        // As on a local disk, the kernel clears the rest of the last page under a reader's hands.
        let overlaps_a_change = before % 2 == 1 || before != changes.load(SeqCst);
        let rest = &bytes[first.next_multiple_of(page_size()).min(length)..length];
        assert!(
            overlaps_a_change && first % STEP == 0 && !rest.contains(&0),
            "zeros from {first} among {length} bytes"
        );
    };
    let change = |make: &dyn Fn() -> io::Result<()>| {
        changes.fetch_add(1, SeqCst);
        make().and_then(|()| written.sync_all()).unwrap();
        changes.fetch_add(1, SeqCst);
        check();
    };
    amid(check, || {
        amid(check, || {
            for round in 0..500 {
                change(&|| written.write_all_at(&[7; BYTES], 0));
                change(&|| written.set_len((round * STEP) as u64));
            }
        });
    });
}

/// A reader may have the old last page in hand, zeros and all, when the size goes up.
#[test]
fn nor_does_one_that_grows() {
    const APPENDS: usize = 1_000;
    let testbed = Testbed::with_volume(TARN);
    let (here, elsewhere) = (testbed.mount(), testbed.mount());
    append(&elsewhere.join("file"));
    let file = File::open(here.join("file")).unwrap();
    let check = || {
        let mut bytes = vec![0; 100 * (1 + APPENDS)];
        let length = file.read_at(&mut bytes, 0).unwrap();
        assert!(!bytes[..length].contains(&0), "zeros among {length} bytes");
    };
    amid(check, || amid(check, || (0..APPENDS).for_each(|_| append(&elsewhere.join("file")))));
}
