//! Reads and mappings follow the file's version, even when its size and time stay as they were.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, fchown};
use std::path::Path;
use std::ptr;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::UNIX_EPOCH;

use rustix::fs::{MemfdFlags, memfd_create, sendfile};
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

/// The kernel writes a page back as far as the size that it has by then.
#[test]
fn the_zeros_that_fill_a_mapped_last_page_do_not_replace_another_mounts_append() {
    let testbed = Testbed::with_volume(TARN);
    let (here, elsewhere) = (testbed.mount(), testbed.mount());
    append(&elsewhere.join("file"));
    let file = File::options().read(true).write(true).open(here.join("file")).unwrap();
    let mut expected = vec![7; 100];
    let both = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: only bytes of the file are stored to, while it is mapped.
    unsafe {
        let page = mmap(ptr::null_mut(), 4096, both, MapFlags::SHARED, &file, 0).unwrap();
        let store = |at: usize, byte| page.cast::<u8>().add(at).write_volatile(byte);
        amid(
            || drop(fs::metadata(here.join("file"))),
            || {
                for round in 0..30 {
                    store(round, 1);
                    expected[round] = 1;
                    append(&elsewhere.join("file"));
                    expected.extend([7; 100]);
                    file.sync_all().unwrap();
                }
            },
        );
        // Zeros that a program stores there do count.
        file.set_len(4000).unwrap();
        expected.resize(4000, 0);
        for (at, byte) in [(3999, 9), (3999, 0), (3099, 0)] {
            store(at, byte);
            expected[at] = byte;
            file.sync_all().unwrap();
            assert_eq!(fs::read(elsewhere.join("file")).unwrap(), expected);
        }
        munmap(page, 4096).unwrap();
    }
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
    let check = || {
        let mut bytes = [0; BYTES];
        let length = file.read_at(&mut bytes, 0).unwrap();
        assert!(!bytes[..length].contains(&0), "zeros among {length} bytes");
    };
    let change = |make: &dyn Fn() -> io::Result<()>| {
        make().and_then(|()| written.sync_all()).unwrap();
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

/// Linux 7.3 zeros the new bytes of a cached page if it first hears of a larger size in the reply to a SETATTR.
#[test]
fn a_change_of_attributes_does_not_zero_what_another_mount_has_added() {
    const ROUNDS: u64 = 500;
    const SMALL: u64 = 3_000;
    let testbed = Testbed::with_volume(TARN);
    let (here, elsewhere) = (testbed.mount(), testbed.mount());
    fs::write(elsewhere.join("file"), [7; SMALL as usize]).unwrap();
    let written = File::options().write(true).open(elsewhere.join("file")).unwrap();
    let (file, grown) = (File::open(here.join("file")).unwrap(), vec![7; 184_000]);
    let (round, spoiled) = (AtomicU64::new(0), Mutex::new(BTreeSet::new()));
    let send = || {
        let copy = File::from(memfd_create("copy", MemfdFlags::CLOEXEC).unwrap());
        // A file that shrinks meanwhile may give EINTR.
        let mut bytes = vec![0; sendfile(&copy, &file, Some(&mut 0), grown.len()).unwrap_or(0)];
        copy.read_exact_at(&mut bytes, 0).unwrap();
        if bytes.len() == grown.len() && bytes.contains(&0) {
            spoiled.lock().unwrap().insert(round.load(SeqCst));
            let padding = SMALL as usize..(SMALL as usize).next_multiple_of(page_size());
            let stray = (0..bytes.len()).find(|at| bytes[*at] == 0 && !padding.contains(at));
            assert_eq!(stray, None, "a zero outside the old last page");
        }
    };
    let touch = || fchown(&file, None, None).unwrap();
    let grow_and_shrink = || {
        while round.fetch_add(1, SeqCst) < ROUNDS {
            written.write_all_at(&grown, 0).and_then(|()| written.sync_all()).unwrap();
            written.set_len(SMALL).and_then(|()| written.sync_all()).unwrap();
        }
    };
    amid(touch, || amid(send, || amid(send, grow_and_shrink)));
    let spoiled = spoiled.into_inner().unwrap().len() as u64;
    // A caller that is held up with the old last page in hand may still send its padding, but rarely.
    assert!(spoiled < ROUNDS / 20, "zeros in {spoiled} rounds of {ROUNDS}");
}

/// A reader that begins at the old end never has the padded page in hand, and a file that only grows is
/// never cleared by a truncation. So nothing is left to excuse a single zero.
#[test]
fn nor_does_it_ever_for_a_reader_that_begins_at_the_old_end() {
    const SMALL: usize = 3_000;
    let testbed = Testbed::with_volume(TARN);
    let (here, elsewhere) = (testbed.mount(), testbed.mount());
    let added = vec![7; 10_000];
    for name in (0..500).map(|round| round.to_string()) {
        fs::write(elsewhere.join(&name), [7; SMALL]).unwrap();
        let written = File::options().write(true).open(elsewhere.join(&name)).unwrap();
        let file = File::open(here.join(&name)).unwrap();
        let send = || {
            let (mut reader, pipe) = io::pipe().unwrap();
            // This keeps the page cached, and brings it back as soon as it has been dropped.
            assert_eq!(sendfile(&pipe, &file, Some(&mut 0), 1), Ok(1));
            reader.read_exact(&mut [0]).unwrap();
            let sent = sendfile(&pipe, &file, Some(&mut (SMALL as u64)), added.len()).unwrap();
            let mut bytes = vec![0; sent];
            reader.read_exact(&mut bytes).unwrap();
            assert!(!bytes.contains(&0), "zeros among {sent} bytes of file {name}");
        };
        let touch = || fchown(&file, None, None).unwrap();
        let grow = || written.write_all_at(&added, SMALL as u64).and_then(|()| written.sync_all());
        amid(touch, || amid(send, || grow().unwrap()));
    }
}

/// A direct write goes around the page that a mapping has, and which is later written back whole.
#[test]
fn a_mapping_does_not_undo_a_write_to_the_same_page() {
    let testbed = Testbed::with_volume(TARN);
    let mount = testbed.mount();
    fs::write(mount.join("file"), [0; 16]).unwrap();
    let file = File::options().read(true).write(true).open(mount.join("file")).unwrap();
    let access = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the file keeps its size, and the mapping is used only through atomics.
    let mapped: &[AtomicU64; 2] =
        unsafe { &*mmap(ptr::null_mut(), 16, access, MapFlags::SHARED, &file, 0).unwrap().cast() };
    let bustle = || _ = mapped[0].fetch_add(1, SeqCst);
    amid(bustle, || {
        for round in 1..3_000_u64 {
            file.write_all_at(&round.to_ne_bytes(), 8).unwrap();
            let mut read = [0; 8];
            file.read_exact_at(&mut read, 8).unwrap();
            assert_eq!((u64::from_ne_bytes(read), mapped[1].load(SeqCst)), (round, round));
        }
    });
    // SAFETY: nothing uses it any more.
    unsafe { munmap(ptr::from_ref(mapped).cast_mut().cast(), 16).unwrap() };
}

/// Programs alone keep their pages from one open to the next.
#[test]
fn a_program_that_is_overwritten_in_place_runs_anew() {
    let testbed = Testbed::with_volume(TARN);
    let (here, elsewhere) = (testbed.mount(), testbed.mount());
    for status in 1..10 {
        elsewhere.run(&format!("echo 'int main() {{ return {status}; }}' | cc -xc - -o built"));
        elsewhere.run("cat built 1<> program; chmod +x program; touch -d @0 program");
        assert_eq!(here.run("./program || echo $?"), status.to_string());
    }
}

#[test]
fn a_copy_sees_the_last_close_through_a_descriptor_that_stays_open() {
    let testbed = Testbed::with_volume(TARN);
    let (here, elsewhere) = (testbed.mount(), testbed.mount());
    overwrite_stealthily(&elsewhere.join("file"), 0);
    let (file, copy) =
        (File::open(here.join("file")).unwrap(), File::create(here.join("copy")).unwrap());
    for byte in 1..50 {
        overwrite_stealthily(&elsewhere.join("file"), byte);
        assert_eq!(rustix::fs::copy_file_range(&file, Some(&mut 0), &copy, Some(&mut 0), 1), Ok(1));
        assert_eq!(fs::read(here.join("copy")).unwrap(), [byte]);
    }
}

/// It uses the kernel's pages even where `read` does not.
#[test]
fn sendfile_after_an_open_sees_the_last_close() {
    let testbed = Testbed::with_volume(TARN);
    let (here, elsewhere) = (testbed.mount(), testbed.mount());
    let (mut reader, pipe) = io::pipe().unwrap();
    for byte in 1..50 {
        overwrite_stealthily(&elsewhere.join("file"), byte);
        let file = File::open(here.join("file")).unwrap();
        assert_eq!(rustix::fs::sendfile(&pipe, &file, Some(&mut 0), 1), Ok(1));
        let mut read = [0];
        reader.read_exact(&mut read).unwrap();
        assert_eq!(read, [byte]);
    }
}

/// Only the page in which the file now ends can be padded, as a mapping's is.
#[test]
fn sendfile_of_a_file_that_shrinks_sends_no_page_of_zeros() {
    const BYTES: usize = 60_000;
    let testbed = Testbed::with_volume(TARN);
    let (here, elsewhere) = (testbed.mount(), testbed.mount());
    let written = File::create(elsewhere.join("file")).unwrap();
    let file = File::open(here.join("file")).unwrap();
    let check = || {
        let (mut reader, pipe) = io::pipe().unwrap();
        file.metadata().unwrap();
        let sent = rustix::fs::sendfile(&pipe, &file, Some(&mut 0), BYTES);
        assert!(matches!(sent, Ok(_) | Err(rustix::io::Errno::INTR)), "{sent:?}");
        let mut bytes = vec![0; sent.unwrap_or(0)];
        reader.read_exact(&mut bytes).unwrap();
        assert!(bytes.chunks(page_size()).all(|page| page[0] == 7), "among {} bytes", bytes.len());
    };
    amid(check, || {
        amid(check, || {
            for _ in 0..500 {
                written.write_all_at(&[7; BYTES], 0).and_then(|()| written.sync_all()).unwrap();
                written.set_len(100).and_then(|()| written.sync_all()).unwrap();
            }
        });
    });
}
