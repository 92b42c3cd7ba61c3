//! Telling the steward which inodes this mount's programs use while another writer is absent.
//!
//! An *absent* writer has been suspended, and has yet to store again the changes that it lost. Programs
//! elsewhere see the tree without those changes, and act on what they see. Opening or reading a file
//! changes no key, so the absent writer's premises would not show that (`redo/meanwhile.rs`).
//!
//! A use is reported before the lease under which it was made is given back. So the absent writer has
//! heard of it by the time that it is granted the inode. A mount that is cut off loses its leases without
//! a word, so an open for writing also waits until the steward has heard of it. A steward can take
//! that word with it, so the open then stores a *marker*, which is an empty batch. Either
//! the other mounts hear of that, and of the open before it, or the next steward finds it in the lane.
//!
//! The mount also keeps a copy of what the steward knows about each absence, for the next steward
//! (`steward/witnesses.rs`).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tarn_format::{DurableBatch, Ino, Key, KeyRange, Manifest, Place, WriterId};
use tarn_host::Link;

use super::shared::{Mount, Shared};
use super::writer::Writer;
use crate::Unavailable;
use crate::dismissed::Dismissed;
use crate::message::{Account, Roster, Sender, Testimony, ToSteward, Use, Welcome};
use crate::missed::Missed;

/// The most removed names that a join brings, which leaves room in its message for the rest.
const MISSED_BYTES_MAX: usize = Link::MESSAGE_BYTES_MAX / 8;

/// The uses that each absent writer must hear of. Operations that only read add to it side by side.
#[derive(Default)]
pub(super) struct Uses {
    by_absent: Mutex<BTreeMap<WriterId, Noted>>,
    /// Whether a use other than a read has been noted, or brought by a join, since the last marker.
    is_unmarked: AtomicBool,
    /// How far the copies go, as in [`Testimony`].
    index: Option<Vec<Place>>,
    pub(super) next_index: Option<Vec<Place>>,
    published: BTreeMap<WriterId, u64>,
    pub(super) dismissed: Dismissed,
}

struct Noted {
    /// The inodes that this mount has made since, of which the absent writer knows nothing.
    unknown: KeyRange,
    all: BTreeSet<(Ino, Use)>,
    unreported: Vec<(Ino, Use)>,
    /// As in [`Account`].
    unheard: Option<BTreeSet<WriterId>>,
    since: Option<u64>,
    missed: Option<Missed>,
}

impl Mount {
    /// Waits until this mount's uses so far will outlast the steward, if an absent writer may know of `ino`.
    pub async fn confirm_use(&self, ino: Ino) -> Result<(), Unavailable> {
        let shared = &self.shared;
        while shared.with_state(|state| state.uses.concerns(ino)) {
            // Links are ordered, and a join on a new link brings all the uses again.
            let link = shared.round_trip().await?;
            self.store_marker().await?;
            // Otherwise a suspension may have dropped the marker.
            if shared.with_state(|state| state.link_number == link) {
                break;
            }
        }
        Ok(())
    }
}

impl Shared {
    /// Waits until a steward has answered a heartbeat that was sent after now, and returns the number of its link.
    pub(super) async fn round_trip(self: &Arc<Self>) -> Result<u64, Unavailable> {
        let asked_at = {
            let mut liveness = self.liveness.lock();
            let now = self.setup.host.now();
            liveness.beat(now);
            now
        };
        let is_answered = || self.liveness.lock().answered_for() >= Some(asked_at);
        self.wait(|state| is_answered().then_some(state.link_number)).await
    }
}

impl Uses {
    fn concerns(&self, ino: Ino) -> bool {
        self.by_absent.lock().values().any(|noted| !noted.unknown.contains(&Key::first_of(ino)))
    }

    pub(super) fn take_unmarked(&mut self) -> bool {
        std::mem::take(self.is_unmarked.get_mut())
    }

