//! Renames and removals that race on different mounts.

use std::ffi::CString;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Barrier;
use std::thread;
use std::time::Duration;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use rustix::process::{Pid, WaitOptions, kill_process, waitpid};
use tarn_testbed::{Mount, Signal, Testbed, side_by_side, wait_until};

use crate::{errno, names, testbed};

fn rename(from: PathBuf, to: PathBuf, flags: RenameFlags) -> rustix::io::Result<()> {
    renameat_with(CWD, from, CWD, to, flags)
}

#[test]
fn of_two_moves_that_would_make_a_loop_one_fails() {
    let testbed = testbed();
    let mounts = testbed.mounts::<2>();
    let start = Barrier::new(2);
    for round in 0..60 {
        for name in ["a/inner", "b/inner"] {
            fs::create_dir_all(mounts[round % 2].join(format!("{round}/{name}"))).unwrap();
        }
        let outcomes = side_by_side(&mounts, |index, mount| {
            let (from, to) = [("a", "b/inner/a"), ("b", "a/inner/b")][index];
            let base = mount.join(round.to_string());
            start.wait();
            fs::rename(base.join(from), base.join(to)).is_ok()
        });
        assert_ne!(outcomes[0], outcomes[1], "round {round}");
    }
    assert_eq!(testbed.start_cold(mounts).run("find . -name inner | wc -l"), "120");
}

#[test]
fn directories_moved_at_random_by_every_mount_stay_one_tree() {
    fn directories(root: &Path) -> Vec<PathBuf> {
        let entries = fs::read_dir(root).into_iter().flatten().flatten();
        let below = entries.filter(|entry| entry.file_type().unwrap().is_dir());
        below.flat_map(|entry| directories(&entry.path())).chain([root.into()]).collect()
    }
    let testbed = testbed();
    let mounts = testbed.mounts::<4>();
    mounts[0].run("for n in $(seq 12); do mkdir $n; echo $n > $n/name; done");
    let moves = side_by_side(&mounts, |index, mount| {
        let mut random = fastrand::Rng::with_seed(index as u64);
        let mut attempt = || {
            let known = directories(mount.path());
            let below_root = &known[..known.len() - 1];
            let (Some(from), Some(into)) = (random.choice(below_root), random.choice(&known))
            else {
                return false;
            };
            let outcome = fs::rename(from, into.join(from.file_name().unwrap()));
            // Its paths may be out of date, even twice over, or one may lie inside the other.
            let excuses = [Errno::NOENT, Errno::STALE, Errno::INVAL];
            outcome
                .map_err(|error| {
                    assert!(excuses.contains(&Errno::from_io_error(&error).unwrap()), "{error}")
                })
                .is_ok()
        };
        (0..150).filter(|_| attempt()).count()
    });
    assert!(moves.iter().all(|&count| count > 0), "{moves:?}");
    let list = "find . -name name -printf '%h\\n' | sort";
    let tree = mounts[0].run(list);
    assert_eq!(tree.lines().count(), 12);
    mounts.iter().for_each(|mount| assert_eq!(mount.run(list), tree));
    assert_eq!(testbed.start_cold(mounts).run(list), tree);
}

#[test]
fn rmdir_never_wins_against_a_create_inside() {
    let testbed = testbed();
    let mounts = testbed.mounts::<2>();
    let (start, mut survivors) = (Barrier::new(2), 0);
    for round in 0..200 {
        fs::create_dir(mounts[round % 2].join(round.to_string())).unwrap();
        let outcomes = side_by_side(&mounts, |index, mount| {
            let directory = mount.join(round.to_string());
            start.wait();
            let (outcome, excuse) = match index == round / 2 % 2 {
                true => (fs::write(directory.join("file"), "kept"), Errno::NOENT),
                false => (fs::remove_dir(directory), Errno::NOTEMPTY),
            };
            outcome.map_err(|error| assert_eq!(Errno::from_io_error(&error), Some(excuse))).is_ok()
        });
        assert_ne!(outcomes[0], outcomes[1], "round {round}");
        survivors += usize::from(outcomes[round / 2 % 2]);
    }
    let cold = testbed.start_cold(mounts);
    assert_eq!(names(cold.path()).len(), survivors);
    assert_eq!(cold.run("find . -type f -exec cat {} +"), "kept".repeat(survivors));
}

#[test]
fn one_mount_wins_each_name_with_noreplace() {
    let testbed = testbed();
    let mounts = testbed.mounts::<4>();
    let start = Barrier::new(4);
    for round in 0..40 {
        let outcomes = side_by_side(&mounts, |index, mount| {
            let own = mount.join(format!("from-{index}"));
            fs::write(&own, index.to_string()).unwrap();
            start.wait();
            rename(own, mount.join(round.to_string()), RenameFlags::NOREPLACE)
        });
        let winner: usize =
            fs::read_to_string(mounts[0].join(round.to_string())).unwrap().parse().unwrap();
        for (index, outcome) in outcomes.into_iter().enumerate() {
            assert_eq!(outcome, if index == winner { Ok(()) } else { Err(Errno::EXIST) });
        }
    }
    testbed.start_cold(mounts);
}

