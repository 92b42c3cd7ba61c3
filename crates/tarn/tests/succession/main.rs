//! `tarn upgrade`, and `tarn mount --restart`.
//!
//! A child closes its copies of this process's descriptors, and closing commits. So the files are held by other programs.

mod kills;
mod upgrades;
mod workspace;

use std::fs;

use tarn_testbed::{Job, Mount, Testbed};

const TARN: &str = env!("CARGO_BIN_EXE_tarn");

/// `pause()` waits for the test, and `fails(CALL, ARGUMENTS)` requires EIO.
const PRELUDE: &str = "
import ctypes, errno, fcntl, mmap, os, sqlite3, sys, threading, time
def pause():
    print('paused', flush=True)
    while not os.path.exists(sys.argv[1]): time.sleep(0.01)
    os.unlink(sys.argv[1])
def fails(call, *arguments):
    try: call(*arguments)
    except OSError as error: assert error.errno == errno.EIO, error
    else: assert False, f'{call} has succeeded'
def new(name, flags=0): return os.open(name, os.O_RDWR | os.O_CREAT | flags)
";

/// A Python program in a mount, which is at a `pause()`.
struct Program {
    job: Job,
    cue: std::path::PathBuf,
}

impl Program {
    #[track_caller]
    fn start(testbed: &Testbed, mount: &Mount<'_>, text: &str) -> Self {
        let home = tempfile::tempdir_in(testbed.scratch()).unwrap().keep();
        let (script, cue) = (home.join("program.py"), home.join("cue"));
        fs::write(&script, format!("{PRELUDE}if True:{text}\nprint('paused')")).unwrap();
        let job = mount.spawn(&format!("exec python3 {} {}", script.display(), cue.display()));
        let mut program = Self { job, cue };
        program.await_pause();
        program
    }

    /// Has it run to its next pause, or to its end.
    #[track_caller]
    fn go_on(&mut self) {
        fs::write(&self.cue, "").unwrap();
        self.await_pause();
    }

    #[track_caller]
    fn await_pause(&mut self) {
        assert_eq!(self.job.line().as_deref(), Some("paused"));
    }
}

/// The ways in which a daemon is replaced.
#[derive(Clone, Copy)]
enum Change {
    Upgrade,
    Kill,
}

impl Change {
    fn mount(self, testbed: &Testbed) -> Mount<'_> {
        match self {
            Self::Upgrade => testbed.mount(),
            Self::Kill => testbed.mount_with(|mount| mount.arg("--restart")),
        }
    }

    /// Twice, so that an heir's own estate is tried too.
    #[track_caller]
    fn strike(self, mount: &mut Mount<'_>) {
        for _ in 0..2 {
            match self {
                Self::Upgrade => mount.upgrade(),
                Self::Kill => mount.kill_and_await_heir(),
            }
        }
    }
}

/// Runs `test` on a mount that is the steward and on one that is not, each with another mount beside it.
fn in_both_roles(change: Change, test: impl Fn(&Testbed, &mut Mount<'_>, &Mount<'_>)) {
    for is_steward in [true, false] {
        let testbed = Testbed::without_history(TARN);
        let mut mounts = [change.mount(&testbed), change.mount(&testbed)];
        mounts.rotate_left(usize::from(!is_steward));
        let [here, there] = &mut mounts;
        let writer = testbed.vitals(here)["writer"].clone();
        test(&testbed, here, there);
        assert_eq!(testbed.vitals(here)["writer"], writer);
        mounts.into_iter().for_each(Mount::unmount);
        testbed.fsck();
    }
}

/// Makes a test of each of these functions for an upgrade, and another for a kill.
macro_rules! either_way {
    ($($name:ident,)*) => {$(
        mod $name {
            #[test]
            fn an_upgrade() {
                super::$name(super::Change::Upgrade);
            }

            #[test]
            fn a_kill() {
                super::$name(super::Change::Kill);
            }
        }
    )*};
}

either_way! {
    open_files_and_working_directories_outlast,
    locks_and_the_waits_for_them_outlast,
    stores_to_a_mapping_outlast,
    a_listing_skips_no_name_after,
    watches_outlast,
    a_run_and_a_batch_outlast,
    a_lapse_outlasts,
    a_read_only_mount_and_a_snapshot_outlast,
}

fn open_files_and_working_directories_outlast(change: Change) {
    in_both_roles(change, |testbed, here, there| {
        let mut program = Program::start(
            testbed,
            here,
            "
            os.makedirs('a/b'); os.mkdir('elsewhere'); os.chdir('a/b')
            kept, gone = new('kept'), new('gone')
            os.write(kept, b'one'); os.fsync(kept)
            os.write(gone, b'x' * 100000); os.fsync(gone); os.unlink('gone')
            pause()
            os.write(kept, b' two'); os.close(kept)
            assert os.pread(gone, 200000, 0) == b'x' * 100000
            assert os.listdir('.') == ['kept'] and sorted(os.listdir('..')) == ['b', 'sibling']",
        );
        change.strike(here);
        there.run("touch elsewhere/sibling; mv a/b elsewhere");
        testbed.collect_garbage();
        program.go_on();
        assert_eq!(there.run("cat elsewhere/b/kept"), "one two");
    });
}

