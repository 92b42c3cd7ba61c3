//! Attacks with what a process holds: locks, descriptors and calls in progress.

use std::fs::File;
use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::{io, ptr, slice, thread};

use rustix::fs::{
    AtFlags, Dir, FileType, FlockOperation, Mode, OFlags, RawDir, XattrFlags, flock, fsetxattr,
    fstat, fsync, ftruncate, linkat, mknodat, openat, renameat, sendfile, unlinkat,
};
use rustix::io::{Errno, Result, pread, pwrite, write};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

use crate::attacker::{
    Attacker, as_many_processes, attempt, attempt_or, enter, hold, keep_busy, make_directory,
    noise, open, repeat,
};

/// Changes the lock that `file` has on `length` bytes, or on all the rest if that is 0.
fn lock(file: &File, command: i32, kind: i32, start: u64, length: u64) -> Result<()> {
    let range = libc::flock {
        l_type: kind as _,
        l_whence: libc::SEEK_SET as _,
        l_start: start as _,
        l_len: length as _,
        l_pid: 0,
    };
    // SAFETY: `range` outlives the call.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &range) } {
        0 => Ok(()),
        _ => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap()),
    }
}

pub(crate) fn many_locks(attacker: &Attacker) {
    let set = |file: &File, kind, start, length| lock(file, libc::F_OFD_SETLK, kind, start, length);
    let directory = make_directory(&attacker.here, "locks").unwrap();
    let count = attacker.up_to(5_000, 50_000);

    // Unlocking the middle of a range makes two of it.
    let split = open(&directory, "split").unwrap();
    set(&split, libc::F_WRLCK, 0, 0).unwrap();
    repeat(count, |index| set(&split, libc::F_UNLCK, i64::MAX as u64 - index * 2, 1));
    let rival = open(&attacker.there, "locks/split").unwrap();
    assert_eq!(set(&rival, libc::F_RDLCK, 0, 1), Err(Errno::AGAIN));
    drop(split);

    let ranges = open(&directory, "ranges").unwrap();
    repeat(count, |index| set(&ranges, libc::F_WRLCK, index * 2, 1));
    hold(ranges);

    // Now one file has many holders, and then many files have one each.
    let holders = attacker.up_to(300, 6_000);
    for index in 0..holders * 2 {
        let name = format!("locks/file-{}", index.saturating_sub(holders));
        let Some(file) = attempt(open(attacker.mount(index), name)) else { break };
        attempt(flock(&file, FlockOperation::NonBlockingLockShared));
        attempt(set(&file, libc::F_RDLCK, index, 0));
        hold(file);
    }
}

/// They are still waiting when the attacker is killed, some of them in a deadlock.
pub(crate) fn many_waiters_for_locks(attacker: &'static Attacker) {
    let holder = open(&attacker.here, "contended").unwrap();
    flock(&holder, FlockOperation::LockExclusive).unwrap();
    lock(&holder, libc::F_OFD_SETLK, libc::F_WRLCK, 0, 0).unwrap();
    hold(holder);
    for index in 0..attacker.up_to(300, 5_000) {
        let Some(file) = attempt(open(attacker.mount(index), "contended")) else {
            break;
        };
        let wait = move || {
            let outcome = match index % 4 < 2 {
                true => flock(&file, FlockOperation::LockExclusive),
                false => lock(&file, libc::F_OFD_SETLKW, libc::F_WRLCK, index, 1),
            };
            assert!(attempt(outcome).is_none(), "a lock that is held was granted");
        };
        thread::Builder::new().stack_size(128 << 10).spawn(wait).unwrap();
    }

    let files = attacker.mounts().map(|mount| open(mount, "deadlocked").unwrap());
    for (byte, file) in (0..).zip(&files) {
        attempt(lock(file, libc::F_OFD_SETLK, libc::F_WRLCK, byte, 1));
    }
    for file in files {
        thread::spawn(move || {
            attempt_or(&[Errno::DEADLK], lock(&file, libc::F_OFD_SETLKW, libc::F_WRLCK, 0, 2));
            hold(file);
        });
    }
}

/// Each of these files has no name, and must be kept for its descriptor alone.
pub(crate) fn many_unlinked_open_files(attacker: &'static Attacker) {
    as_many_processes(attacker.up_to(20, 200), move |process| {
        let (directory, name) = (attacker.mount(process), format!("orphan-{process}"));
        let mut orphans = Vec::new();
        repeat(attacker.up_to(100, 900), |index| {
            let file = open(directory, &name)?;
            write(&file, &index.to_le_bytes())?;
            orphans.push(file);
            unlinkat(directory, &name, AtFlags::empty())
        });
        for (index, file) in (0..).zip(orphans) {
            let mut bytes = [0; 8];
            file.read_exact_at(&mut bytes, 0).unwrap();
            assert_eq!(u64::from_le_bytes(bytes), index);
            hold(file);
        }
    });
}

