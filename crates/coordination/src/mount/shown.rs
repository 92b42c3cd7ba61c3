//! Which appended bytes a read has shown, on any mount. No commit may move those.
//!
//! A mount says so under the lease that it reads with, and the steward *reports* that to all the others.
//! Links are ordered, so whoever is next granted the file's exclusive lease has already heard. A mount
//! remembers this only for the files that it has open.
//!
//! Where word may have been lost, the files concerned count as read:
//!
//! - A mount that joins names the files that it has spoken of since its last answered heartbeat.
//! - Of a mount that it seals, the steward reports every file that it held.
//! - Reports are numbered, and a steward sends again those that a mount has missed. If it cannot, as
//!   after its predecessor's crash, every file counts as read on that mount.
//!
//! None of that applies to a file whose *guard* this mount holds. That is an exclusive lease on a key with no
//! value, which a mount takes before it writes where appends would go. Whoever is to say that it has shown the
//! file needs a shared lease on that key, and appending needs none. So the holder has heard of every read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tarn_format::{Epoch, Ino, Key, KeyRange, Part};
use tarn_host::Moment;

use super::holdings::Holdings;
use super::transaction::Transaction;
use crate::lease::{Claim, Mode};
use crate::message::{ReportId, Shown};

/// A point in what a mount has heard of reads. It rises whenever word of some may have been lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hearing(u64);

/// What a mount has heard of the reads of its open inodes.
#[derive(Debug, Default)]
pub(super) struct Heard {
    pub(super) hearing: Hearing,
    /// How far each one's appends are known to have been read.
    known: BTreeMap<Ino, Shown>,
    /// The part of that which need not be said again. It is dropped with each new hearing, since
    /// unsaved appends may then have been lost, and others may take their place.
    current: BTreeMap<Ino, Shown>,
    /// For each, the last hearing that began because word of it may have been lost.
    unheard: BTreeMap<Ino, Hearing>,
}

/// The files whose guards a mount gives up only to another that needs them.
#[derive(Clone, Debug, Default)]
pub(super) struct Guards(Arc<Mutex<BTreeSet<Ino>>>);

/// Keeps a file among those until it is dropped.
#[derive(Debug)]
pub struct Guard {
    ino: Ino,
    guards: Guards,
}

/// A mount's place in the stream of reports, and what it has yet to see safely into that stream.
#[derive(Default)]
pub(super) struct Reporting {
    pub(super) next: Option<ReportId>,
    /// The steward has named a successor. What it reports now may not reach every mount.
    is_handing_over: bool,
    /// The steward is in this process, and so gives none of this mount's leases to another.
    is_host: bool,
    /// The leases that such a mount held until a successor suspended it.
    last_holdings: Holdings,
    /// A mount with read-only keys has joined. While there is no steward it reads without leases, and may
    /// never say so. Then no guard makes up for missed reports.
    pub(super) knows_of_poller: bool,
    /// When this mount last spoke of each inode, until it knows that the steward has passed that on.
    unconfirmed: BTreeMap<Ino, Moment>,
}

impl Heard {
    /// Notes `news` of an inode that is open.
    pub(super) fn note(&mut self, news: Shown) {
        let covers = |known: &Shown| known.lineage == news.lineage && known.end >= news.end;
        for table in [&mut self.known, &mut self.current] {
            if !table.get(&news.ino).is_some_and(covers) {
                table.insert(news.ino, news);
            }
        }
    }

    /// Begins a new hearing. Word may have been lost of those `open` inodes that are among the `keys`,
    /// unless their guards are `held`.
    pub(super) fn note_unheard(
        &mut self,
        open: impl Iterator<Item = Ino>,
        keys: &[KeyRange],
        held: &Holdings,
    ) {
        let is_among = |ino: &Ino| {
            let key = Key::first_of(*ino);
            keys.get(keys.partition_point(|it| it.end <= key)).is_some_and(|it| it.contains(&key))
                && !held.covers(&guard_of(*ino), Mode::Exclusive)
        };
        self.hearing.0 += 1;
        self.current.clear();
        self.unheard.extend(open.filter(is_among).map(|ino| (ino, self.hearing)));
    }

    pub(super) fn forget(&mut self, ino: Ino) {
        self.known.remove(&ino);
        self.current.remove(&ino);
        self.unheard.remove(&ino);
    }
}

impl Guards {
    /// Narrows a recall so that it takes no guard which it does not need.
    pub(super) fn spare(&self, claim: &mut Claim) {
        let (files, start, end) = (self.0.lock(), claim.needed.start.ino(), claim.needed.end.ino());
        // The guard of the inode at either end can lie on both sides of that end.
        let nearest = files.range(..=start).rev().take(2).chain(files.range(end..).take(2));
        nearest.for_each(|ino| claim.stop_at(&guard_of(*ino)));
    }

