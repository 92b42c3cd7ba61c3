//! Random histories on two relatives, merged again and again amid faults, and held against the [model](crate::model).

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{PermissionsExt, lchown, symlink};
use std::path::{Path, PathBuf};

use fastrand::Rng;
use rustix::fs::{XattrFlags, lsetxattr};
use tarn_testbed::{Mount, Placement};

use crate::model::{self, Winner};
use crate::tree::{self, XATTR};
use crate::{CONFLICT, FORK, SIBLING, VOLUME, ended_with, merge_command, mount, new_testbed, tarn};

const ROUNDS: usize = 14;
/// So few, and so few contents, that the two sides often meet, and often agree.
const NAMES: [&str; 4] = ["a", "b", "c", "d"];

fn change(root: &Path, random: &mut Rng, count: usize) {
    for _ in 0..count {
        let tree = tree::read(root);
        let directories =
            tree.iter().filter(|(path, it)| it.is_directory() && path.iter().count() < 4);
        let directories =
            Vec::from_iter(directories.map(|(path, _)| path.clone()).chain([PathBuf::new()]));
        let new = root.join(random.choice(directories).unwrap()).join(NAMES[random.usize(..4)]);
        let Some((old, node)) = random.choice(&tree) else {
            fs::create_dir(new).unwrap();
            continue;
        };
        let (old, word) = (root.join(old), ["", "one", "two", "three"][random.usize(..4)]);
        let outcome = match random.u8(..16) {
            0..=2 if !new.is_symlink() => fs::write(new, word),
            3..=5 => fs::create_dir(new),
            6 => symlink(format!("{word}."), new),
            7 | 8 => fs::rename(old, new),
            9 if node.is_directory() => fs::remove_dir_all(old),
            9 | 10 if !node.is_directory() => fs::remove_file(old),
            11 if node.is_file() => fs::hard_link(old, new),
            11 | 12 if !old.is_symlink() => {
                fs::set_permissions(old, Permissions::from_mode([0o755, 0o550][random.usize(..2)]))
            }
            13 if node.is_file() => File::options()
                .append(true)
                .open(old)
                .and_then(|mut it| it.write_all(word.as_bytes())),
            14 if !old.is_symlink() => {
                lsetxattr(old, XATTR, &[random.u8(..2)], XattrFlags::empty())
                    .map_err(io::Error::from)
            }
            15 => lchown(old, Some(random.u32(..2)), None),
            _ => Ok(()),
        };
        let excusable = [libc::EEXIST, libc::EISDIR, libc::ENOTDIR, libc::ENOTEMPTY, libc::EINVAL];
        if let Err(error) = outcome {
            assert!(excusable.contains(&error.raw_os_error().unwrap()), "{error}");
        }
    }
    File::open(root).unwrap().sync_all().unwrap();
}