/// Each listing is started, and never finished.
pub(crate) fn many_open_directories(attacker: &'static Attacker) {
    let directory = make_directory(&attacker.here, "listed").unwrap();
    repeat(1_000, |index| {
        mknodat(&directory, format!("{index:0255}"), FileType::RegularFile, Mode::RUSR, 0)
    });
    as_many_processes(attacker.up_to(12, 200), move |_| {
        for _ in 0..900 {
            let Some(listed) = attempt(enter(&attacker.here, "listed")) else { break };
            attempt(RawDir::new(&listed, &mut [MaybeUninit::uninit(); 4096]).next().unwrap());
            hold(listed);
        }
    });
}

/// Each reads just enough to have much more fetched for it, and never asks for that.
pub(crate) fn many_sequential_readers(attacker: &Attacker) {
    const MIB: u64 = 1 << 20;
    let (file, mebibytes) = (open(&attacker.there, "read").unwrap(), attacker.up_to(100, 3_000));
    let mut block = noise(1000).repeat(1049);
    repeat(mebibytes, |index| pwrite(&file, &block, index * MIB));
    fsync(&file).unwrap();
    repeat(attacker.up_to(100, 3_000), |_| {
        let reader = openat(&attacker.here, "read", OFlags::RDONLY, Mode::empty())?;
        let start = fastrand::u64(..mebibytes);
        for index in start..start + 4 {
            pread(&reader, &mut block[..MIB as usize], index * MIB)?;
        }
        hold(reader.into());
        Ok(())
    });
}

/// Many threads on both mounts are busy with the same few files when the attacker is killed.
pub(crate) fn killed_in_the_middle_of_everything(attacker: &'static Attacker) {
    make_directory(&attacker.here, "busy").unwrap();
    keep_busy(attacker.up_to(8, 200), 100, move |thread| {
        let directory = enter(attacker.mount(thread), "busy").unwrap();
        // The others remove and replace these names at any moment.
        attempt_or(&[Errno::NOENT, Errno::EXIST], do_anything(&directory));
    });
}

fn do_anything(directory: &File) -> Result<()> {
    let [name, other] = [(); 2].map(|()| fastrand::u8(..8).to_string());
    let (file, offset) = (open(directory, &name)?, fastrand::u64(..1 << 20));
    match fastrand::u8(..9) {
        0 => pwrite(&file, &vec![b'x'; fastrand::usize(..3 << 20)], offset).map(drop),
        1 => pwrite(&file, b"x", offset).and_then(|_| fsync(&file)),
        2 => pread(&file, &mut vec![0; 1 << 20][..], offset).map(drop),
        3 => ftruncate(&file, offset),
        4 => flock(&file, FlockOperation::LockExclusive),
        5 => fsetxattr(&file, "user.busy", &noise(1000), XattrFlags::empty()),
        6 => renameat(directory, &name, directory, &other),
        7 => linkat(directory, &name, directory, &other, AtFlags::empty()),
        _ => unlinkat(directory, &name, AtFlags::empty()),
    }
}

/// It does all that it may with the bystanders' own files and directories, but lock them.
pub(crate) fn crowding_the_bystanders(attacker: &'static Attacker) {
    keep_busy(attacker.up_to(6, 60), attacker.up_to(300, 3_000), move |thread| {
        // They rename their files and directories at any moment.
        attempt_or(&[Errno::NOENT], crowd(attacker.mount(thread), &format!("crowd-{thread}")));
    });
}

fn crowd(shared: &File, own_name: &str) -> Result<()> {
    let victim = format!("bystander-{}", fastrand::u8(..2));
    let read = |name: String| openat(shared, name, OFlags::RDONLY, Mode::empty());
    match fastrand::u8(..5) {
        0 => {
            let home = enter(shared, &victim)?;
            for entry in Dir::read_from(&home)? {
                fsync(openat(&home, entry?.file_name(), OFlags::RDONLY, Mode::empty())?)?;
            }
        }
        1 => drop(pread(read(format!("{victim}/log"))?, &mut [0; 4096], 0)?),
        2 => {
            let file = read(format!("{victim}-{}", fastrand::u8(..8)))?;
            sendfile(open(shared, own_name)?, file, None, 1 << 20)?;
        }
        3 => {
            let log = read(format!("{victim}/log"))?;
            if fstat(&log)?.st_size > 0 {
                // SAFETY: the mapping is new and is used only here, and the log never shrinks.
                unsafe {
                    let page = mmap(ptr::null_mut(), 1, ProtFlags::READ, MapFlags::SHARED, log, 0)?;
                    let written =
                        write(open(shared, own_name)?, slice::from_raw_parts(page.cast(), 1));
                    munmap(page, 1).and(written)?;
                }
            }
        }
        _ => unlinkat(shared, own_name, AtFlags::empty())?,
    }
    Ok(())
}
