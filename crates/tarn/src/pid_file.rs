//! The file that tells scripts which process serves a mount.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process;

use rustix::fs::{Access, access};

use crate::failure::Failure;

pub(crate) struct PidFile(PathBuf);

impl PidFile {
    /// Checks that the file at the absolute `path` can be written later.
    pub(crate) fn at(path: PathBuf) -> Result<Self, Failure> {
        let folder = path.parent().unwrap_or(&path);
        access(folder, Access::WRITE_OK).map_err(|error| {
            Failure::at(folder, error.into()).hint("Choose another --pid-file.")
        })?;
        Ok(Self(path))
    }

    /// By renaming, so that a script which polls for the file never reads half of it.
    pub(crate) fn write(&self) -> Result<(), Failure> {
        let draft = self.0.with_added_extension(process::id().to_string());
        // In a shared folder, somebody may have left a link there.
        let _ = fs::remove_file(&draft);
        let written = File::create_new(&draft).and_then(|mut file| file.write_all(&content()));
        let renamed = written.and_then(|()| fs::rename(&draft, &self.0));
        renamed.map_err(|error| Failure::at(&self.0, error))
    }

    /// Removes it, unless the next daemon has written its own already.
    pub(crate) fn remove(self) {
        if fs::read(&self.0).is_ok_and(|found| found == content()) {
            let _ = fs::remove_file(&self.0);
        }
    }
}

fn content() -> Vec<u8> {
    format!("{}\n", process::id()).into_bytes()
}
