//! Every batch ever made, and what each was built on. Only the checks know all this.

use std::ops::{BitAnd, BitOr, BitOrAssign, Sub, SubAssign};

use smallvec::SmallVec;

use crate::{Key, MOUNTS_MAX, MountId};

/// A batch's place in the [`History`].
pub(crate) type BatchId = u8;

/// A set of batches. It iterates in the order in which they were made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Batches(u8);

/// One operation, which read every key that its mount had a lease on, and wrote one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Batch {
    pub(crate) writer: MountId,
    pub(crate) key: Key,
    pub(crate) stamp: u8,
    /// Its number among its writer's. A voided batch shares that with a later one.
    pub(crate) sequence: u8,
    /// The writes that it read, and its writer's earlier ones.
    pub(crate) built_on: Batches,
}

/// The keys' values, as the batches that gave them: a view, a ledger or an index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Image {
    pub(crate) batches: Batches,
    /// Some batch came without what it was built on, or replaced a value that it had not seen.
    pub(crate) is_garbled: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct History {
    batches: SmallVec<[Batch; 4]>,
    /// The batches for which a close or an fsync may have returned.
    pub(crate) acknowledged: Batches,
    /// The batches whose calls have returned. Like the next four, it is kept only if mounts can resume.
    pub(crate) returned: Batches,
    /// Those for which a keeper has answered.
    pub(crate) answered: Batches,
    /// Those that another mount has since been shown a key without.
    pub(crate) missed: Batches,
    /// The other mounts' batches that each has been sent to carry.
    pub(crate) carried_by: [Batches; MOUNTS_MAX],
    /// The mounts that have been cut off, sealed or deposed.
    pub(crate) struck: [bool; MOUNTS_MAX],
    /// Whether a mount has lapsed that should have lost only time.
    pub(crate) has_needless_lapse: bool,
    /// The batches that their mount has voided, and whose calls may run again.
    pub(crate) disowned: Batches,
    /// For each mount, the batches that took its lock while it was suspended.
    pub(crate) took_lock_of: [Batches; MOUNTS_MAX],
}

impl History {
    pub(crate) fn add(&mut self, batch: Batch) -> BatchId {
        self.batches.push(batch);
        self.batches.len() as BatchId - 1
    }

    pub(crate) fn batch(&self, id: BatchId) -> Batch {
        self.batches[usize::from(id)]
    }

    pub(crate) fn matching(&self, test: impl Fn(Batch) -> bool) -> Batches {
        (0..self.batches.len() as BatchId).filter(|id| test(self.batch(*id))).collect()
    }

    pub(crate) fn writes_to(&self, key: Key) -> Batches {
        self.matching(|batch| batch.key == key)
    }

    pub(crate) fn made_by(&self, writer: MountId) -> Batches {
        self.matching(|batch| batch.writer == writer)
    }

    /// The highest number of `writer`'s among `batches`.
    pub(crate) fn watermark(&self, writer: MountId, batches: Batches) -> u8 {
        (batches & self.made_by(writer)).iter().map(|id| self.batch(id).sequence).max().unwrap_or(0)
    }

    pub(crate) fn apply(&self, image: &mut Image, id: BatchId) {
        let Batch { key, built_on, .. } = self.batch(id);
        let unseen = (image.batches & self.writes_to(key)) - built_on;
        image.is_garbled |= !image.batches.includes(built_on) || !unseen.is_empty();
        image.batches |= Batches::only(id);
    }
}

impl Batches {
    pub(crate) fn only(id: BatchId) -> Self {
        Self(1 << id)
    }

    pub(crate) fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub(crate) fn contains(self, id: BatchId) -> bool {
        self.includes(Self::only(id))
    }

    pub(crate) fn includes(self, other: Self) -> bool {
        (other - self).is_empty()
    }

    pub(crate) fn overlaps(self, other: Self) -> bool {
        !(self & other).is_empty()
    }

    pub(crate) fn iter(self) -> impl Iterator<Item = BatchId> {
        (0..(u8::BITS - self.0.leading_zeros()) as BatchId).filter(move |id| self.contains(*id))
    }
}

impl FromIterator<BatchId> for Batches {
    fn from_iter<I: IntoIterator<Item = BatchId>>(ids: I) -> Self {
        ids.into_iter().map(Self::only).collect()
    }
}

impl FromIterator<Self> for Batches {
    fn from_iter<I: IntoIterator<Item = Self>>(sets: I) -> Self {
        sets.into_iter().fold(Self::default(), Self::bitor)
    }
}

impl BitAnd for Batches {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for Batches {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for Batches {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl BitOrAssign for Batches {
    fn bitor_assign(&mut self, other: Self) {
        *self = *self | other;
    }
}

impl SubAssign for Batches {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}
