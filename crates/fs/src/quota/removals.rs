//! Deciding when a truncation or a hole must be committed for the sake of the room that it frees.
//!
//! Room is free only once that is committed. A credit for staged removals could be spent, and the
//! removals then never committed, while other mounts went on reading the bytes. But a truncation often
//! begins a rewrite, which should be seen whole, and must not be left half done by a crash. So the commit
//! is put off until the volume is short of room: a write here would be refused, or the removals withhold
//! more than is left, so that one on another mount soon might be.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::MutexGuard;
use tarn_format::Ino;
use tokio::time::{Instant, sleep};

use super::Quotas;
use crate::open::OpenFile;

/// How long a file has to be filled again, and how often it then asks whether its room is wanted.
/// Other mounts must have the room within a second.
const LOOK_INTERVAL: Duration = Duration::from_millis(400);
/// How long one look at the volume's use serves all the files.
const LOOK_LIFE: Duration = Duration::from_millis(100);
/// For how long a shortage lasts, and a commit is waited for. A writer that has stalled can hold that up.
const PATIENCE: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The room that one mount's removals have yet to free.
#[derive(Default)]
pub(super) struct Withheld {
    /// The file of each [`PutOff`], by its number.
    files: BTreeMap<u64, Weak<OpenFile>>,
    last_number: u64,
    looked_at: Option<Instant>,
    wanted_at: Option<Instant>,
}

/// A commit that has been put off until its room is wanted.
pub struct PutOff {
    quotas: Weak<Quotas>,
    file: Weak<OpenFile>,
    number: u64,
}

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
    /// The number of their [`PutOff`].
    put_off: Option<u64>,
    /// Since when a caller has been waiting for their commit.
    awaited_since: Option<Instant>,
}

/// When a removal is to be committed.
pub(crate) enum Due {
    Now,
    WhenWanted(PutOff),
}

impl OpenFile {
    /// Notes that the truncation of an `O_TRUNC` has just been staged.
    pub(crate) fn note_emptied(&self) {
        self.staged_removals().is_rewrite = true;
    }

    /// The room that the commit with this `number` would free, unless it has been made, or the removals
    /// have been made up for by writes since.
    fn room_to_free(&self, number: u64) -> Option<u64> {
        let written = self.staged.lock().data_bytes();
        let mut removals = self.staged_removals();
        let room = removals.bytes.saturating_sub(written.saturating_sub(removals.written));
        if removals.is_rewrite || room == 0 {
            removals.put_off = None;
        }
        (removals.put_off == Some(number)).then_some(room)
    }

    fn staged_removals(&self) -> MutexGuard<'_, Removals> {
        let (round, mut removals) = (self.round.load(Relaxed), self.removals.lock());
        if removals.round != round {
            *removals = Removals { round, ..Removals::default() };
        }
        removals
    }
}

impl PutOff {
    /// Waits until the commit is to be made. Returns false if it no longer has any room to free.
    pub async fn until_wanted(&self) -> bool {
        loop {
            sleep(LOOK_INTERVAL).await;
            let Some(quotas) = self.file().and(self.quotas.upgrade()) else { return false };
            if quotas.is_room_wanted().await {
                return true;
            }
        }
    }

    /// The file, as long as this commit has room to free.
    pub(crate) fn file(&self) -> Option<Arc<OpenFile>> {
        self.file.upgrade().filter(|file| file.room_to_free(self.number).is_some())
    }
}

impl Drop for PutOff {
    fn drop(&mut self) {
        if let Some(quotas) = self.quotas.upgrade() {
            quotas.withheld.lock().files.remove(&self.number);
        }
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
        if has_holes && removals.bytes > limit.saturating_sub(space.bytes) {
            return Some(Due::Now);
        }
        if removals.put_off.is_some() {
            return None;
        }
        let mut withheld = self.withheld.lock();
        withheld.last_number += 1;
        let (file, number) = (Arc::downgrade(file), withheld.last_number);
        withheld.files.insert(number, file.clone());
        (removals.put_off, removals.awaited_since) = (Some(number), None);
        Some(Due::WhenWanted(PutOff { quotas: self.this.clone(), file, number }))
    }

    async fn is_room_wanted(&self) -> bool {
        let is_within = |time: Option<Instant>, age| time.is_some_and(|it| it.elapsed() < age);
        if !is_within(self.withheld.lock().looked_at, LOOK_LIFE) {
            self.withheld.lock().looked_at = Some(Instant::now());
            if self.is_short_of_room().await {
                self.withheld.lock().wanted_at = Some(Instant::now());
            }
        }
        is_within(self.withheld.lock().wanted_at, PATIENCE)
    }

    /// Whether this mount's removals withhold more room than is left.
    pub(super) async fn is_short_of_room(&self) -> bool {
        let files = self.withheld.lock().files.clone();
        let room = files.iter().filter_map(|(number, file)| file.upgrade()?.room_to_free(*number));
        let room = room.fold(0, u64::saturating_add);
        if room == 0 {
            return false;
        }
        let space = self.context.mount.glimpse(|transaction| self.space_in(transaction)).await;
        let Ok(Some(space)) = space else { return false };
        space.quota.bytes.is_some_and(|limit| room > limit.saturating_sub(space.bytes))
    }

    /// Asks for the commits that have been put off so far, and waits for all but that of the file being `written`.
    pub(super) async fn claim_room(&self, written: Option<Ino>) {
        let (now, files) = (Instant::now(), self.withheld.lock().files.clone());
        let awaited = Vec::from_iter(files.into_iter().filter_map(|(number, file)| {
            let open = file.upgrade().filter(|it| Some(it.ino) != written)?;
            open.room_to_free(number)?;
            let since = *open.staged_removals().awaited_since.get_or_insert(now);
            Some((number, file, since + PATIENCE))
        }));
        if !awaited.is_empty() {
            self.withheld.lock().wanted_at = Some(now);
        }
        for (number, file, deadline) in awaited {
            let is_pending = || file.upgrade().is_some_and(|it| it.room_to_free(number).is_some());
            while Instant::now() < deadline && is_pending() {
                sleep(POLL_INTERVAL).await;
            }
        }
    }
}
