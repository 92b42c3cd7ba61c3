//! Deciding when a truncation or a hole must be committed for the sake of the room that it frees.
//!
//! Room is free only once that is committed. A credit for staged removals could be spent, and the
//! removals then never committed, while other mounts went on reading the bytes. But a truncation often
//! begins a rewrite, which should be seen whole. So the commit is put off for a moment, in case the file
//! is filled again, and whoever needs the room meanwhile waits.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tarn_format::Ino;
use tokio::time::{Instant, sleep};

use super::{Quotas, step};
use crate::open::OpenFile;

/// How long the commit is put off. Other mounts must have the room within a second.
pub(crate) const REMOVAL_DELAY: Duration = Duration::from_millis(400);
/// For how long after a removal its commit is waited for. A writer that has stalled can hold that up.
const PATIENCE: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The files whose commits have lately been put off, each with the end of our patience.
pub(super) type PutOff = Mutex<VecDeque<(Instant, Weak<OpenFile>)>>;

/// The removals among a file's staged writes.
#[derive(Default)]
pub(crate) struct Removals {
    /// The file's round in which they were made.
    round: u64,
    bytes: u64,
    /// How many bytes had been staged by the time of the last one.
    written: u64,
    /// The file was opened with `O_TRUNC`, so other mounts must see it go from old to new.
    is_rewrite: bool,
    is_put_off: bool,
}

/// When a removal is to be committed.
pub(crate) enum Due {
    Now,
    /// After [`REMOVAL_DELAY`].
    Soon,
}

impl OpenFile {
    /// Notes that the truncation of an `O_TRUNC` has just been staged.
    pub(crate) fn note_emptied(&self) {
        self.staged_removals().is_rewrite = true;
    }

    /// Whether a commit has been put off, and the removals have not been made up for by writes since.
    pub(crate) fn has_room_to_free(&self) -> bool {
        let written = self.staged.lock().data_bytes();
        let mut removals = self.staged_removals();
        removals.is_put_off &=
            !removals.is_rewrite && written.saturating_sub(removals.written) < removals.bytes;
        removals.is_put_off
    }

    fn staged_removals(&self) -> MutexGuard<'_, Removals> {
        let (round, mut removals) = (self.round.load(Relaxed), self.removals.lock());
        if removals.round != round {
            *removals = Removals { round, ..Removals::default() };
        }
        removals
    }
}

impl Quotas {
    /// Notes that the removal of `range` has been staged. Returns the commit that the caller must see to.
    pub(crate) async fn note_removal(
        &self,
        file: &Arc<OpenFile>,
        range: Range<u64>,
    ) -> Option<Due> {
        let (space, committed) = self.space_and_attributes(file.ino).await.ok()??;
        let (limit, written) = (space.quota.bytes?, file.staged.lock().data_bytes());
        let mut removals = file.staged_removals();
        let removed = range.end.min(committed.size).saturating_sub(range.start);
        removals.bytes = removals.bytes.saturating_add(removed).min(committed.allocated);
        removals.written = written;
        if removals.is_rewrite || removals.bytes == 0 {
            return None;
        }
        // Every write to a file with holes counts, and cannot wait for that file's own commit.
        let has_holes = range.end < u64::MAX || committed.allocated < committed.size;
        if has_holes && removals.bytes > step(limit).min(limit.saturating_sub(space.bytes)) {
            return Some(Due::Now);
        }
        if std::mem::replace(&mut removals.is_put_off, true) {
            return None;
        }
        let (now, mut put_off) = (Instant::now(), self.put_off.lock());
        while put_off.front().is_some_and(|(deadline, _)| *deadline < now) {
            put_off.pop_front();
        }
        put_off.push_back((now + PATIENCE, Arc::downgrade(file)));
        Some(Due::Soon)
    }

    /// Waits for the commits that have been put off so far, but for that of the file being `written`.
    pub(super) async fn outlast_put_off(&self, written: Option<Ino>) {
        let is_awaited = |file: Arc<OpenFile>| Some(file.ino) != written && file.has_room_to_free();
        let put_off = self.put_off.lock().clone();
        for (deadline, file) in put_off {
            while Instant::now() < deadline && file.upgrade().is_some_and(is_awaited) {
                sleep(POLL_INTERVAL).await;
            }
        }
    }
}
