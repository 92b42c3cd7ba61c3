//! A local file, in which spilled chunks wait out an outage.
//!
//! A `write` can wait for its uploads instead. But the kernel writes all of a mapping's stores back as an outage begins,
//! and a process that unmaps them can neither map memory nor start a thread until they are taken.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tarn_format::Checksum;

use crate::{Errno, Result};

pub(crate) struct Parking {
    file: File,
    taken: Mutex<Taken>,
}

/// Chunks come in one outage and leave soon after it, so places are used again only once all have left.
#[derive(Default)]
struct Taken {
    chunks: usize,
    end: u64,
}

/// A chunk's content in the file.
pub(crate) struct Parked {
    parking: Arc<Parking>,
    offset: u64,
    length: usize,
    checksum: Checksum,
}

impl Parking {
    pub(crate) fn new(file: File) -> Arc<Self> {
        Arc::new(Self { file, taken: Mutex::default() })
    }

    /// `None` if the file cannot take `content`, as when its disk is full.
    pub(crate) fn park(self: &Arc<Self>, content: &[u8]) -> Option<Parked> {
        let offset = {
            let taken = &mut *self.taken.lock();
            taken.chunks += 1;
            taken.end += content.len() as u64;
            taken.end - content.len() as u64
        };
        let (length, checksum) = (content.len(), Checksum::of(content));
        let parked = Parked { parking: self.clone(), offset, length, checksum };
        self.file.write_all_at(content, offset).ok().map(|()| parked)
    }
}

impl Parked {
    pub(crate) fn read(&self) -> Result<Bytes> {
        let mut content = vec![0; self.length];
        let read = self.parking.file.read_exact_at(&mut content, self.offset);
        read.and_then(|()| self.checksum.verify(&content)).map_err(|error| {
            tracing::error!(%error, "the cache's disk has lost unsaved bytes");
            Errno(libc::EIO)
        })?;
        Ok(content.into())
    }
}

impl Drop for Parked {
    fn drop(&mut self) {
        let mut taken = self.parking.taken.lock();
        taken.chunks -= 1;
        if taken.chunks == 0 {
            taken.end = 0;
            // This only gives the disk its room back.
            let _ = self.parking.file.set_len(0);
        }
    }
}
