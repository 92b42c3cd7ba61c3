//! The file that tells scripts which process serves a mount.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process;

use rustix::fs::{Access, access};
use tarn_volume::guarded_path::{self, path_of};

use crate::failure::Failure;

pub(crate) struct PidFile(pub(crate) PathBuf);

impl PidFile {
    /// Checks that the file at the absolute `path` can be written later.
    pub(crate) fn at(path: PathBuf) -> Result<Self, Failure> {
        let folder = path.parent().unwrap_or(&path);
        let found = guarded_path::directory(folder, None);
        let found = found
            .and_then(|found| Ok(access(path_of(&found), Access::WRITE_OK).map(|()| found)?))
            .map_err(|error| Failure::at(folder, error).hint("Choose another --pid-file."))?;
        // The directory before a `..` may be gone by the time that an heir writes the file.
        match path.file_name().filter(|_| path.iter().any(|name| name == "..")) {
            Some(name) => Ok(Self(fs::read_link(path_of(&found))?.join(name))),
            None => Ok(Self(path)),
        }
    }

    /// By renaming, so that a script which polls for the file never reads half of it.
    pub(crate) fn write(&self) -> Result<(), Failure> {
        let written = self.with_safe_path(|path| {
            let draft = path.with_added_extension(process::id().to_string());
            // In a shared folder, somebody may have left a link there.
            let _ = fs::remove_file(&draft);
            File::create_new(&draft)?.write_all(&content())?;
            fs::rename(&draft, path)
        });
        written.map_err(|error| Failure::at(&self.0, error))
    }

    /// Removes it, unless the next daemon has written its own already.
    pub(crate) fn remove(self) {
        let _ = self.with_safe_path(|path| {
            // Somebody may have put a FIFO in its place, or something endless.
            let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
            let file = File::options().read(true).custom_flags(flags).open(path)?;
            let mut found = Vec::new();
            file.take(content().len() as u64 + 1).read_to_end(&mut found)?;
            if found == content() { fs::remove_file(path) } else { Ok(()) }
        });
    }

    /// The folder is found anew each time, since a daemon should keep no directory busy.
    fn with_safe_path(&self, act: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
        let parts = self.0.parent().zip(self.0.file_name());
        let (folder, name) = parts.ok_or(io::ErrorKind::IsADirectory)?;
        let folder = guarded_path::directory(folder, None)?;
        act(&path_of(&folder).join(name))
    }
}

fn content() -> Vec<u8> {
    format!("{}\n", process::id()).into_bytes()
}
