//! What a mount keeps of the index of a SQLite database's log, while that is open (`programs/sqlite/wal.rs`).

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use tarn_estate::{Estate, Id, Section};
use tarn_format::{FileLock, Ino};
use tokio::time::Instant;

/// The files that an index belongs to. Either is unknown if it was not open under the name that SQLite gives it.
#[derive(Clone, Copy, Default, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Relatives {
    #[n(0)] pub(crate) database: Option<Ino>,
    #[n(1)] pub(crate) log: Option<Ino>,
}

pub(crate) struct WalIndex {
    pub(crate) ino: Ino,
    relatives: Mutex<Relatives>,
    /// Held while an exclusive lock begins or ends, and while the editor or the committed file changes.
    pub(crate) editing: Arc<tokio::sync::Mutex<()>>,
    pub(crate) notes: Mutex<Notes>,
    /// The pages that the kernel has written back and the committed file lacks, by their offsets. They are never staged one by one.
    pages: Mutex<BTreeMap<u64, Bytes>>,
    estate: Estate,
}

/// An heir starts these afresh, and so doubts the index unless its predecessor was drained.
#[derive(Default)]
pub(crate) struct Notes {
    /// If this mount is the editor and knows its index to be sound: the count of losses at which that was so.
    pub(crate) sound_at: Option<u64>,
    /// When an exclusive lock last ended.
    pub(crate) changed_at: Option<Instant>,
    pub(crate) has_timer: bool,
    /// If a task is watching for the loss of the editor: whether it has been asked to since it began its last look.
    pub(crate) lookout: Option<bool>,
    /// The waiter for whom the index is being kept, and since when.
    pub(crate) deferring: Option<(FileLock, Instant)>,
    /// Since when readers have left the index to a writer that has not come.
    pub(crate) queued_at: Option<Instant>,
    /// The version of the file from which the kernel was last given the header.
    pub(crate) header_version: Option<u64>,
}

impl WalIndex {
    pub(crate) const PAGE_BYTES: usize = 4096;

    pub(super) fn new(ino: Ino, estate: Estate) -> Self {
        let (relatives, editing, notes, pages) = Default::default();
        Self { ino, relatives, editing, notes, pages, estate }
    }

    pub(crate) fn relatives(&self) -> Relatives {
        *self.relatives.lock()
    }

    pub(super) fn set_relatives(&self, relatives: Relatives) {
        *self.relatives.lock() = relatives;
        self.bequeath();
    }

    /// Keeps `bytes`, which begin with a page.
    pub(crate) fn keep(&self, offset: u64, bytes: &[u8]) {
        let mut pages = self.pages.lock();
        for (start, page) in
            (offset..).step_by(Self::PAGE_BYTES).zip(bytes.chunks(Self::PAGE_BYTES))
        {
            self.record(start, page);
            pages.insert(start, Bytes::copy_from_slice(page));
        }
    }

    /// The pages that reach into `bytes`.
    pub(crate) fn pages_in(&self, bytes: Range<u64>) -> BTreeMap<u64, Bytes> {
        let first = bytes.start - bytes.start % Self::PAGE_BYTES as u64;
        self.pages.lock().range(first..bytes.end).map(|(at, page)| (*at, page.clone())).collect()
    }

    /// Forgets those of `pages` that have not changed since.
    pub(crate) fn forget(&self, pages: &BTreeMap<u64, Bytes>) {
        self.pages.lock().retain(|start, page| {
            let is_same = pages.get(start) == Some(page);
            is_same.then(|| self.estate.remove(Section::WalPage, Id(self.ino.0, *start)));
            !is_same
        });
    }

    pub(crate) fn forget_all(&self) {
        self.forget(&self.pages_in(0..u64::MAX));
    }

    pub(super) fn bequeath(&self) {
        self.estate.put(Section::WalIndex, self.ino.0, || self.relatives());
        self.pages.lock().iter().for_each(|(start, page)| self.record(*start, page));
    }

    /// Call it once the file's last handle has gone.
    pub(super) fn end(&self) {
        self.forget_all();
        self.estate.remove(Section::WalIndex, self.ino.0);
    }

    fn record(&self, start: u64, page: &[u8]) {
        self.estate.put(Section::WalPage, Id(self.ino.0, start), || ByteVec::from(page.to_vec()));
    }
}

/// The file's `bytes` from `offset` on, with `pages` laid over them.
pub(crate) fn lay_over(pages: &BTreeMap<u64, Bytes>, offset: u64, bytes: Bytes) -> Bytes {
    if pages.is_empty() {
        return bytes;
    }
    let mut bytes = Vec::from(bytes);
    for (start, page) in pages {
        let from = page.get(offset.saturating_sub(*start) as usize..).unwrap_or_default();
        let to = bytes.get_mut(start.saturating_sub(offset) as usize..).unwrap_or_default();
        let length = from.len().min(to.len());
        to[..length].copy_from_slice(&from[..length]);
    }
    bytes.into()
}
