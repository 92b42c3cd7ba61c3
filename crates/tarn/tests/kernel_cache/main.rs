//! The kernel never answers with something that another mount has changed.

mod cached_names;
mod killed_dropping;
mod late_replies;
mod old_kernels;
mod pages;
mod pauses;
mod sizes_in_replies;
mod snapshots;
mod starvation;
mod thread_shortage;

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, openat, statx};
use tarn_testbed::{Mount, Testbed, succeed};

const TARN: &str = env!("CARGO_BIN_EXE_tarn");

/// Runs `check` while other threads repeat `bustle`, so that replies are always on their way.
fn amid(bustle: impl Fn() + Sync, check: impl FnOnce()) {
    struct Finish<'a>(&'a AtomicBool);
    impl Drop for Finish<'_> {
        fn drop(&mut self) {
            self.0.store(true, SeqCst);
        }
    }
    let is_finished = AtomicBool::new(false);
    thread::scope(|scope| {
        let _finish = Finish(&is_finished);
        for _ in 0..2 {
            scope.spawn(|| {
                while !is_finished.load(SeqCst) {
                    bustle();
                }
            });
        }
        check();
    });
}

/// Whatever it could repeat, it would also repeat on a machine that has been suspended.
#[test]
fn the_kernel_asks_every_time() {
    const CALLS: u64 = 2_000;
    let testbed = Testbed::with_volume(TARN);
    let mount = testbed.mount();
    mount.run("mkdir directory; echo text > file");
    let [root, directory, file] =
        [".", "directory", "file"].map(|name| File::open(mount.join(name)).unwrap());
    let replies_to = |call: &dyn Fn()| {
        let writes = || {
            let io = fs::read_to_string(format!("/proc/{}/io", mount.pid())).unwrap();
            io.lines().find_map(|line| line.strip_prefix("syscw: ")?.parse::<u64>().ok()).unwrap()
        };
        let before = writes();
        (0..CALLS).for_each(|_| call());
        (writes() - before) / CALLS
    };
    assert!(replies_to(&|| assert!(directory.metadata().is_ok())) >= 1);
    assert!(replies_to(&|| assert_eq!(file.read_at(&mut [0], 0).unwrap(), 1)) >= 1);
    // Whether the root may be searched, and then the name.
    let walk = |name| drop(openat(&root, name, OFlags::PATH, Mode::empty()).unwrap());
    assert!(replies_to(&|| walk("file")) >= 2);
    // A directory's name is cached, which is safe only because the first of those requests remains.
    assert!(replies_to(&|| walk("directory")) >= 1);
}

/// Mounts with a library preloaded, which is built from the C file `name` beside this one.
fn mount_with_shim<'a>(
    testbed: &'a Testbed,
    name: &str,
    configure: impl Fn(&mut Command) -> &mut Command,
) -> Mount<'a> {
    let shim = build_shim(testbed, name);
    testbed.mount_with(|mount| configure(mount.env("LD_PRELOAD", &shim)))
}

fn build_shim(testbed: &Testbed, name: &str) -> PathBuf {
    let source = format!("{}/tests/kernel_cache/{name}", env!("CARGO_MANIFEST_DIR"));
    let shim = testbed.scratch().join(name).with_extension("so");
    // Writing it again would harm a daemon that has it mapped.
    if !shim.exists() {
        succeed(Command::new("cc").args(["-shared", "-fPIC", &source, "-o"]).arg(&shim));
    }
    shim
}

fn set_mode(mount: &Mount, name: &str, mode: u32) {
    fs::set_permissions(mount.join(name), Permissions::from_mode(mode)).unwrap();
    File::open(mount.join(name)).unwrap().sync_all().unwrap();
}