#[test]
fn one_mount_wins_each_rename() {
    let testbed = testbed();
    race_renames(&testbed, testbed.mounts());
}

#[test]
fn one_mount_wins_each_rename_though_no_daemon_may_trace_its_callers() {
    let testbed = testbed();
    race_renames(&testbed, testbed.mounts_without_tracing());
}

fn race_renames(testbed: &Testbed, mounts: [Mount; 4]) {
    let start = Barrier::new(4);
    for round in 0..200 {
        let [job, claimed] = ["job", "claimed"].map(|name| format!("{name}-{round}"));
        let path = mounts[round % 4].join(&job);
        if round % 50 == 0 { fs::create_dir(path) } else { fs::write(path, "") }.unwrap();
        if round % 2 == 1 {
            fs::hard_link(mounts[0].join(&job), mounts[0].join(format!("link-{round}"))).unwrap();
        }
        let outcomes = side_by_side(&mounts, |_, mount| {
            assert!(mount.join(&job).exists());
            start.wait();
            rename(mount.join(&job), mount.join(&claimed), RenameFlags::empty())
        });
        let losers = outcomes.iter().filter(|outcome| **outcome == Err(Errno::NOENT));
        assert!(outcomes.contains(&Ok(())) && losers.count() == 3, "round {round}: {outcomes:?}");
    }
    testbed.start_cold(mounts);
}

#[test]
fn untraced_callers_read_a_file_that_they_had_found_under_its_temporary_name() {
    let testbed = testbed();
    let [here, there] = testbed.mounts_without_tracing();
    for round in (0..100).map(|round| round.to_string()) {
        fs::write(there.join("temporary"), &round).unwrap();
        assert!(here.join("temporary").exists());
        fs::rename(there.join("temporary"), there.join("file")).unwrap();
        side_by_side(&[(); 4], |reader, ()| {
            fs::write(here.join(reader.to_string()), "").unwrap();
            assert_eq!(fs::read_to_string(here.join("file")).unwrap(), round);
        });
    }
}

#[test]
fn a_name_that_another_mount_has_just_renamed_to_is_simply_taken() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    fs::create_dir(there.join("0")).unwrap();
    for round in 0..50 {
        // Two lookups in a row find one inode, as they do when a rename is overtaken.
        let [name, next] = [round, round + 1].map(|number| number.to_string());
        assert_eq!(errno(fs::create_dir(here.join(&name))), Errno::EXIST);
        fs::rename(there.join(name), there.join(next)).unwrap();
    }
}

#[test]
fn exchanges_from_several_mounts_never_leave_a_name_empty() {
    let testbed = testbed();
    let mounts = testbed.mounts::<3>();
    mounts[0].run("mkdir left right; echo one > left/name; echo two > right/name");
    side_by_side(&mounts, |_, mount| {
        for _ in 0..101 {
            let [left, right] = ["left/name", "right/name"].map(|path| mount.join(path));
            rename(left, right, RenameFlags::EXCHANGE).unwrap();
            let text = fs::read_to_string(mount.join("left/name")).unwrap();
            assert!(["one\n", "two\n"].contains(&&*text));
        }
    });
    assert_eq!(mounts[1].run("cat left/name right/name"), "two\none");

    let [here, there] = [&mounts[0], &mounts[1]];
    assert_eq!(
        rename(here.join("left"), here.join("none"), RenameFlags::EXCHANGE),
        Err(Errno::NOENT)
    );
    rename(there.join("left"), there.join("right/name"), RenameFlags::EXCHANGE).unwrap();
    there.run("sync .");
    let show = "cat left right/name/name; stat -c %h . right";
    assert_eq!(here.run(show), "one\ntwo\n3\n3");
    assert_eq!(testbed.start_cold(mounts).run(show), "one\ntwo\n3\n3");
}

#[test]
fn a_directory_that_another_mount_moved_can_be_renamed_without_a_look_first() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    here.run("mkdir -p a/moving/inner b c");
    // On to a third parent, and then back to the one where this kernel last saw it.
    for [seen, moved, renamed] in [["a", "b", "c"], ["c", "a", "c"]] {
        let path = |parent| Path::new(parent).join("moving");
        assert!(here.join(path(seen)).join("inner").exists());
        fs::rename(there.join(path(seen)), there.join(path(moved))).unwrap();
        fs::rename(here.join(path(moved)), here.join(path(renamed))).unwrap();
    }
}

