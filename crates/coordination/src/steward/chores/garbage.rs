//! Deleting what a committed head calls garbage, and nothing else.
//!
//! Names are never reused, so a deposed steward that wakes and carries on does no harm.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use tarn_format::{Garbage, Head, ObjectId, WriterId};
use tarn_host::Moment;

use crate::election::Claim;
use crate::steward::job::{Actions, Job, Running};
use crate::steward::peers::Peers;
use crate::timing;

/// Bounds what pinned packs add to every head, at 32 GiB of full ones. More are freed once their writers have left.
const PINNED_MAX: usize = 4096;

pub(in crate::steward) struct GarbageList {
    lots: VecDeque<Lot>,
    /// The deletion in progress, and how many lots it covers.
    deleting: Option<(Running, usize)>,
    /// Whether the volume has been closed, after which a deletion is less patient.
    is_closed: bool,
    /// Packs of listed writers that a fork or a snapshot still needs. The head goes on listing them, since a later
    /// steward could not tell them from packs whose commit is on its way. It finds all else again, as leaks.
    pinned: BTreeSet<ObjectId>,
    /// Until when writes wait for the first deletion to end.
    pub(super) holds_writes_until: Moment,
}

struct Lot {
    /// The first revision of the head that lists it.
    revision: u64,
    garbage: Garbage,
    /// When the objects may be deleted. It is set once that revision is committed.
    due: Option<Moment>,
}

impl GarbageList {
    /// What the last steward listed has had its reprieve when that steward's read leases end, which is
    /// when writes can begin. After a crash they wait a moment more if it includes packs, so that even the briefest
    /// session that adds to the volume deletes those.
    pub(super) fn inherited(head: &Head, claim: Claim) -> Self {
        let (due, (lots, deleting, pinned)) = (claim.inherited_read_lease, Default::default());
        let is_pack = |it: &ObjectId| matches!(it, ObjectId::Pack { .. } | ObjectId::Repack { .. });
        let is_awaited =
            claim.succession.is_by_a_newcomer() && head.garbage.objects.iter().any(is_pack);
        let holds_writes_until = if is_awaited { due + timing::HICCUP } else { Moment::default() };
        let mut list = Self { lots, deleting, is_closed: false, pinned, holds_writes_until };
        list.add(head.revision, head.garbage.clone());
        list.lots.iter_mut().for_each(|lot| lot.due = Some(due));
        list
    }

    pub(in crate::steward) fn add(&mut self, revision: u64, garbage: Garbage) {
        if !garbage.is_empty() {
            self.lots.push_back(Lot { revision, garbage, due: None });
        }
    }

    pub(in crate::steward) fn all(&self) -> Garbage {
        let mut all = Garbage::default();
        for lot in &self.lots {
            all.slots.extend_from_slice(&lot.garbage.slots);
            all.objects.extend_from_slice(&lot.garbage.objects);
        }
        all.objects.extend(&self.pinned);
        all
    }

    /// Tries the pinned packs again, which the head has listed since `revision` or earlier.
    pub(super) fn retry_pinned(&mut self, revision: u64) {
        let objects = std::mem::take(&mut self.pinned).into_iter().collect();
        self.add(revision, Garbage { slots: Vec::new(), objects });
    }

    /// To be called as `writer` leaves the head.
    pub(in crate::steward) fn forget_pinned(&mut self, writer: WriterId) {
        self.pinned.retain(|pack| writer_of(*pack) != Some(writer));
    }

    pub(in crate::steward) fn is_deleted_through(&self, revision: u64) -> bool {
        self.lots.front().is_none_or(|lot| lot.revision > revision)
    }

    /// Starts deleting what is due, given the committed `head`.
    pub(in crate::steward) fn advance(&mut self, now: Moment, head: &Head, actions: &mut Actions) {
        let nobody_reads = head.steward.is_none();
        if std::mem::replace(&mut self.is_closed, nobody_reads) != nobody_reads {
            self.deleting = None;
        }
        for lot in self.lots.iter_mut().filter(|lot| lot.revision <= head.revision) {
            lot.due.get_or_insert(now + timing::REPRIEVE);
        }
        let is_due = |lot: &&Lot| lot.due.is_some_and(|due| nobody_reads || now >= due);
        let due = self.lots.iter().take_while(is_due);
        let count = due.clone().count();
        if count > 0 && self.deleting.is_none() {
            let objects = due.flat_map(|lot| lot.garbage.iter()).collect();
            let job = actions.start(Job::Delete { head: Box::new(head.clone()), objects });
            self.deleting = Some((job, count));
        }
    }

    /// Ends the deletion in progress, which has `spared` some of its objects.
    pub(super) fn deleted(&mut self, spared: Vec<ObjectId>, peers: &Peers) {
        let (_, count) = self.deleting.take().expect("a deletion was started");
        self.lots.drain(..count);
        self.holds_writes_until = Moment::default();
        let is_listed =
            |pack: &ObjectId| writer_of(*pack).is_some_and(|it| peers.get(it).is_some());
        let room = PINNED_MAX - self.pinned.len();
        self.pinned.extend(spared.into_iter().filter(is_listed).take(room));
    }

    /// Ends the deletion in progress, and keeps its objects for another.
    pub(super) fn retry_at(&mut self, at: Moment) {
        self.deleting = None;
        self.lots[0].due = Some(at);
    }
}

fn writer_of(pack: ObjectId) -> Option<WriterId> {
    match pack {
        ObjectId::Pack { writer, .. } => Some(writer),
        _ => None,
    }
}

/// The stretches of `writer`'s `slots` that lie between the segments that are `kept`.
pub(super) fn slots_except(
    writer: WriterId,
    slots: Range<u64>,
    kept: &BTreeSet<ObjectId>,
) -> Vec<(WriterId, Range<u64>)> {
    let gaps = slots.clone().filter(|&slot| kept.contains(&ObjectId::Segment { writer, slot }));
    let mut start = slots.start;
    let stretch = |gap: u64| (writer, std::mem::replace(&mut start, gap + 1)..gap);
    gaps.chain([slots.end]).map(stretch).filter(|(_, stretch)| !stretch.is_empty()).collect()
}
