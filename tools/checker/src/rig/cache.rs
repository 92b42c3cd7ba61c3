//! What happens to a node's disk while it is down.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::Result;
use fastrand::Rng;
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};

use crate::scenario::Cache;

/// Copies a cache that is in use, for its node to come back to. Files may vanish meanwhile.
pub(super) fn set_aside(directory: &Path) -> Result<()> {
    let copy = directory.with_extension("old");
    fs::remove_dir_all(&copy).ok();
    Command::new("cp").arg("--archive").args([directory, &copy]).stderr(Stdio::null()).status()?;
    Ok(fs::create_dir_all(copy)?)
}

pub(super) fn spoil(directory: &Path, fate: Cache, random: &mut Rng) -> Result<()> {
    unmount(directory, UnmountFlags::DETACH).ok();
    fs::create_dir_all(directory)?;
    match fate {
        Cache::Kept => {}
        Cache::Deleted => fs::remove_dir_all(directory)?,
        Cache::Old => {
            fs::remove_dir_all(directory)?;
            fs::rename(directory.with_extension("old"), directory)?;
        }
        Cache::Corrupted => corrupt(directory, random)?,
        Cache::Full => mount("none", directory, "tmpfs", MountFlags::empty(), c"size=64k")?,
    }
    Ok(())
}

/// Overwrites a few bytes all over each file, and cuts some files short.
fn corrupt(path: &Path, random: &mut Rng) -> io::Result<()> {
    if path.is_dir() {
        for entry in fs::read_dir(path)? {
            corrupt(&entry?.path(), random)?;
        }
    } else if path.is_file() {
        let file = File::options().write(true).open(path)?;
        let length = file.metadata()?.len();
        for _ in 0..length.div_ceil(16_384).min(4_096) {
            file.write_all_at(&[random.u8(..)], random.u64(..length))?;
        }
        if random.u32(..4) == 0 {
            file.set_len(random.u64(..=length))?;
        }
    }
    Ok(())
}
