//! A local file, in which bytes wait when memory has no room for them.
//!
//! A `write` waits for its uploads, but thousands can come at once. And the kernel writes all of a mapping's stores back as an outage begins,
//! and a process that unmaps them can neither map memory nor start a thread until they are taken.

use std::fs::File;
use std::num::NonZero;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rangemap::RangeSet;
use tarn_format::Receipt;

use crate::{Cause, Io, Result};

pub(crate) struct Parking {
    file: File,
    taken: Mutex<RangeSet<u64>>,
}

/// A chunk's content in the file.
pub(crate) struct Parked {
    parking: Arc<Parking>,
    offset: u64,
    length: usize,
    receipt: Receipt,
}

impl Parking {
    pub(crate) fn new(file: File) -> Arc<Self> {
        Arc::new(Self { file, taken: Mutex::default() })
    }

    /// `None` if the file cannot take `content`, as when its disk is full.
    pub(crate) fn park(self: &Arc<Self>, content: &[u8]) -> Option<Parked> {
        let size = NonZero::new(content.len() as u64)?.get();
        let offset = {
            let mut taken = self.taken.lock();
            let start = taken.gaps(&(0..u64::MAX)).find(|gap| gap.end - gap.start >= size)?.start;
            taken.insert(start..start + size);
            start
        };
        let (length, (receipt, content)) = (content.len(), Receipt::encrypt(content.into()));
        let parked = Parked { parking: self.clone(), offset, length, receipt };
        self.file.write_all_at(&content, offset).ok().map(|()| parked)
    }
}

impl Parked {
    pub(crate) fn read(&self) -> Result<Bytes> {
        let mut content = vec![0; self.length];
        let read = self.parking.file.read_exact_at(&mut content, self.offset);
        let content = read.and_then(|()| self.receipt.decrypt(content)).map_err(|error| {
            tracing::error!(%error, "the cache's disk has lost unsaved bytes");
            Io(Cause::Machine)
        })?;
        Ok(content.into())
    }
}

impl Drop for Parked {
    fn drop(&mut self) {
        let mut taken = self.parking.taken.lock();
        taken.remove(self.offset..self.offset + self.length as u64);
        if taken.is_empty() {
            // This only gives the disk its room back.
            let _ = self.parking.file.set_len(0);
        }
    }
}
