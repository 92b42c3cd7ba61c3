//! The batches of `tarn batch`: commands whose closes do not wait for the store.
//!
//! A batch lasts as long as the directory handle on which it was begun, so it cannot outlive the
//! process that is to report its outcome. Its members carry its [`BatchTag`]. A close with any other
//! tag, or with none, is durable as usual.
//!
//! These are not the batches of the log, which are groups of transactions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::context::Context;
use crate::errno::require;
use crate::limits::BATCHES_MAX;
use crate::{Errno, Handle, Result};

/// The number by which a process shows that it belongs to a batch.
///
/// The mount draws it at random, so that nobody can begin a batch that takes in other people's processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchTag(pub u64);

impl BatchTag {
    /// A tag travels as a resource limit, and these are limits that nobody would set or reach.
    const RANGE: Range<u64> = 1 << 62..1 << 63;
}

#[derive(Default)]
struct Batch {
    /// `None` once it is ending.
    tag: Option<BatchTag>,
    /// The handles, open for writing, that members have closed and the kernel has not yet released.
    /// They can still hold writes: stores through a mapping, or those of a commit that failed.
    unreleased: BTreeSet<Handle>,
    /// The handles that members have opened for writing, and that are not yet released. If pages of a
    /// mapping are refused, the kernel fails the close by itself, and this mount never hears of it.
    opened: BTreeSet<Handle>,
    has_lost_writes: bool,
}

/// The commands that are running under `tarn batch`.
pub struct Batches {
    context: Arc<Context>,
    /// By the handle on which each was begun.
    running: Mutex<BTreeMap<Handle, Batch>>,
}

impl Batches {
    pub(crate) fn new(context: Arc<Context>) -> Self {
        Self { context, running: Mutex::default() }
    }

    /// Begins a batch, which lasts until it is ended or `directory` is released.
    pub fn begin(&self, directory: Handle) -> Result<BatchTag> {
        require(self.context.open.handle(directory)?.is_directory, libc::ENOTDIR)?;
        let Range { start, end } = BatchTag::RANGE;
        let tag = BatchTag(start + self.context.host.random() % (end - start));
        let mut batches = self.running.lock();
        require(!batches.contains_key(&directory), libc::EBUSY)?;
        require(batches.len() < BATCHES_MAX, libc::EAGAIN)?;
        let batch = Batch { tag: Some(tag), ..Batch::default() };
        batches.insert(directory, batch);
        Ok(tag)
    }

    /// Whether a close of `handle` belongs to a batch, which then answers for that handle's writes.
    ///
    /// `closer` gives the tag of the closing process, and is called only while there is a batch.
    pub fn enter(&self, handle: Handle, closer: impl FnOnce() -> Option<BatchTag>) -> bool {
        if self.running.lock().is_empty() {
            return false;
        }
        let (Some(tag), writes) = (closer(), self.context.open.writable(handle).is_ok()) else {
            return false;
        };
        let mut batches = self.running.lock();
        let batch = batches.values_mut().find(|batch| batch.tag == Some(tag));
        batch.map(|batch| batch.unreleased.extend(writes.then_some(handle))).is_some()
    }

    /// Has the batch of the process that has just opened `handle` for writing, if it is in one, answer
    /// for that handle's losses. `opener` is called only while there is a batch.
    pub fn note_open(&self, handle: Handle, opener: impl FnOnce() -> Option<BatchTag>) {
        if self.running.lock().is_empty() {
            return;
        }
        let Some(tag) = opener() else { return };
        if let Some(batch) = self.running.lock().values_mut().find(|it| it.tag == Some(tag)) {
            batch.opened.insert(handle);
        }
    }

    /// The first step of ending a batch: its members' closes are durable again from now on.
    ///
    /// The caller must see the writes of the returned handles committed, and then confirm the batch.
    pub fn end(&self, directory: Handle) -> Result<Vec<Handle>> {
        let mut batches = self.running.lock();
        let batch = batches.get_mut(&directory).ok_or(Errno(libc::EINVAL))?;
        batch.tag = None;
        Ok(batch.unreleased.iter().copied().collect())
    }

    /// Waits until all that an ended batch wrote is durable. EIO if any of it may have been lost.
    pub async fn confirm(&self, directory: Handle) -> Result<()> {
        let life = self.context.open.handle(directory)?.opened_in;
        self.context.mount.flush().await?;
        self.context.mount.confirm_lease().await?;
        // Committed changes are lost only by a lapse, which lasts until the mount begins a new life.
        self.context.mount.check_life(life)?;
        // Locked to the end, so that each handle is either still open or has told the batch.
        let mut batches = self.running.lock();
        let batch = batches.remove(&directory).ok_or(Errno(libc::EINVAL))?;
        let has_lost_writes = |handle: &Handle| {
            self.context.open.handle(*handle).is_ok_and(|it| it.losses.lock().has_lost_writes())
        };
        let mut handles = batch.unreleased.union(&batch.opened);
        require(!batch.has_lost_writes && !handles.any(has_lost_writes), libc::EIO)
    }

    /// A number that rises whenever anybody's writes on this mount may have been lost. A command whose
    /// processes cannot be told from the rest answers for all of those.
    pub fn count_losses(&self) -> u64 {
        self.context.open.losses.total()
    }

    /// Ends the batch that was begun on `handle`, and fails any that answers for writes that it lost.
    pub(crate) fn note_release(&self, handle: Handle, has_lost_writes: bool) {
        let mut batches = self.running.lock();
        batches.remove(&handle);
        for batch in batches.values_mut() {
            let answers = batch.unreleased.remove(&handle) | batch.opened.remove(&handle);
            batch.has_lost_writes |= answers && has_lost_writes;
        }
    }
}
