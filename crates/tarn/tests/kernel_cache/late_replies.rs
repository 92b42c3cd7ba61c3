//! An old reply that reaches the kernel late makes it discard a new one, and must decide nothing.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Once;
use std::thread;
use std::time::UNIX_EPOCH;

use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, Uid, XattrFlags, fsetxattr, openat, statx};
use rustix::io::Errno;
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
use rustix::thread::set_thread_uid;
use tarn_testbed::{Mount, Testbed, unprivileged, wait_until, without_handles, without_tracing};

use crate::{TARN, amid, mount_with_shim, set_mode};

/// The kernel takes the reply to the second however late it is.
const OLD_CALLS: [fn(&File); 2] = [
    |file| _ = statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, StatxFlags::MODE),
    |file| file.set_modified(UNIX_EPOCH).unwrap(),
];

#[test]
fn a_directorys_old_mode() {
    for directory in [".", "directory"] {
        race_modes(&Race::new(&Testbed::with_volume(TARN), directory, |it| it), directory);
    }
}

/// Such a daemon cannot open a directory by its number, and its path may be out of date.
#[test]
fn nor_if_the_daemon_lacks_the_privileges_of_root() {
    let testbed = Testbed::with_volume(TARN);
    let race = Race::new(&testbed, "directory/inner", without_handles);
    race_modes(&race, "directory/inner");
    race.elsewhere.run("mv directory/inner moved");
    race_modes(&race, "moved");
}

#[test]
fn nor_if_it_then_has_no_path_to_the_directory() {
    let testbed = Testbed::with_volume(TARN);
    let race = Race::new(&testbed, "directory/inner", without_handles);
    let covered = race.here.join("directory");
    mount("none", &covered, "tmpfs", MountFlags::empty(), None).unwrap();
    race_modes(&race, "directory/inner");
    unmount(&covered, UnmountFlags::empty()).unwrap();
}

/// The first daemon may not trace its callers, and the second cannot mount.
#[test]
fn nor_if_its_mount_is_out_of_the_tree() {
    for configure in [without_tracing, unprivileged] {
        let testbed = Testbed::with_volume(TARN);
        let race = Race::new(&testbed, "directory", configure);
        unmount(race.here.path(), UnmountFlags::DETACH).unwrap();
        race_modes(&race, "directory");
        let race = Race::new(&testbed, "file", configure);
        unmount(race.here.path(), UnmountFlags::DETACH).unwrap();
        race_sizes(&race);
    }
}

#[test]
fn an_unprivileged_daemon_goes_the_way_that_its_caller_went() {
    let testbed = Testbed::with_volume(TARN);
    let (elsewhere, here) = (testbed.mount(), testbed.mount_with(unprivileged));
    elsewhere.run("mkdir -p a/b c/d; touch c/d/file");
    let script = format!(
        "change() {{ chmod $1 {0}/c/d; echo $1 >> {0}/c/d/file; }}
         cd /; cat {1}/c/d/file; mv {2} {2}-moved
         change 700; stat -c %a {2}-moved/tree/c/d; stat -c %s {2}-moved/tree/c/d/file
         cd {2}-moved/tree/a/b; mv {2}-moved {2}; umount -l {1}
         change 750; stat -c %a ../../c/d; stat -c %s ../../c/d/file",
        elsewhere.path().display(),
        here.path().display(),
        here.path().parent().unwrap().display(),
    );
    assert_eq!(here.run(&script), "700\n4\n750\n8");
}

#[test]
fn a_daemon_with_no_way_at_all_gives_an_error() {
    let testbed = Testbed::with_volume(TARN);
    let race = Race::new(&testbed, "directory", |mount| without_tracing(unprivileged(mount)));
    unmount(race.here.path(), UnmountFlags::DETACH).unwrap();
    let change = || set_mode(&race.elsewhere, "directory", 0o700);
    assert_eq!(race.run(OLD_CALLS[0], change, search), Err(Errno::STALE));
}

/// Nothing shows that such a caller has its reply, until somebody else has had its lock.
#[test]
fn a_caller_that_never_sleeps_or_asks_again_holds_nobody_up_for_good() {
    let testbed = Testbed::with_volume(TARN);
    let [elsewhere, here] = testbed.mounts();
    let file = File::create(here.join("file")).unwrap();
    let (once, label) = (Once::new(), || fsetxattr(&file, "user.a", b"", XattrFlags::empty()));
    let spin = || once.call_once(|| file.set_modified(UNIX_EPOCH).unwrap());
    amid(spin, || {
        once.wait();
        set_mode(&elsewhere, "file", 0o600);
        // This call asks while it holds that lock.
        assert!(matches!(label(), Ok(()) | Err(Errno::STALE)));
        assert_eq!(file.metadata().unwrap().mode() & 0o777, 0o600);
        label().unwrap();
    });
}

fn search(directory: &File) -> Result<(), Errno> {
    set_thread_uid(Uid::from_raw(1001)).unwrap();
    openat(directory, "file", OFlags::PATH, Mode::empty()).map(drop)
}

fn race_modes(race: &Race, directory: &str) {
    for (old_call, mode) in OLD_CALLS.into_iter().flat_map(|call| [(call, 0o700), (call, 0o755)]) {
        let change = || set_mode(&race.elsewhere, directory, mode);
        let expected = if mode == 0o755 { Ok(()) } else { Err(Errno::ACCESS) };
        assert_eq!(race.run(old_call, change, search), expected, "under {mode:o}");
    }
}

#[test]
fn a_files_old_size() {
    race_sizes(&Race::new(&Testbed::with_volume(TARN), "file", |it| it));
}

fn race_sizes(race: &Race) {
    let written = File::create(race.elsewhere.join("file")).unwrap();
    for (old_call, size) in OLD_CALLS.into_iter().flat_map(|call| [(call, 9_000), (call, 10)]) {
        let change = || written.set_len(size).and_then(|()| written.sync_all()).unwrap();
        assert_eq!(
            race.run(old_call, change, |mut file| file.seek(SeekFrom::End(0)).unwrap()),
            size
        );
    }
}

struct Race<'a> {
    opened: File,
    elsewhere: Mount<'a>,
    here: Mount<'a>,
    trigger: PathBuf,
}

impl<'a> Race<'a> {
    fn new(testbed: &'a Testbed, name: &str, configure: fn(&mut Command) -> &mut Command) -> Self {
        let elsewhere = testbed.mount();
        elsewhere.run("mkdir -p directory/inner; touch file directory/file directory/inner/file");
        let trigger = testbed.scratch().join("trigger");
        let here = mount_with_shim(testbed, "hold_reply.c", |mount| {
            configure(mount.env("HOLD_TRIGGER", &trigger))
        });
        Self { opened: File::open(here.join(name)).unwrap(), elsewhere, here, trigger }
    }

    /// Holds the reply to `old_call` from before `change` until `new_call` has asked.
    fn run<T: Send>(&self, old_call: fn(&File), change: impl Fn(), new_call: fn(&File) -> T) -> T {
        self.opened.metadata().unwrap();
        fs::write(&self.trigger, "").unwrap();
        thread::scope(|scope| {
            scope.spawn(|| old_call(&self.opened));
            wait_until("the reply is held", || !self.trigger.exists());
            change();
            scope.spawn(|| new_call(&self.opened)).join().unwrap()
        })
    }
}