    pub(super) fn includes(&self, ino: Ino) -> bool {
        self.0.lock().contains(&ino)
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        self.guards.0.lock().remove(&self.ino);
    }
}

impl Reporting {
    /// Notes a welcome after which reports go on with `next`, and returns whether any has been missed.
    pub(super) fn resume(&mut self, next: ReportId, is_host: bool) -> bool {
        (self.is_handing_over, self.is_host) = (false, is_host);
        self.next.replace(next) != Some(next)
    }

    /// Notes that this mount has been suspended, and has lost these leases.
    pub(super) fn note_suspension(&mut self, holdings: Holdings) {
        if self.is_host {
            self.last_holdings = holdings;
        }
    }

    /// The guards among its lost leases that still count, if reports go on with `next`. They do if this mount had
    /// them to the end of one term, and is now sent all the reports of the following one.
    pub(super) fn take_last_holdings(&mut self, next: ReportId) -> Holdings {
        let holdings = std::mem::take(&mut self.last_holdings);
        let follows = self.next.map(ReportId::first_of_next_term) == Some(next);
        if follows && !self.is_handing_over { holdings } else { Holdings::default() }
    }

    pub(super) fn count_report(&mut self) {
        if let Some(next) = self.next.as_mut().filter(|_| !self.is_handing_over) {
            next.number += 1;
        }
    }

    /// Whatever any mount says from now on, it will name in its join. So the successor's reports lack nothing.
    pub(super) fn note_handover(&mut self) {
        if !std::mem::replace(&mut self.is_handing_over, true) {
            self.next = self.next.map(ReportId::first_of_next_term);
        }
    }

    pub(super) fn note_said(&mut self, ino: Ino, now: Moment) {
        self.unconfirmed.insert(ino, now);
    }

    /// The steward has answered a heartbeat that was `sent`, and so has had all that came before it.
    pub(super) fn note_answer(&mut self, sent: Moment) {
        if !self.is_handing_over {
            self.unconfirmed.retain(|_, said| *said >= sent);
        }
    }

    pub(super) fn unconfirmed(&self) -> Vec<Ino> {
        self.unconfirmed.keys().copied().collect()
    }
}

impl ReportId {
    fn first_of_next_term(self) -> Self {
        Self { epoch: Epoch(self.epoch.0 + 1), number: 0 }
    }
}

impl Transaction<'_> {
    /// Asks for the guard of `ino`, for which the caller has no [`Guard`] yet. It is given one if this attempt counts.
    pub fn guard(&mut self, ino: Ino) -> Option<Guard> {
        self.need(guard_of(ino), Mode::Exclusive);
        self.confirm().ok()?;
        let guards = self.in_use.guards.clone();
        guards.0.lock().insert(ino);
        Some(Guard { ino, guards })
    }

    /// Whether this mount has the lease that [`Self::note_shown`] needs.
    pub fn is_ready_to_show(&self, ino: Ino) -> bool {
        self.has_lease_on(&guard_of(ino))
    }

    /// Takes that lease, which ends any other mount's guard.
    pub fn prepare_to_show(&mut self, ino: Ino) {
        self.need(guard_of(ino), Mode::Shared);
    }

    /// Notes that this read shows appended bytes of `ino`, which is open, up to `end`. Offsets can be
    /// compared only within one `lineage`.
    pub fn note_shown(&mut self, ino: Ino, lineage: u32, end: u64) {
        if end > self.in_use.with_heard(|heard| end_in(heard.current.get(&ino), lineage)) {
            self.prepare_to_show(ino);
            self.effects.shown = Some(Shown { ino, lineage, end });
        }
    }

    /// Whether a read since `then` may have shown bytes that were appended to `ino` at `start` or beyond.
    pub fn may_have_shown(&self, ino: Ino, lineage: u32, start: u64, then: Hearing) -> bool {
        self.in_use.with_heard(|heard| {
            heard.unheard.get(&ino).is_some_and(|last| *last > then)
                || end_in(heard.known.get(&ino), lineage) > start
        })
    }

    /// Whether any read of `ino` has been heard of, in whichever lineage.
    pub fn has_heard_of(&self, ino: Ino) -> bool {
        self.in_use.with_heard(|heard| heard.known.contains_key(&ino))
    }

    /// The present hearing.
    pub fn hearing(&self) -> Hearing {
        self.in_use.with_heard(|heard| heard.hearing)
    }
}

/// A regular file has no target, and a link's is covered by the lease on its attributes.
fn guard_of(file: Ino) -> KeyRange {
    Key::new(file, Part::Target).alone()
}

fn end_in(shown: Option<&Shown>, lineage: u32) -> u64 {
    shown.filter(|shown| shown.lineage == lineage).map_or(0, |shown| shown.end)
}