/// If it `goes_both_ways`, about every other round merges the target into the fork.
fn run(seed: u64, goes_both_ways: bool) {
    let random = &mut Rng::with_seed(seed);
    let testbed =
        &if seed.is_multiple_of(2) { new_testbed(&[]) } else { new_testbed(&["--keep", "off"]) };
    let parent = testbed.mount();
    change(parent.path(), random, 60);
    let mut base = tree::read(parent.path());
    // A fork of a volume that has crashed takes a part of its start from the lanes.
    if seed % 3 == 1 {
        parent.crash()
    } else {
        parent.unmount()
    }
    match seed % 3 {
        2 => {
            tarn(testbed, &["snapshot", VOLUME, "start"]);
            tarn(testbed, &["fork", &format!("{VOLUME}@start"), FORK]);
            tarn(testbed, &["snapshot", VOLUME, "start", "--delete"]);
        }
        _ => drop(tarn(testbed, &["fork", VOLUME, FORK])),
    }
    let target = if seed % 4 < 2 { VOLUME } else { SIBLING };
    if target == SIBLING {
        tarn(testbed, &["fork", VOLUME, SIBLING]);
        testbed.collect_garbage();
        tarn(testbed, &["destroy", VOLUME, "--yes"]);
    }
    let placement = Placement { url: target, ..Placement::default() };
    let mut ours = Mount::start(testbed, placement, |command| command.arg("--restart"));
    let (other, theirs) = (mount(testbed, target), mount(testbed, FORK));
    tarn(testbed, &["quota", target, "1GB"]);

    for round in 0..ROUNDS {
        let counts = [random.usize(..4), random.usize(1..9)];
        change(other.path(), random, counts[0]);
        change(theirs.path(), random, counts[1]);
        let is_reversed = goes_both_ways && random.bool();
        let (from, into) = if is_reversed { (target, FORK) } else { (FORK, target) };
        let (giver, receiver) = if is_reversed { (&other, &theirs) } else { (&theirs, &other) };
        let [before, forks] = [receiver, giver].map(|it| tree::read(it.path()));
        let mut source = from.to_owned();
        match random.u8(..8) {
            0 => ours.kill_and_await_heir(),
            1 => drop([target, FORK].map(|url| tarn(testbed, &["gc", url]))),
            2 if !goes_both_ways => {
                tarn(testbed, &["snapshot", FORK, &format!("round{round}")]);
                source = format!("{FORK}@round{round}");
            }
            3 => testbed.set_store(r#"{"error_rate": 0.03, "lost_reply_rate": 0.05}"#),
            _ => {}
        }
        let context = format!(
            "seed {seed}, round {round}:\nbase {base:?}\nours {before:?}\ntheirs {forks:?}"
        );
        let diff = testbed.tarn().args(["diff", into, &source]).output().unwrap();
        assert_eq!(ended_with(0, diff), model::diff(&before, &forks), "{context}");

        let left_out = (random.u8(..4) == 0).then(|| NAMES[random.usize(..4)]);
        for winner in [None, Some([Winner::Ours, Winner::Theirs][random.usize(..2)])] {
            let is_left_out = |path: &Path| left_out.is_some_and(|name| path.starts_with(name));
            let expected = model::merge(&mut base, [&before, &forks], winner, is_left_out);
            let mut command =
                merge_command(testbed, &source, if is_reversed { &theirs } else { &ours }.path());
            command.args(left_out.map(|name| format!("--exclude=/{name}")));
            command.args(winner.map(|it| format!("--{it:?}").to_lowercase()));
            let output = command.output().unwrap();
            assert_eq!(
                &tree::read(receiver.path()),
                expected.as_ref().unwrap_or(&before),
                "{winner:?} {output:?} {context}"
            );
            let Some(expected) = expected else {
                ended_with(CONFLICT, output);
                continue;
            };
            assert_eq!(ended_with(0, output), model::diff(&before, &expected), "{context}");
            assert_eq!(ended_with(0, command.output().unwrap()), "", "{context}");
            break;
        }
        testbed.set_store(r#"{"error_rate": 0, "lost_reply_rate": 0}"#);
    }
    let last = tree::read(other.path());
    [ours, other, theirs].into_iter().for_each(Mount::crash);
    tarn(testbed, &["fsck", target, "--data"]);
    assert_eq!(tree::read(mount(testbed, target).path()), last);
}

#[test]
fn merges_into_a_parent_agree_with_the_model() {
    [0, 1].into_iter().for_each(|seed| run(seed, false));
}

#[test]
fn merges_into_a_sibling_agree_with_the_model() {
    [2, 3].into_iter().for_each(|seed| run(seed, false));
}

#[test]
fn merges_both_ways_agree_with_the_model() {
    [7, 28].into_iter().for_each(|seed| run(seed, true));
}

#[test]
#[ignore = "it takes minutes"]
fn merges_of_many_more_histories_agree_with_the_model() {
    (4..40).for_each(|seed| run(seed, false));
}

#[test]
#[ignore = "it takes minutes"]
fn merges_both_ways_of_many_more_histories_agree_with_the_model() {
    (0..40).for_each(|seed| run(seed, true));
}
