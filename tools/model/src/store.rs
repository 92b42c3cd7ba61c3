//! The object store: the head and the lanes.

use smallvec::SmallVec;

use crate::history::{Batches, Image};
use crate::{KEYS_MAX, MOUNTS_MAX, MountId};

/// A lane's slots count from 0, so the number of slots in a prefix is also the slot after it.
pub(crate) type Slot = u8;
pub(crate) type Segments = SmallVec<[Batches; 8]>;

/// Enough for a slot for each batch, a seal, and the gap that a lane resumes after.
const SLOTS_MAX: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Store {
    pub(crate) head: Head,
    /// Whether the head was swapped in this term, so that nobody has yet seen it stand for one.
    pub(crate) head_is_recent: bool,
    pub(crate) lanes: [Lane; MOUNTS_MAX],
}

/// It needs no revision. A steward has one swap in flight, so its swap wins unless the epoch moved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Head {
    pub(crate) epoch: u8,
    pub(crate) members: [Option<Member>; MOUNTS_MAX],
    pub(crate) stray_read_lease: bool,
    /// What a steward that has closed the volume leaves to the next epoch.
    pub(crate) vacated: [Option<Vacated>; MOUNTS_MAX],
    pub(crate) index: Image,
    /// Nothing ever leaves this list, since a deposed steward may act on an old one at any time.
    pub(crate) garbage: [Garbage; MOUNTS_MAX],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Member {
    pub(crate) checkpointed_slots: Slot,
    pub(crate) end: Option<LaneEnd>,
    /// The last number that stands of each writer that has resumed or been dismissed since this one was sealed.
    pub(crate) cutoffs: [Option<u8>; MOUNTS_MAX],
}

/// The keys that a sealed writer may have had, and those of them that have been granted since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Vacated {
    pub(crate) held: [bool; KEYS_MAX],
    pub(crate) taken: [bool; KEYS_MAX],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LaneEnd {
    pub(crate) slots: Slot,
    pub(crate) is_sealed: bool,
}

/// The slots of one lane that may be deleted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Garbage {
    pub(crate) below: Slot,
    pub(crate) from: Option<Slot>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Lane(pub(crate) [Object; SLOTS_MAX]);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) enum Object {
    #[default]
    Absent,
    Segment(Batches),
    Seal,
}

impl Store {
    pub(crate) fn swap(&mut self, head: Head) {
        (self.head, self.head_is_recent) = (head, true);
    }

    /// What a steward would find in the listed lanes if every mount died now.
    pub(crate) fn uncheckpointed(&self) -> Batches {
        (0..MOUNTS_MAX).map(|lane| self.tail(&self.head, lane)).collect()
    }

    /// What `lane` now holds that `head` has not checkpointed.
    pub(crate) fn tail(&self, head: &Head, lane: MountId) -> Batches {
        let Some(Member { checkpointed_slots, end, .. }) = head.members[lane] else {
            return Batches::default();
        };
        let count = end.map_or(Slot::MAX, |end| end.slots - checkpointed_slots);
        self.lanes[lane].read(checkpointed_slots).take(count.into()).collect()
    }
}

impl Head {
    pub(crate) fn is_live(&self, writer: MountId) -> bool {
        self.members[writer].is_some_and(|member| member.end.is_none())
    }
}

impl Member {
    pub(crate) fn is_sealed(self) -> bool {
        self.end.is_some_and(|end| end.is_sealed)
    }
}

impl Garbage {
    pub(crate) fn contains(self, slot: Slot) -> bool {
        slot < self.below || self.from.is_some_and(|from| slot >= from)
    }
}

impl Lane {
    pub(crate) fn get(&self, slot: Slot) -> Object {
        self.0[usize::from(slot)]
    }

    /// A PUT with If-None-Match.
    pub(crate) fn create(&mut self, slot: Slot, object: Object) {
        if self.get(slot) == Object::Absent {
            self.0[usize::from(slot)] = object;
        }
    }

    /// The segments from `first` up to a hole or a seal.
    pub(crate) fn read(&self, first: Slot) -> impl Iterator<Item = Batches> {
        self.0[first.into()..].iter().map_while(|object| object.segment())
    }

    pub(crate) fn end(&self, first: Slot) -> Slot {
        first + self.read(first).count() as Slot
    }

    /// All that it holds, even beyond a hole or a seal.
    pub(crate) fn batches(&self) -> Batches {
        self.0.iter().filter_map(|object| object.segment()).collect()
    }

    pub(crate) fn without(mut self, garbage: Garbage) -> Self {
        let doomed = (0..).zip(&mut self.0).filter(|(slot, _)| garbage.contains(*slot));
        doomed.for_each(|(_, object)| *object = Object::Absent);
        self
    }
}

impl Object {
    pub(crate) fn segment(self) -> Option<Batches> {
        if let Self::Segment(batches) = self { Some(batches) } else { None }
    }
}