    /// Starts afresh for each writer that has become absent, and forgets those that no longer are.
    pub(super) fn follow(&self, roster: &Roster, own: &Writer) {
        let mut before = self.by_absent.lock();
        let awaited = roster.absent.iter().filter(|it| it.writer != own.id && !it.has_lapsed);
        let fresh = || {
            let (all, unreported, unheard, since, missed) = Default::default();
            Noted { unknown: own.fresh_keys(), all, unreported, unheard, since, missed }
        };
        let now = awaited.map(|it| (it.writer, before.remove(&it.writer).unwrap_or_else(fresh)));
        *before = now.collect();
        for (_, noted) in before.iter_mut().filter(|(it, _)| !roster.gaps.contains_key(it)) {
            noted.unheard.iter_mut().for_each(BTreeSet::clear);
        }
    }

    pub(super) fn note(&self, uses: &[(Ino, Use)]) {
        for &(ino, how) in uses {
            for noted in self.by_absent.lock().values_mut() {
                if !noted.unknown.contains(&Key::first_of(ino)) && noted.all.insert((ino, how)) {
                    noted.unreported.push((ino, how));
                    self.is_unmarked.fetch_or(how != Use::Read, Ordering::Relaxed);
                }
            }
        }
    }

    pub(super) fn report(&self, sender: &Sender) {
        for (&absent, noted) in self.by_absent.lock().iter_mut() {
            if !noted.unreported.is_empty() {
                sender
                    .send(&ToSteward::Used { absent, uses: std::mem::take(&mut noted.unreported) });
            }
        }
    }

    /// The copies lack what has happened since the last link broke, until the steward sends its accounts.
    pub(super) fn note_welcome(&mut self, welcome: &Welcome) {
        self.note_index(&welcome.manifest);
        *self.is_unmarked.get_mut() = true;
        self.published = welcome.published.iter().map(|it| (it.writer, it.sequence)).collect();
        for noted in self.by_absent.get_mut().values_mut() {
            (noted.unheard, noted.missed) = (None, None);
        }
    }

    pub(super) fn note_index(&mut self, manifest: &Manifest) {
        (self.index, self.next_index) = (Some(Testimony::index_of(manifest)), None);
    }

    pub(super) fn note_account(
        &mut self,
        Account { absent, uses, unheard, since, missed }: Account,
    ) {
        if let Some(noted) = self.by_absent.get_mut().get_mut(&absent) {
            noted.all.extend(uses);
            (noted.unheard, noted.since, noted.missed) = (unheard, since, missed);
        }
    }

    pub(super) fn note_reported(&mut self, absent: WriterId, uses: Vec<(Ino, Use)>) {
        if let Some(noted) = self.by_absent.get_mut().get_mut(&absent) {
            noted.all.extend(uses);
        }
    }

    pub(super) fn note_published(&mut self, batches: &[DurableBatch]) {
        self.published.extend(batches.iter().map(|it| (it.batch.id.writer, it.batch.id.sequence)));
        for (&absent, noted) in self.by_absent.get_mut() {
            noted.missed.take_if(|missed| !missed.note(absent, batches));
        }
    }

    pub(super) fn testimony(&self, roster: &Roster) -> Testimony {
        let mut bytes = 0;
        let mut fits = |missed: &&Missed| {
            bytes += missed.bytes();
            bytes <= MISSED_BYTES_MAX
        };
        let by_absent = self.by_absent.lock();
        let account = |absent| match by_absent.get(&absent) {
            Some(noted) => Account {
                absent,
                uses: noted.all.iter().copied().filter(|(_, how)| *how != Use::Read).collect(),
                unheard: noted.unheard.clone(),
                since: noted.since,
                missed: noted.missed.as_ref().filter(&mut fits).cloned(),
            },
            None => Account { absent, uses: Vec::new(), unheard: None, since: None, missed: None },
        };
        Testimony {
            index: self.index.clone(),
            published: self.published.clone(),
            members: roster.members.iter().map(|(writer, _)| *writer).collect(),
            accounts: roster.absent.iter().map(|it| it.writer).map(account).collect(),
            crashed: roster.crashed.clone(),
            dismissed: self.dismissed.iter().collect(),
        }
    }
}
