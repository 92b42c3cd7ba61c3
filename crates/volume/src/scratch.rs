//! A database for a command's own notes, so that its memory does not grow with the volume.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;

use parking_lot::{Mutex, MutexGuard};
use redb::{BackendError, Database, StorageBackend};
use tempfile::{SpooledTempFile, spooled_tempfile_in};

/// The notes on a volume of about 200,000 files fit, and take no room from its copy.
const IN_MEMORY_BYTES_MAX: usize = 48 << 20;
const CACHE_BYTES: usize = 32 << 20;

/// An empty database, which moves to a nameless file in `directory` when it grows large.
pub(crate) fn database(directory: &Path) -> Result<Database, ScratchError> {
    let spool = Spool(Mutex::new(spooled_tempfile_in(IN_MEMORY_BYTES_MAX, directory)));
    Ok(Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(spool)?)
}

/// The notes could not be written or read back.
pub(crate) struct ScratchError(pub(crate) io::Error);

impl<E: Into<redb::Error>> From<E> for ScratchError {
    fn from(error: E) -> Self {
        Self(match error.into() {
            redb::Error::Io(error) => error,
            error => io::Error::other(error),
        })
    }
}

#[derive(Debug)]
struct Spool(Mutex<SpooledTempFile>);

impl Spool {
    fn at(&self, position: SeekFrom) -> io::Result<MutexGuard<'_, SpooledTempFile>> {
        let mut file = self.0.lock();
        file.seek(position)?;
        Ok(file)
    }
}

impl StorageBackend for Spool {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.at(SeekFrom::End(0))?.stream_position()?)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.at(SeekFrom::Start(offset))?.read_exact(out)?)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        Ok(self.0.lock().set_len(len)?)
    }

    /// The notes end with the process.
    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        Ok(self.at(SeekFrom::Start(offset))?.write_all(data)?)
    }
}
