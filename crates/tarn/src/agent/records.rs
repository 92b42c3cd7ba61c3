//! Which mounts are the agent's, and whose: a file for each, beside the socket. None holds a key.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tarn_fuse::MountEntry;

use crate::failure::Failure;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Record {
    pub(super) url: String,
    pub(super) directory: PathBuf,
    pub(super) user: u32,
    /// A cache that goes with the mount.
    pub(super) own_cache: Option<PathBuf>,
}

impl Record {
    /// The mount, if it is there.
    pub(super) fn mount(&self) -> io::Result<Option<MountEntry>> {
        Ok(MountEntry::at(&self.directory)?
            .filter(|entry| entry.may_be_of(&self.url) && entry.owner == 0))
    }

    /// What follows the record is left from a longer one.
    fn read(path: &Path) -> Option<Self> {
        serde_json::Deserializer::from_slice(&fs::read(path).ok()?).into_iter().next()?.ok()
    }
}

pub(super) struct Records(PathBuf);

impl Records {
    pub(super) fn beside(socket: &Path) -> Self {
        Self(socket.with_added_extension("mounts"))
    }

    pub(super) fn all(&self) -> Result<Vec<Record>, Failure> {
        match fs::read_dir(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            Err(error) => Err(Failure::at(&self.0, error)),
            Ok(files) => Ok(files.filter_map(|file| Record::read(&file.ok()?.path())).collect()),
        }
    }

    /// Waits until nobody else is mounting or unmounting on `directory` for an agent.
    pub(super) fn claim(&self, directory: &Path) -> io::Result<Claim> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.0)?;
        let path = self.0.join(blake3::hash(directory.as_os_str().as_bytes()).to_string());
        loop {
            let file = File::options().write(true).create(true).truncate(false).open(&path)?;
            file.lock()?;
            // The last holder may have removed it.
            if file.metadata()?.nlink() > 0 {
                return Ok(Claim { file, path });
            }
        }
    }
}

/// A lock on one directory's record.
pub(super) struct Claim {
    /// A command that is given a copy keeps the lock even if the agent is killed.
    pub(super) file: File,
    path: PathBuf,
}

impl Claim {
    pub(super) fn read(&self) -> Option<Record> {
        Record::read(&self.path)
    }

    /// In one call, which a kill cannot tear.
    pub(super) fn write(&self, record: &Record) -> io::Result<()> {
        self.file.write_all_at(&serde_json::to_vec(record)?, 0)
    }

    pub(super) fn remove(self) {
        if let Some(cache) = self.read().and_then(|record| record.own_cache)
            && let Err(error) = fs::remove_dir_all(&cache)
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(?cache, "cannot remove a mount's cache: {error}");
        }
        // One that stays is removed by the next agent, which finds no mount for it.
        let _ = fs::remove_file(self.path);
    }
}
