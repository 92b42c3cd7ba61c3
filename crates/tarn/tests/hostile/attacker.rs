//! The hostile user's process, and what its calls may answer.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::mpsc;
use std::{iter, panic, thread};

use rustix::fs::{Gid, Mode, OFlags, Uid, mkdirat, openat};
use rustix::io::{Errno, Result};
use rustix::path::Arg;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{
    UnshareFlags, set_thread_groups, set_thread_res_gid, set_thread_res_uid, unshare_unsafe,
};
use tarn_testbed::Forked;

/// The largest id that there is.
const ATTACKER: u32 = u32::MAX - 1;

/// The ways in which a call can be told that it asks for too much.
const REFUSALS: [Errno; 11] = [
    Errno::TOOBIG,
    Errno::DQUOT,
    Errno::FBIG,
    Errno::MFILE,
    Errno::MLINK,
    Errno::NAMETOOLONG,
    Errno::NFILE,
    Errno::NOLCK,
    Errno::NOMEM,
    Errno::NOSPC,
    Errno::RANGE,
];

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Scale {
    Quick,
    Full,
}

pub(crate) type Attack = fn(&'static Attacker);

/// What an attack has to work with.
pub(crate) struct Attacker {
    /// A directory that anybody may write to, on a mount that is not the steward.
    pub(crate) here: File,
    /// The same directory, on the steward's mount.
    pub(crate) there: File,
    scale: Scale,
}

impl Attacker {
    /// Runs `attack` in a new process. That prints a line when the attack returns, and then stays
    /// as it is, with whatever descriptors and threads the attack has left, until it is killed.
    pub(crate) fn start(attack: Attack, scale: Scale, directories: [PathBuf; 2]) -> Forked {
        Forked::start(|output| {
            panic::set_hook(Box::new(|panic| {
                let _ = writeln!(io::stderr(), "The attacker {panic}");
                // SAFETY: it only ends the process.
                unsafe { libc::_exit(1) }
            }));
            let maximum = getrlimit(Resource::Nofile).maximum;
            setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
            let [here, there] = directories.map(|path| File::open(path).unwrap());
            become_user(ATTACKER);
            fastrand::seed(1);
            attack(Box::leak(Box::new(Self { here, there, scale })));
            writeln!(output, "done").unwrap();
            loop {
                thread::park();
            }
        })
    }

    /// How far to go.
    pub(crate) fn up_to(&self, quick: u64, full: u64) -> u64 {
        match self.scale {
            Scale::Quick => quick,
            Scale::Full => full,
        }
    }

    /// The two mounts in turn.
    pub(crate) fn mount(&self, index: u64) -> &File {
        self.mounts()[index as usize % 2]
    }

    pub(crate) fn mounts(&self) -> [&File; 2] {
        [&self.here, &self.there]
    }
}

/// Makes this thread, and those that it starts, an ordinary user for good.
pub(crate) fn become_user(id: u32) {
    let (user, group) = (Uid::from_raw(id), Gid::from_raw(id));
    set_thread_groups(&[]).unwrap();
    set_thread_res_gid(group, group, group).unwrap();
    set_thread_res_uid(user, user, user).unwrap();
}

/// The outcome of a call that may be refused for a limit, but must not fail in any other way.
#[track_caller]
pub(crate) fn attempt<T>(outcome: Result<T>) -> Option<T> {
    attempt_or(&[], outcome)
}

/// The same, for a call that has these further reasons to fail.
#[track_caller]
pub(crate) fn attempt_or<T>(reasons: &[Errno], outcome: Result<T>) -> Option<T> {
    if let Err(errno) = &outcome {
        assert!(REFUSALS.contains(errno) || reasons.contains(errno), "a call failed: {errno}");
    }
    outcome.ok()
}

/// Makes a call `count` times, or until it is refused, and returns how many succeeded. The first
/// must, or the attack would prove nothing.
#[track_caller]
pub(crate) fn repeat<T>(count: u64, mut call: impl FnMut(u64) -> Result<T>) -> u64 {
    for index in 0..count {
        if attempt(call(index)).is_none() {
            assert_ne!(index, 0, "even the first call was refused");
            return index;
        }
    }
    count
}

/// Opens a file for reading and writing, creating it if need be.
pub(crate) fn open(directory: impl AsFd, name: impl Arg) -> Result<File> {
    Ok(openat(directory, name, OFlags::RDWR | OFlags::CREATE, Mode::from_raw_mode(0o644))?.into())
}

pub(crate) fn enter(directory: impl AsFd, name: impl Arg) -> Result<File> {
    Ok(openat(directory, name, OFlags::DIRECTORY, Mode::empty())?.into())
}

pub(crate) fn make_directory(parent: impl AsFd, name: &str) -> Result<File> {
    mkdirat(&parent, name, Mode::from_raw_mode(0o755))?;
    enter(parent, name)
}

/// Keeps a descriptor open until the attacker is killed.
pub(crate) fn hold(file: File) {
    std::mem::forget(file);
}

/// Does `work` on many threads at once, each of which has a table of descriptors to itself, as a
/// process would. They keep what they hold until the attacker is killed.
pub(crate) fn as_many_processes(count: u64, work: impl Fn(u64) + Copy + Send + 'static) {
    let (done, finished) = mpsc::channel();
    for index in 0..count {
        let done = done.clone();
        thread::spawn(move || {
            // SAFETY: it shares only descriptors that were open before, and are never closed.
            unsafe { unshare_unsafe(UnshareFlags::FILES) }.unwrap();
            fastrand::seed(index);
            work(index);
            done.send(()).unwrap();
            loop {
                thread::park();
            }
        });
    }
    finished.iter().take(count as usize).for_each(drop);
}

/// Repeats `work` on many threads until the attacker is killed, and returns once each has done it
/// `rounds` times.
pub(crate) fn keep_busy(threads: u64, rounds: u64, work: impl Fn(u64) + Copy + Send + 'static) {
    let (warmed_up, warming) = mpsc::channel();
    for index in 0..threads {
        let warmed_up = warmed_up.clone();
        thread::spawn(move || {
            fastrand::seed(index);
            (0..rounds).for_each(|_| work(index));
            warmed_up.send(()).unwrap();
            loop {
                work(index);
            }
        });
    }
    warming.iter().take(threads as usize).for_each(drop);
}

/// Random bytes that may be part of a name.
pub(crate) fn random_name(length: usize) -> Vec<u8> {
    iter::repeat_with(|| fastrand::u8(1..)).filter(|byte| *byte != b'/').take(length).collect()
}

/// Bytes that do not compress.
pub(crate) fn noise(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fastrand::fill(&mut bytes);
    bytes
}