#[test]
fn a_daemon_that_is_killed_while_it_withdraws_a_name_leaves_nobody_waiting() {
    let testbed = testbed();
    for delay_ms in [5, 15, 30] {
        let [there, here] = testbed.mounts();
        let [old, new] = ["old", "new"].map(|parent| format!("{delay_ms}/{parent}/moving"));
        here.run(&format!("mkdir -p {old} {delay_ms}/new; sync ."));
        fs::rename(there.join(&old), there.join(&new)).unwrap();
        // This rename holds the lock that the withdrawal of the old name needs, and waits for it.
        let (from, to) = (here.join(new), here.join(old));
        let caller = thread::spawn(|| fs::rename(from, to));
        thread::sleep(Duration::from_millis(delay_ms));
        here.signal(Signal::KILL);
        here.wait_for_exit();
        let _ = caller.join().unwrap();
        there.unmount();
    }
    testbed.fsck();
}

/// As when a container is stopped. Nothing then aborts the connection while the withdrawal waits.
#[test]
fn if_its_sentinel_is_killed_too_every_process_can_still_be_killed() {
    let testbed = testbed();
    for delay_ms in [5, 15, 30] {
        let [there, here] = testbed.mounts();
        let [old, new] = ["old", "new"].map(|parent| format!("{delay_ms}/{parent}/moving"));
        here.run(&format!("mkdir -p {old} {delay_ms}/new; sync ."));
        here.run(&format!("kill -KILL $(cat /proc/{0}/task/{0}/children)", here.pid()));
        fs::rename(there.join(&old), there.join(&new)).unwrap();
        let [from, to] =
            [new, old].map(|it| CString::new(here.join(it).as_os_str().as_bytes()).unwrap());
        // SAFETY: the child makes two system calls, and neither allocates nor takes a lock.
        let caller = unsafe {
            match libc::fork() {
                0 => libc::_exit(libc::rename(from.as_ptr(), to.as_ptr())),
                child => Pid::from_raw(child).unwrap(),
            }
        };
        thread::sleep(Duration::from_millis(delay_ms));
        here.signal(Signal::KILL);
        kill_process(caller, Signal::KILL).unwrap();
        wait_until("it is dead", || waitpid(Some(caller), WaitOptions::NOHANG).unwrap().is_some());
        here.wait_for_exit();
        there.unmount();
    }
    testbed.fsck();
}

#[test]
fn a_process_follows_its_directory_when_another_mount_moves_it() {
    let testbed = testbed();
    let [here, there] = testbed.mounts();
    here.run("mkdir -p old/project new");
    let elsewhere = there.path().display();
    here.run(&format!(
        "root=$PWD; cd old/project; mv {elsewhere}/old/project {elsewhere}/new/
         echo text > file; cat $root/new/project/file; test ! -e $root/old/project"
    ));
    assert_eq!(there.run("cat new/project/file"), "text");
}

/// The kernel keeps a directory locked for as long as it is being synced.
#[test]
fn a_directory_that_leaves_a_parent_which_is_being_synced_is_found_in_its_new_one() {
    let testbed = testbed();
    let [there, here] = testbed.mounts();
    here.run("mkdir -p old/moving/inner new; sync .");
    let old = fs::File::open(here.join("old")).unwrap();
    fs::rename(there.join("old/moving"), there.join("new/moving")).unwrap();
    testbed.set_store(r#"{"latency_ms": "600-600"}"#);
    fs::create_dir(here.join("unsaved")).unwrap();
    thread::scope(|scope| {
        let syncing = scope.spawn(|| old.sync_all().unwrap());
        thread::sleep(Duration::from_millis(50));
        while fs::metadata(here.join("new/moving/inner")).unwrap().is_dir()
            && !syncing.is_finished()
        {}
    });
}

#[test]
fn contended_exchanges_of_directories_and_reads_beneath_them_never_fail() {
    let testbed = testbed();
    let mounts = testbed.mounts::<6>();
    mounts[0].run(
        "for side in left right; do mkdir -p $side/tree/inner; echo $side > $side/tree/inner/name; done",
    );
    let threads: Vec<_> = mounts.iter().flat_map(|mount| [mount; 2]).collect();
    side_by_side(&threads, |_, mount| {
        for _ in 0..100 {
            rename(mount.join("left/tree"), mount.join("right/tree"), RenameFlags::EXCHANGE)
                .unwrap();
            let name = fs::read_to_string(mount.join("left/tree/inner/name")).unwrap();
            assert!(["left\n", "right\n"].contains(&&*name));
        }
    });
    assert_eq!(mounts[0].run("cat left/tree/inner/name right/tree/inner/name"), "left\nright");
}
