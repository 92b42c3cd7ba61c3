//! A daemon that is paused past its validity plants no stale answer when it wakes.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::Duration;

use tarn_testbed::{Mount, Signal, Testbed, succeed, wait_until};

use crate::{TARN, amid};

const SHIM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/kernel_cache/pause_before_reply.c");

#[derive(Clone, Copy)]
enum Answer {
    Attributes,
    Name,
}

struct Outcome {
    is_late_reply_taken: bool,
    is_stale: bool,
}

#[test]
fn paused_just_before_replying() {
    for answer in [Answer::Attributes, Answer::Name] {
        let outcome = pause_before(answer, &[]);
        assert!(!outcome.is_late_reply_taken && !outcome.is_stale);
    }
}

/// Shows that the test above does reach the hole that the timer closes. Whether a program then sees
/// the stale name is a race with the daemon, which withdraws it on waking.
#[test]
fn without_the_timer_that_pause_is_harmful() {
    assert!(pause_before(Answer::Name, &[("PAUSE_DEAFEN", "1")]).is_late_reply_taken);
}

fn pause_before(answer: Answer, variables: &[(&str, &str)]) -> Outcome {
    let testbed = Testbed::with_volume(TARN);
    let [shim, trigger, outcome] =
        ["shim.so", "trigger", "outcome"].map(|name| testbed.scratch().join(name));
    succeed(Command::new("cc").args(["-shared", "-fPIC", SHIM, "-o"]).arg(&shim));
    let elsewhere = testbed.mount();
    let here = testbed.mount_with(|mount| {
        mount.envs(matches!(answer, Answer::Name).then_some(("PAUSE_AT_NAME", "1")));
        mount
            .env("LD_PRELOAD", &shim)
            .env("PAUSE_TRIGGER", &trigger)
            .env("PAUSE_OUTCOME", &outcome)
            .envs(variables.iter().copied())
    });
    fs::create_dir_all(elsewhere.join("old")).unwrap();
    let opened = File::open(here.join("old")).unwrap();
    let original = opened.metadata().unwrap();
    let sees_original = || match answer {
        Answer::Attributes => opened.metadata().unwrap().mode() == original.mode(),
        Answer::Name => here.join("old").exists(),
    };
    fs::write(&trigger, "").unwrap();
    let is_stale = thread::scope(|scope| {
        let caller = scope.spawn(|| {
            while trigger.exists() {
                sees_original();
            }
            // The call that overlapped the change may see either side of it. This one may not.
            sees_original()
        });
        wait_until_stopped(&here);
        match answer {
            Answer::Attributes => set_mode(&elsewhere, "old", 0o700),
            Answer::Name => fs::rename(elsewhere.join("old"), elsewhere.join("new")).unwrap(),
        }
        here.signal(Signal::CONT);
        caller.join().unwrap()
    });
    wait_until("the late reply is written", || outcome.is_symlink());
    Outcome { is_late_reply_taken: fs::read_link(outcome).unwrap() == Path::new("taken"), is_stale }
}

/// Whichever of the two is the steward, and whether the pause outlasts its validity or not.
#[test]
fn paused_at_any_instant() {
    let testbed = Testbed::with_volume(TARN);
    let mounts = [testbed.mount(), testbed.mount()];
    fs::create_dir(mounts[0].join("directory")).unwrap();
    for (round, pause_ms) in [100, 400, 1200, 2200, 4000, 4000].into_iter().enumerate() {
        let (here, elsewhere) = (&mounts[round % 2], &mounts[1 - round % 2]);
        let mode = 0o700 + round as u32;
        let seen = || fs::metadata(here.join("directory")).unwrap().mode() & 0o777;
        let bustle = || _ = (seen(), here.join("directory/missing").exists());
        amid(bustle, || {
            thread::sleep(Duration::from_millis(300 + 37 * round as u64));
            here.signal(Signal::STOP);
            thread::scope(|scope| {
                scope.spawn(|| {
                    thread::sleep(Duration::from_millis(pause_ms));
                    here.signal(Signal::CONT);
                });
                set_mode(elsewhere, "directory", mode);
                (0..1000).for_each(|_| assert_eq!(seen(), mode));
            });
        });
    }
}

fn set_mode(mount: &Mount, name: &str, mode: u32) {
    fs::set_permissions(mount.join(name), Permissions::from_mode(mode)).unwrap();
    File::open(mount.join(name)).unwrap().sync_all().unwrap();
}

fn wait_until_stopped(mount: &Mount) {
    let status = format!("/proc/{}/status", mount.pid());
    while !fs::read_to_string(&status).unwrap().contains("State:\tT") {
        thread::sleep(Duration::from_millis(5));
    }
}
