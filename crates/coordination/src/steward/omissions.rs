//! The durable batches that [selective](super::selection) mounts have not been sent, by what they change.
//!
//! A *subject* is what one lease stands for: all of an inode's own keys together, or else a single key. A mount is
//! told of a subject's changes in order and with none left out, so even what it reads without a lease was once true.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeBounds;

use smallvec::SmallVec;
use tarn_format::{Batch, DurableBatch, Key, Part, Seat};
use tarn_host::Moment;

use crate::lease::{Claim, Lease};
use crate::message::{Excerpt, Join, Missed};
use crate::weight::Weight;

/// A grant grows over so many changed subjects each way, which bounds its cost.
const GROWTH_SUBJECTS_MAX: usize = 32;
/// A feed has room for this much (`mount/listeners.rs`), and for what comes next.
const MISSED_BYTES_MAX: usize = 7 << 19;

#[derive(Debug, Default)]
pub(super) struct Omissions {
    /// Each with when it was published. Those of the last checkpoint stay, since mounts may still be on the index before it.
    batches: VecDeque<(Moment, DurableBatch)>,
    /// The position of the first of those, and of the first that is not checkpointed.
    first: u64,
    uncheckpointed: u64,
    /// When the one before the first was published.
    forgotten_at: Moment,
    subjects: BTreeMap<Key, Subject>,
}

#[derive(Debug, Default)]
struct Subject {
    /// The positions of the batches that changed it. Of a single key, only the last counts.
    changes: SmallVec<[u64; 2]>,
    /// In order of seat, the position before which each has been told of all.
    told: SmallVec<[(Seat, u64); 1]>,
}

/// A selective mount.
#[derive(Clone, Copy)]
pub(super) struct Recipient {
    pub(super) seat: Seat,
    /// It has been sent every batch before this position.
    pub(super) since: u64,
}

/// What a mount that joins uses without asking first, besides its own batches.
pub(super) struct Needs {
    pub(super) leases: Vec<Lease>,
    /// Those of its open files and of its offers.
    pub(super) subjects: Vec<Key>,
}

impl Needs {
    /// `None` if the mount must be sent everything.
    pub(super) fn of(join: &Join) -> Option<Self> {
        let open = join.open.as_ref()?.iter().map(|ino| Key::first_of(*ino));
        let offered = join.offers.iter().flat_map(|loose| subjects_of(&loose.batch));
        Some(Self { leases: join.leases.clone(), subjects: open.chain(offered).collect() })
    }
}

impl Omissions {
    pub(super) fn next_position(&self) -> u64 {
        self.first + self.batches.len() as u64
    }

    /// Starts again with `tail`, which nobody has. Returns the batches that it had.
    pub(super) fn begin_with(&mut self, tail: &[DurableBatch]) -> Vec<DurableBatch> {
        let forgotten = self.forget_before(self.next_position());
        // Nobody knows when they were published, so a feed is not given them as news.
        tail.iter().for_each(|durable| self.add(Moment::default(), durable.clone(), &[]));
        forgotten
    }

    /// The mount in `seat`, with nothing but the index. `None` unless all the `count` batches after that are here.
    pub(super) fn start_afresh(&mut self, seat: Seat, count: usize) -> Option<Recipient> {
        let since =
            Some(self.uncheckpointed).filter(|it| it + count as u64 == self.next_position())?;
        self.subjects.values_mut().for_each(|subject| subject.told.retain(|(it, _)| *it != seat));
        Some(Recipient { seat, since })
    }

    /// Takes in a batch that has just been published, and that the mounts in `seats` have.
    pub(super) fn add(&mut self, now: Moment, durable: DurableBatch, seats: &[Seat]) {
        let position = self.next_position();
        for key in subjects_of(&durable.batch) {
            let is_single = key.part() != Some(Part::Attributes);
            let subject = self.subjects.entry(key).or_default();
            if is_single {
                subject.changes.clear();
            }
            subject.changes.push(position);
            seats.iter().for_each(|seat| _ = subject.tell(*seat, position + 1));
        }
        self.batches.push_back((now, durable));
    }

    /// Adds to `excerpts` what `recipient` lacks of the subjects in `range`. It then counts as told.
    pub(super) fn excerpt(
        &mut self,
        recipient: Recipient,
        range: impl RangeBounds<Key>,
        excerpts: &mut Vec<Excerpt>,
    ) {
        let next = self.next_position();
        for (key, subject) in self.subjects.range_mut(range) {
            let told = subject.tell(recipient.seat, next).max(recipient.since);
            for position in &subject.changes[subject.changes.partition_point(|it| *it < told)..] {
                let (_, durable) = &self.batches[(position - self.first) as usize];
                let is_about = |changed: &Key| subject_of(changed) == *key;
                let own = durable.batch.changes_in(&span_of(key)).filter(|it| is_about(&it.0));
                let places = durable.place_changes().filter(|it| is_about(&it.0));
                excerpts.push(Excerpt {
                    batch: durable.batch.id,
                    stamp: durable.batch.stamp,
                    changes: own.cloned().chain(places).collect(),
                    is_checkpointed: *position < self.uncheckpointed,
                });
            }
        }
    }

