//! Attacks with extended attributes, times and modes.

use rustix::fs::{
    AtFlags, FileType, Mode, Timespec, Timestamps, XattrFlags, fchmod, fgetxattr, flistxattr,
    fremovexattr, fsetxattr, fstat, fsync, futimens, mknodat, renameat, unlinkat,
};
use rustix::io::{Errno, write};

use crate::attacker::{
    Attacker, attempt, attempt_or, enter, make_directory, noise, open, random_name, repeat,
};

pub(crate) fn xattrs_with_a_long_shared_prefix(attacker: &Attacker) {
    fill_the_index(attacker, |index| format!("{index:0250}").into_bytes());
}

pub(crate) fn xattrs_with_random_names(attacker: &Attacker) {
    fill_the_index(attacker, |_| random_name(250));
}

/// Each value fills a block of the index, so each long name is also in a table of contents. If a
/// file will take only a few, the full attack uses as many more files as it needs.
fn fill_the_index(attacker: &Attacker, name: fn(u64) -> Vec<u8>) {
    let directory = make_directory(&attacker.here, "xattrs").unwrap();
    let (value, mut total) = ([b'v'; 16 << 10], 0);
    for file in 0..attacker.up_to(300, 300_000) {
        let Some(file) = attempt(open(&directory, format!("file-{file}"))) else { break };
        total += repeat(1_000, |index| {
            let name = [&b"user."[..], &name(index)].concat();
            fsetxattr(&file, name, &value, XattrFlags::CREATE)
        });
        if total >= 300_000 {
            break;
        }
    }
}

pub(crate) fn tiny_and_huge_xattrs(attacker: &Attacker) {
    let directory = make_directory(&attacker.here, "xattrs").unwrap();
    let elsewhere = enter(&attacker.there, "xattrs").unwrap();
    for name in ["kept", "removed"] {
        let file = open(&directory, name).unwrap();
        let count = repeat(attacker.up_to(8_000, 1_000_000), |index| {
            fsetxattr(&file, format!("user.{index:x}"), b"", XattrFlags::empty())
        });
        let file = open(&elsewhere, name).unwrap();
        attempt(flistxattr(&file, &mut [0_u8; 0]));
        attempt(flistxattr(&file, &mut [0_u8; 64 << 10]));
        assert_eq!(fgetxattr(&file, format!("user.{:x}", count - 1), &mut [0; 1]), Ok(0));
        fremovexattr(&file, "user.0").unwrap();
    }
    unlinkat(&elsewhere, "removed", AtFlags::empty()).unwrap();

    // These values do not compress, and the same attribute is also replaced over and over.
    for index in 0..attacker.up_to(200, 20_000) {
        let (name, value) = (format!("file-{index}"), noise((64 << 10) >> (index % 3)));
        attempt(fsetxattr(&directory, "user.replaced", &value, XattrFlags::empty()));
        let file = open(&directory, &name).unwrap();
        if attempt(fsetxattr(file, "user.huge", &value, XattrFlags::empty())).is_some() {
            let mut read = vec![0; value.len()];
            fgetxattr(open(&elsewhere, &name).unwrap(), "user.huge", &mut read[..]).unwrap();
            assert!(read == value);
        }
    }
    let file = open(&directory, "odd").unwrap();
    for name in [&b"user."[..], b"user.\xff", b"user./", b"user", b"system.x", b"trusted.x", b"x.y"]
    {
        let reasons = [Errno::INVAL, Errno::PERM, Errno::OPNOTSUPP];
        attempt_or(&reasons, fsetxattr(&file, name, b"odd", XattrFlags::empty()));
    }
}

/// Every change must move a directory's time forward, even from the end of time.
pub(crate) fn odd_times_and_modes(attacker: &Attacker) {
    let ends = [i64::MAX, i64::MAX / 1_000_000_000, (u64::MAX / 1_000_000_000) as i64, 1 << 32, 0];
    let seconds = ends.into_iter().flat_map(|end| [end, end - 1, -end, -end - 1]);
    let times =
        seconds.flat_map(|tv_sec| [0, 999_999_999].map(|tv_nsec| Timespec { tv_sec, tv_nsec }));
    for (index, time) in times.enumerate() {
        let (name, times) =
            (format!("time-{index}"), Timestamps { last_access: time, last_modification: time });
        let directory = make_directory(&attacker.here, &name).unwrap();
        let elsewhere = enter(&attacker.there, &name).unwrap();
        let file = open(&directory, "file").unwrap();
        let set = |target| attempt_or(&[Errno::INVAL, Errno::OVERFLOW], futimens(target, &times));
        set(&directory);
        for (parent, name) in [(&directory, "a"), (&elsewhere, "b"), (&directory, "c")] {
            make_directory(parent, name).unwrap();
            fstat(parent).unwrap();
        }
        set(&file);
        write(&file, b"later").unwrap();
        fsync(&file).unwrap();
        set(&file);
        renameat(&elsewhere, "file", &elsewhere, "a/file").unwrap();
        set(&enter(&directory, "b").unwrap());
    }

    let directory = make_directory(&attacker.here, "modes").unwrap();
    for mode in [0, 0o7000, 0o7777].map(Mode::from_raw_mode) {
        let name = |kind| format!("{kind:?}-{:o}", mode.bits());
        // Device 0 is a whiteout, which anybody may make.
        for kind in
            [FileType::RegularFile, FileType::Fifo, FileType::Socket, FileType::CharacterDevice]
        {
            attempt_or(&[Errno::PERM], mknodat(&directory, name(kind), kind, mode, 0));
        }
        let closed = make_directory(&directory, &name(FileType::Directory)).unwrap();
        write(open(&closed, "file").unwrap(), b"shut in").unwrap();
        fchmod(closed, mode).unwrap();
    }
}