#[test]
fn attributes_follow_another_mount() {
    let testbed = Testbed::with_volume(TARN);
    let (here, elsewhere) = (testbed.mount(), testbed.mount());
    fs::create_dir(elsewhere.join("directory")).unwrap();
    let mut written = File::create(elsewhere.join("file")).unwrap();
    let watched = File::open(here.join("file")).unwrap();
    let bustle =
        || drop((watched.metadata(), here.join("file").exists(), here.join("directory").exists()));
    amid(bustle, || {
        for round in 1..300 {
            written.write_all(b"x").and_then(|()| written.sync_all()).unwrap();
            assert_eq!(watched.metadata().unwrap().len(), round);

            let mode = 0o700 | round as u32 & 0o77;
            fs::set_permissions(elsewhere.join("directory"), Permissions::from_mode(mode)).unwrap();
            assert_eq!(fs::metadata(here.join("directory")).unwrap().mode() & 0o777, mode);

            fs::write(elsewhere.join(format!("directory/{round}")), "x").unwrap();
            let time =
                |mount: &Mount| fs::metadata(mount.join("directory")).unwrap().modified().unwrap();
            assert_eq!(time(&here), time(&elsewhere));
        }
    });
}

/// A reply from before a change may reach the kernel after it, and must not be kept.
#[test]
fn a_directory_follows_changes_on_its_own_mount() {
    let testbed = Testbed::with_volume(TARN);
    let mount = testbed.mount();
    let root = File::open(mount.join(".")).unwrap();
    let links = || root.metadata().unwrap().nlink();
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
    let bustle = || _ = statx(&root, "", flags, StatxFlags::NLINK);
    let is_stale = |made: &u64| {
        fs::create_dir(mount.join(made.to_string())).unwrap();
        (0..20).any(|_| links() < 2 + made)
    };
    amid(bustle, || amid(bustle, || assert_eq!((1..=20_000).filter(is_stale).count(), 0)));
}

/// A reply that brings an inode to the kernel escapes a notification that overtakes it.
#[test]
fn attributes_of_an_inode_that_the_kernel_is_just_learning_of() {
    let testbed = Testbed::with_volume(TARN);
    let (here, elsewhere) = (testbed.mount(), testbed.mount());
    for round in 0..100 {
        let name = round.to_string();
        let bustle = || drop(fs::metadata(here.join(&name)));
        amid(bustle, || {
            let mut file = File::create(elsewhere.join(&name)).unwrap();
            file.write_all(b"x").and_then(|()| file.sync_all()).unwrap();
            assert_eq!(fs::metadata(here.join(&name)).unwrap().len(), 1);
        });
    }
}

/// The kernel's own rename carries its entry for a name along.
#[test]
fn names_follow_renames_on_both_mounts() {
    let testbed = Testbed::with_volume(TARN);
    let (here, elsewhere) = (testbed.mount(), testbed.mount());
    fs::create_dir(here.join("a")).unwrap();
    for _ in 0..100 {
        assert!(here.join("a").is_dir());
        fs::rename(here.join("a"), here.join("b")).unwrap();
        fs::rename(elsewhere.join("b"), elsewhere.join("c")).unwrap();
        assert!(!here.join("b").exists() && here.join("c").is_dir());
        fs::rename(elsewhere.join("c"), elsewhere.join("a")).unwrap();
        assert!(!here.join("c").exists());
    }
}

/// Each mount's programs hold the directory's lock while they wait for the other's names.
#[test]
fn names_leave_a_busy_directory() {
    let testbed = Testbed::with_volume(TARN);
    let mounts = [testbed.mount(), testbed.mount()];
    thread::scope(|scope| {
        for (turn, [mine, other]) in
            [[&mounts[0], &mounts[1]], [&mounts[1], &mounts[0]]].into_iter().enumerate()
        {
            scope.spawn(move || {
                for round in 0..15 {
                    let name = format!("{turn}-{round}");
                    fs::create_dir(mine.join(&name)).unwrap();
                    assert!(other.join(&name).is_dir());
                    fs::remove_dir(mine.join(&name)).unwrap();
                    assert!(!other.join(&name).exists());
                }
            });
        }
    });
}