    /// All that `recipient` lacks, if it has the present index.
    pub(super) fn excerpt_all(&mut self, recipient: Recipient) -> Vec<Excerpt> {
        let (since, mut excerpts) = (recipient.since.max(self.uncheckpointed), Vec::new());
        if since < self.next_position() {
            self.excerpt(Recipient { since, ..recipient }, .., &mut excerpts);
        }
        excerpts
    }

    /// The batches that `recipient`'s feeds have missed. Only if it `is_listening` do the latest of them come along.
    pub(super) fn missed_by(
        &self,
        now: Moment,
        recipient: Recipient,
        is_listening: bool,
    ) -> Missed {
        let missed = self.batches.range(recipient.since.saturating_sub(self.first) as usize..);
        let (mut newest, mut bytes) = (missed.rev().peekable(), 0);
        let mut batches = Vec::from_iter(std::iter::from_fn(|| {
            let (at, durable) = newest.next_if(|(_, durable)| {
                bytes += Weight::of(&durable.batch).metadata;
                is_listening && bytes <= MISSED_BYTES_MAX
            })?;
            Some((now - *at, durable.clone()))
        }));
        batches.reverse();
        let forgotten_at = (recipient.since < self.first).then_some(self.forgotten_at);
        Missed { batches, gap: newest.next().map(|it| it.0).or(forgotten_at).map(|at| now - at) }
    }

    pub(super) fn confine(&self, claim: &mut Claim) {
        if claim.wanted != claim.needed {
            let Claim { needed, wanted, .. } = &*claim;
            let ends = [
                self.subjects.range(&wanted.start..&needed.start).nth_back(GROWTH_SUBJECTS_MAX),
                self.subjects.range(&needed.end..&wanted.end).nth(GROWTH_SUBJECTS_MAX),
            ];
            ends.into_iter().flatten().for_each(|(key, _)| claim.stop_at(&key.alone()));
        }
    }

    /// Notes that a new index has all but the last `left` batches. Returns those that are no longer needed.
    pub(super) fn note_checkpoint(&mut self, left: usize) -> Vec<DurableBatch> {
        let uncheckpointed = self.next_position().saturating_sub(left as u64);
        let forgotten = self.forget_before(self.uncheckpointed);
        self.uncheckpointed = self.uncheckpointed.max(uncheckpointed);
        forgotten
    }

    pub(super) fn forget_before(&mut self, first: u64) -> Vec<DurableBatch> {
        let count = first - std::mem::replace(&mut self.first, first);
        self.uncheckpointed = self.uncheckpointed.max(first);
        // Most go, so a new map is quicker than removing each.
        let subjects = std::mem::take(&mut self.subjects).into_iter();
        self.subjects = BTreeMap::from_iter(subjects.filter_map(|(key, mut subject)| {
            subject.changes.retain(|position| *position >= first);
            (!subject.changes.is_empty()).then_some((key, subject))
        }));
        let rest = self.batches.split_off(count as usize);
        let forgotten = std::mem::replace(&mut self.batches, rest).into_iter();
        forgotten.inspect(|(at, _)| self.forgotten_at = *at).map(|(_, durable)| durable).collect()
    }
}

impl Subject {
    /// Returns how far `seat` had been told before.
    fn tell(&mut self, seat: Seat, position: u64) -> u64 {
        let place = self.told.binary_search_by_key(&seat, |(seat, _)| *seat);
        let (Ok(place) | Err(place)) = place.inspect_err(|at| self.told.insert(*at, (seat, 0)));
        std::mem::replace(&mut self.told[place].1, position)
    }
}

pub(super) fn subjects_of(batch: &Batch) -> Vec<Key> {
    let files = batch.chunks.iter().map(|chunk| Key::first_of(chunk.ino));
    let mut all = Vec::from_iter(batch.changes.iter().map(|(key, _)| subject_of(key)).chain(files));
    all.sort_unstable();
    all.dedup();
    all
}

fn subject_of(key: &Key) -> Key {
    match key.part() {
        Some(Part::Entry(_) | Part::Locks | Part::Unsaved | Part::Tally(_)) => key.clone(),
        _ if key.ino().0 == 0 => key.clone(),
        _ => Key::first_of(key.ino()),
    }
}

/// A range that has all the keys of `subject`.
fn span_of(subject: &Key) -> tarn_format::KeyRange {
    match subject.part() {
        Some(Part::Attributes) => subject.clone()..Key::new(subject.ino(), Part::Locks),
        _ => subject.alone(),
    }
}
