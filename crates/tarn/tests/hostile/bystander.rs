//! An ordinary user at work in the directory that is under attack.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use rustix::fs::{XattrFlags, fsetxattr, getxattr};

use crate::attacker::noise;

const FILES: u64 = 8;

pub(crate) struct Bystander {
    name: String,
    /// Where it writes, and the same directory on the other mount, where it reads.
    directories: [PathBuf; 2],
    /// Open for writing throughout, so that a mount cannot be sealed without failing it.
    log: File,
    /// What each of its files was confirmed to hold.
    saved: Vec<(String, Vec<u8>)>,
    rounds: u64,
}

impl Bystander {
    pub(crate) fn new(name: String, directories: [PathBuf; 2]) -> io::Result<Self> {
        fs::create_dir_all(directories[0].join(format!("{name}/0")))?;
        let log = File::options()
            .append(true)
            .create(true)
            .open(directories[0].join(format!("{name}/log")))?;
        Ok(Self { name, directories, log, saved: Vec::new(), rounds: 0 })
    }

    /// Needs a little of everything that an attacker might use up.
    pub(crate) fn work_one_round(&mut self) -> io::Result<()> {
        let Self { name, directories: [here, there], rounds, .. } = &*self;
        let saved_as = format!("{name}-{}", rounds % FILES);
        let bytes = noise(fastrand::usize(1..100_000));
        let draft = here.join(format!("{name}/{rounds}/draft"));

        let mut file = step("create", File::create(&draft))?;
        step("lock", file.lock())?;
        step("write", file.write_all(&bytes))?;
        step("setxattr", fsetxattr(&file, "user.first", &bytes[..1], XattrFlags::CREATE))?;
        step("fsync", file.sync_all())?;
        step("unlock", file.unlock())?;
        step("rename", fs::rename(&draft, here.join(&saved_as)))?;
        let [old, new] = [*rounds, rounds + 1].map(|round| here.join(format!("{name}/{round}")));
        step("rename of a directory", fs::rename(old, new))?;
        step("append", (&self.log).write_all(b"."))?;
        step("fsync of the log", self.log.sync_all())?;

        let mut first = [0];
        step("getxattr", getxattr(there.join(&saved_as), "user.first", &mut first))?;
        let listed = step("listing", fs::read_dir(there.join(name)).map(Iterator::count))?;
        if step("read", fs::read(there.join(&saved_as)))? != bytes
            || first[0] != bytes[0]
            || listed != 2
        {
            return Err(io::Error::other("the other mount shows something else"));
        }
        self.saved.retain(|(name, _)| *name != saved_as);
        self.saved.push((saved_as, bytes));
        self.rounds += 1;
        Ok(())
    }

    /// The name and the bytes of every file that it was told is safe.
    pub(crate) fn into_saved(mut self) -> Vec<(String, Vec<u8>)> {
        self.saved.push((format!("{}/log", self.name), vec![b'.'; self.rounds as usize]));
        self.saved
    }
}

fn step<T>(what: &str, outcome: Result<T, impl Into<io::Error>>) -> io::Result<T> {
    outcome.map_err(|error| io::Error::other(format!("{what}: {}", error.into())))
}
