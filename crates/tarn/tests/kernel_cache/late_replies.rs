//! An old reply that reaches the kernel late makes it discard a new one, and must decide nothing.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::thread;
use std::time::UNIX_EPOCH;

use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, Uid, openat, statx};
use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set, set_thread_uid};
use tarn_testbed::{Mount, Testbed, wait_until};

use crate::{TARN, mount_with_shim, set_mode};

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
    let race = Race::new(&testbed, "directory/inner", |mount| {
        let give_up = || Ok(remove_capability_from_bounding_set(CapabilitySet::DAC_READ_SEARCH)?);
        // SAFETY: it makes one system call.
        unsafe { mount.pre_exec(give_up) }
    });
    race_modes(&race, "directory/inner");
    race.elsewhere.run("mv directory/inner moved");
    race_modes(&race, "moved");
}

fn race_modes(race: &Race, directory: &str) {
    let may_search = |directory: &File| {
        set_thread_uid(Uid::from_raw(1001)).unwrap();
        openat(directory, "file", OFlags::PATH, Mode::empty()).is_ok()
    };
    for (old_call, mode) in OLD_CALLS.into_iter().flat_map(|call| [(call, 0o700), (call, 0o755)]) {
        let change = || set_mode(&race.elsewhere, directory, mode);
        assert_eq!(race.run(old_call, change, may_search), mode == 0o755, "under {mode:o}");
    }
}

#[test]
fn a_files_old_size() {
    let testbed = Testbed::with_volume(TARN);
    let race = Race::new(&testbed, "file", |it| it);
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
    _here: Mount<'a>,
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
        Self { opened: File::open(here.join(name)).unwrap(), elsewhere, _here: here, trigger }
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
