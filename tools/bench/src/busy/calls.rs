//! The calls that a worker's operations are made of, by either way into a volume.

use std::fs::{self, File, Permissions};
use std::io::Write as _;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::files;

/// Paths are from the volume's root.
pub(super) trait Calls: Send + Sync + 'static {
    /// Whether a call keeps its thread until it ends.
    const BLOCKS: bool;

    /// Makes, writes and closes a new file, and says when it has been `made`.
    fn create(&self, path: &str, bytes: &[u8], made: impl Fn() + Send) -> impl Done;
    /// Opens, writes and closes a file that exists.
    fn write(&self, path: &str, bytes: &[u8], writing: Writing) -> impl Done;
    /// A file's size, and up to `limit` of its last bytes.
    fn tail(&self, path: &str, limit: usize) -> impl Done<(usize, Vec<u8>)>;
    fn rename(&self, from: &str, to: &str) -> impl Done;
    fn set_mode(&self, path: &str, mode: u32) -> impl Done;
    fn remove_file(&self, path: &str) -> impl Done;
    fn make_directory(&self, path: &str) -> impl Done;
    fn remove_directory(&self, path: &str) -> impl Done;
}

/// The end of a call.
pub(super) trait Done<T = ()>: Future<Output = Result<T>> + Send {}

impl<T, F: Future<Output = Result<T>> + Send> Done<T> for F {}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Writing {
    AtStart,
    Append,
    AppendAndSync,
}

/// System calls on the mount at this path.
pub(super) struct Kernel(pub(super) PathBuf);

impl Calls for Kernel {
    const BLOCKS: bool = true;

    async fn create(&self, path: &str, bytes: &[u8], made: impl Fn() + Send) -> Result<()> {
        let mut file = File::create_new(self.0.join(path))?;
        made();
        file.write_all(bytes)?;
        Ok(files::close(file)?)
    }

    async fn write(&self, path: &str, bytes: &[u8], writing: Writing) -> Result<()> {
        let append = writing != Writing::AtStart;
        let mut file = File::options().write(true).append(append).open(self.0.join(path))?;
        file.write_all(bytes)?;
        if writing == Writing::AppendAndSync {
            file.sync_all()?;
        }
        Ok(files::close(file)?)
    }

    async fn tail(&self, path: &str, limit: usize) -> Result<(usize, Vec<u8>)> {
        tail(&self.0.join(path), limit)
    }

    async fn rename(&self, from: &str, to: &str) -> Result<()> {
        Ok(fs::rename(self.0.join(from), self.0.join(to))?)
    }

    async fn set_mode(&self, path: &str, mode: u32) -> Result<()> {
        Ok(fs::set_permissions(self.0.join(path), Permissions::from_mode(mode))?)
    }

    async fn remove_file(&self, path: &str) -> Result<()> {
        Ok(fs::remove_file(self.0.join(path))?)
    }

    async fn make_directory(&self, path: &str) -> Result<()> {
        Ok(fs::create_dir(self.0.join(path))?)
    }

    async fn remove_directory(&self, path: &str) -> Result<()> {
        Ok(fs::remove_dir(self.0.join(path))?)
    }
}

pub(super) fn tail(path: &Path, limit: usize) -> Result<(usize, Vec<u8>)> {
    let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
    let size = file.metadata()?.len() as usize;
    let mut bytes = vec![0; size.min(limit)];
    let offset = (size - bytes.len()) as u64;
    file.read_exact_at(&mut bytes, offset).with_context(|| format!("cannot read {path:?}"))?;
    Ok((size, bytes))
}
