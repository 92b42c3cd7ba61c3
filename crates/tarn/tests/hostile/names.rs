//! Attacks with names, depth and links.

use std::fs::File;

use rustix::fs::{
    AtFlags, Dir, FileType, Mode, RenameFlags, fstat, fsync, linkat, mknodat, readlinkat, renameat,
    renameat_with, seek, symlinkat, unlinkat,
};
use rustix::io::{Errno, Result, write};

use crate::attacker::{
    Attacker, attempt, attempt_or, enter, make_directory, open, random_name, repeat,
};

pub(crate) fn long_and_odd_names(attacker: &Attacker) {
    let directory = make_directory(&attacker.here, "names").unwrap();
    let make = |name: &[u8]| mknodat(&directory, name, FileType::RegularFile, Mode::RUSR, 0);
    let count = attacker.up_to(1_500, 150_000);
    let mut made = repeat(count, |index| make(format!("{index:0255}").as_bytes()));
    made += repeat(count, |_| make(&random_name(255)));
    // Each is a prefix of the next, in the bytes that sort first and last.
    for byte in [1, 0xff] {
        made += repeat(255, |index| make(&vec![byte; index as usize + 1]));
    }
    for name in ["\n", " ", "...", "-rf", "\\", "%00", "*", "\u{202e}", ".fuse_hidden0001"] {
        made += attempt(make(name.as_bytes())).iter().len() as u64;
    }
    for length in [256, 1024, 1025, 4095] {
        assert_eq!(make(&random_name(length)), Err(Errno::NAMETOOLONG));
    }

    let elsewhere = enter(&attacker.there, "names").unwrap();
    assert_eq!(Dir::read_from(&elsewhere).unwrap().map(Result::unwrap).count() as u64, made + 2);
    // These are positions in a listing that nobody was ever given.
    for position in [i64::MAX as u64, 1 << 62, 1 << 32, u32::MAX.into(), made, 3, 0] {
        if attempt_or(&[Errno::INVAL], seek(&elsewhere, rustix::fs::SeekFrom::Start(position)))
            .is_some()
        {
            let first = Dir::new(elsewhere.try_clone().unwrap()).unwrap().next();
            attempt_or(&[Errno::INVAL], first.transpose());
        }
    }
}

pub(crate) fn a_deep_chain(attacker: &Attacker) {
    let (_, depth) = dig(&attacker.here, "chain", attacker.up_to(20_000, 100_000));
    move_things_down(attacker, depth);

    // One path here is longer than a system call can take, with only a few directories in it.
    let mut directory = make_directory(&attacker.here, "long").unwrap();
    for level in 0..20 {
        directory = make_directory(&directory, &format!("{level:0255}")).unwrap();
    }
    write(open(&directory, "file").unwrap(), b"far down").unwrap();
}

/// No call here but the last few has to look far up, so a limit on depth is hard to enforce.
pub(crate) fn chains_stacked_by_renames(attacker: &Attacker) {
    const LENGTH: u64 = 200;
    let here = &attacker.here;
    let (mut bottom, mut depth) = dig(here, "chain", LENGTH);
    repeat(attacker.up_to(15, 300), |_| {
        let (above, length) = dig(here, "above", LENGTH);
        renameat(here, "chain", &above, "d")?;
        depth += length + 1;
        renameat(here, "above", here, "chain")
    });
    move_things_down(attacker, depth);

    // Now the other way round: each new chain goes below all the others.
    for index in 0..attacker.up_to(3, 100) {
        let name = format!("below-{index}");
        let (below, _) = dig(here, &name, LENGTH);
        if attempt(renameat(here, &name, &bottom, "d")).is_some() {
            bottom = below;
        }
    }
}

/// Makes a chain of directories below `name`, and returns its bottom and how far down that is.
fn dig(parent: &File, name: &str, depth: u64) -> (File, u64) {
    let mut bottom = make_directory(parent, name).unwrap();
    let depth = repeat(depth, |_| make_directory(&bottom, "d").map(|below| bottom = below));
    (bottom, depth)
}

/// On each mount, renames to ever deeper places in "chain". Each has to rule out a loop.
fn move_things_down(attacker: &Attacker, depth: u64) {
    for (index, top) in attacker.mounts().into_iter().enumerate() {
        let mut below = enter(top, "chain").unwrap();
        for level in 1..=depth {
            below = enter(below, "d").unwrap();
            if level == depth || (level + 8).is_power_of_two() {
                move_things(top, &below, &format!("{index}-{level}"));
            }
        }
    }
}

fn move_things(top: &File, below: &File, suffix: &str) {
    let [moved, swapped, file] = ["moved", "swapped", "file"].map(|it| format!("{it}-{suffix}"));
    make_directory(top, &moved).unwrap();
    make_directory(top, &swapped).unwrap();
    write(open(top, &file).unwrap(), b"far down").unwrap();
    attempt(renameat(top, &file, below, &file));
    if attempt(renameat(top, &moved, below, &moved)).is_some() {
        attempt(renameat_with(top, &swapped, below, &moved, RenameFlags::EXCHANGE));
        attempt(renameat(below, &moved, top, &moved));
    }
    assert_eq!(renameat(top, "chain", below, "loop"), Err(Errno::INVAL));
    fsync(below).unwrap();
}

pub(crate) fn hard_and_symbolic_links(attacker: &Attacker) {
    let directory = make_directory(&attacker.here, "links").unwrap();
    let file = open(&directory, "file").unwrap();
    write(&file, b"one file").unwrap();
    // At full size they are more than ext4 allows, and more than 16 bits can count.
    let links = repeat(attacker.up_to(2_000, 70_000), |index| {
        linkat(&directory, "file", &directory, format!("hard-{index}"), AtFlags::empty())
    });
    let elsewhere = enter(&attacker.there, "links").unwrap();
    unlinkat(&elsewhere, "file", AtFlags::empty()).unwrap();
    assert_eq!(fstat(&file).unwrap().st_nlink as u64, links);

    repeat(attacker.up_to(1_000, 300_000), |index| -> Result<()> {
        let (name, target) =
            (format!("soft-{index}"), random_name(4095 - index as usize % 2 * 3100));
        if attempt(symlinkat(&target[..], &directory, &name)).is_some() && index % 100 == 0 {
            assert_eq!(readlinkat(&elsewhere, &name, [])?.as_bytes(), target);
        }
        Ok(())
    });
    // An export that followed these would change or copy what is outside its tree.
    for (name, target) in [("loop", "loop"), ("up", "../../.."), ("store", "../../../store/new")] {
        symlinkat(target, &directory, name).unwrap();
        linkat(&directory, name, &directory, format!("{name}-too"), AtFlags::empty()).unwrap();
    }
}