fn locks_and_the_waits_for_them_outlast(change: Change) {
    in_both_roles(change, |testbed, here, there| {
        let hold = "
            file = new('wanted'); fcntl.flock(file, fcntl.LOCK_EX); pause()";
        let mut holder = Program::start(testbed, there, hold);
        let mut program = Program::start(
            testbed,
            here,
            "
            whole, ranges, wanted = new('whole'), new('ranges'), new('wanted')
            fcntl.flock(whole, fcntl.LOCK_EX); fcntl.lockf(ranges, fcntl.LOCK_EX, 10)
            granted = []
            waiter = threading.Thread(target=lambda: granted.append(fcntl.flock(wanted, fcntl.LOCK_EX)))
            waiter.start(); time.sleep(0.5)
            pause()
            assert waiter.is_alive()
            pause()
            waiter.join(); assert granted
            os.close(whole); os.close(ranges)
            pause()",
        );
        change.strike(here);
        let free = || {
            there.run(
                "for name in whole wanted; do flock -n $name echo $name || :; done
                 python3 -c 'import fcntl; fcntl.lockf(open(\"ranges\", \"r+\"), 6); print(\"ranges\")' 2>/dev/null || :",
            )
        };
        assert_eq!(free(), "");
        program.go_on();
        holder.go_on();
        program.go_on();
        assert_eq!(free(), "whole\nranges");
        program.go_on();
        there.run("flock wanted true");
    });
}

fn stores_to_a_mapping_outlast(change: Change) {
    in_both_roles(change, |testbed, here, there| {
        here.run("printf %8192s >file");
        let mut program = Program::start(
            testbed,
            here,
            "
            pages = mmap.mmap(new('file'), 8192); pages[0] = ord('a'); assert pages[4096] == ord(' ')
            pause()
            assert pages[4096] == ord('d')
            pages[1] = ord('b'); pages.flush()",
        );
        // A second kill would find that store staged.
        match change {
            Change::Upgrade => change.strike(here),
            Change::Kill => here.kill_and_await_heir(),
        }
        there.run("put() { printf $1 | dd of=file bs=1 seek=$2 conv=notrunc status=none; }; put c 2; put d 4096");
        program.go_on();
        assert_eq!(there.run("tr -d ' ' <file"), "abcd");
    });
}

fn a_listing_skips_no_name_after(change: Change) {
    let testbed = Testbed::with_volume(TARN);
    let mut mount = change.mount(&testbed);
    let mut program = Program::start(
        &testbed,
        &mount,
        "
        for number in range(3000): os.symlink('.', f'{number:040}')
        for count, entry in enumerate(os.scandir()):
            os.unlink(entry.name)
            if count == 1000: pause()
        assert count == 2999 and not os.listdir()",
    );
    change.strike(&mut mount);
    program.go_on();
}

fn watches_outlast(change: Change) {
    in_both_roles(change, |_, here, there| {
        let mut inotify = here.spawn("exec inotifywait -m -e create --format %f . 2>&1");
        while inotify.line().unwrap() != "Watches established." {}
        let mut watch = here.spawn(&format!("exec {TARN} watch ."));
        assert_eq!(watch.line().unwrap(), "ready");
        there.run("touch before");
        assert_eq!(inotify.line().unwrap(), "before");
        change.strike(here);
        there.run("touch after");
        while inotify.line().unwrap() != "after" {}
        while watch.line().unwrap() != "rescan" {}
        let _changes = there.spawn("while :; do touch later; sleep 0.1; done");
        while !watch.line().unwrap().ends_with(" later") {}
    });
}

fn a_run_and_a_batch_outlast(change: Change) {
    in_both_roles(change, |testbed, here, there| {
        let cue = testbed.scratch().join("cue");
        let mut jobs = ["run", "batch"].map(|verb| {
            let work = format!(
                "echo one >{verb}; echo up; until [ -e {} ]; do sleep 0.01; done; echo two >>{verb}",
                cue.display()
            );
            here.spawn(&format!("{TARN} {verb} . -- bash -ec '{work}'; echo ended"))
        });
        jobs.iter_mut().for_each(|job| assert_eq!(job.line().unwrap(), "up"));
        change.strike(here);
        fs::write(cue, "").unwrap();
        jobs.iter_mut().for_each(|job| assert_eq!(job.line().unwrap(), "ended"));
        assert_eq!(there.run("cat run batch"), "one\ntwo\none\ntwo");
    });
}

fn a_lapse_outlasts(change: Change) {
    let testbed = Testbed::with_volume(TARN);
    let (steward, mut zombie) = (testbed.mount(), change.mount(&testbed));
    let mut program = Program::start(
        &testbed,
        &zombie,
        "
        file = new('file'); fcntl.flock(file, fcntl.LOCK_EX); os.fsync(file)
        pause()
        fails(os.fsync, file); fails(os.mkdir, 'new')
        pause()
        fails(os.write, file, b'unlocked'); fails(os.mkdir, 'new')",
    );
    zombie.signal(tarn_testbed::Signal::STOP);
    steward.run("flock file true");
    if let Change::Upgrade = change {
        zombie.signal(tarn_testbed::Signal::CONT);
    }
    change.strike(&mut zombie);
    program.go_on();
    zombie.run(&format!("{TARN} rejoin ."));
    change.strike(&mut zombie);
    zombie.run("mkdir other");
    program.go_on();
}

fn a_read_only_mount_and_a_snapshot_outlast(change: Change) {
    use tarn_testbed::{Placement, VOLUME, succeed};
    let testbed = Testbed::with_volume(TARN);
    let writer = testbed.mount();
    writer.run("echo old >file");
    succeed(testbed.tarn().args(["snapshot", VOLUME, "then"]));
    for (url, expected) in [(VOLUME.to_owned(), "new"), (format!("{VOLUME}@then"), "old")] {
        let placement = Placement { url: &url, ..Placement::default() };
        let mut mount =
            Mount::start(&testbed, placement, |mount| mount.args(["--read-only", "--restart"]));
        let text = format!(
            "
            file = open('file'); pause(); assert file.read() == '{expected}\\n'"
        );
        let mut program = Program::start(&testbed, &mount, &text);
        change.strike(&mut mount);
        writer.run("echo new >file");
        program.go_on();
        drop(program);
        mount.unmount();
    }
}
