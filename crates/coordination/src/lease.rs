//! The vocabulary of leases, shared by those who ask for them and the steward who grants them.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tarn_format::{Entry, Ino, Key, KeyRange, Kind, Part, Value};

/// What a lease allows. An exclusive lease is also a shared one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
#[rustfmt::skip]
pub(crate) enum Mode {
    #[n(0)] Shared,
    #[n(1)] Exclusive,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Lease {
    #[n(0)] pub(crate) range: KeyRange,
    #[n(1)] pub(crate) mode: Mode,
}

/// The keys and the mode that a mount asks for. A recall passes the same claim on to their holder.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Claim {
    /// What an operation is waiting for.
    #[n(0)] pub(crate) needed: KeyRange,
    /// What is worth having around that, if nobody is using it: it saves the next round trips.
    #[n(1)] pub(crate) wanted: KeyRange,
    #[n(2)] pub(crate) mode: Mode,
}

/// Where a request belongs in the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
#[rustfmt::skip]
pub(crate) enum Turn {
    /// The operation's first request goes at the back.
    #[n(0)] First,
    /// The request goes at the front. Its operation has queued once already, and was granted keys
    /// that turned out not to be enough, or that were recalled before it could use them.
    #[n(1)] Again,
    /// The request goes ahead of everything, because its operation is holding on to keys that the
    /// queue may be waiting for.
    #[n(2)] Continuing,
}

/// A range that a mount gives back.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Surrender {
    #[n(0)] pub(crate) range: KeyRange,
    /// The mount gives up only its right to write, and keeps a shared lease.
    #[n(1)] pub(crate) keep_shared: bool,
}

impl Claim {
    /// Whether two mounts could not hold both at once.
    pub(crate) fn conflicts_with(&self, other: &Self) -> bool {
        self.mode.max(other.mode) == Mode::Exclusive && overlap(&self.needed, &other.needed)
    }

    /// The name that is needed, if just one is.
    pub(crate) fn name(&self) -> Option<&Key> {
        let key = &self.needed.start;
        (matches!(key.part(), Some(Part::Entry(_))) && self.needed.end == key.successor())
            .then_some(key)
    }

    /// If this claim is for a name whose `value` refers to a file, the claim on that file, which
    /// the same operation will make next.
    pub(crate) fn sequel(&self, value: impl FnOnce(&Key) -> Option<Bytes>) -> Option<Self> {
        let entry = Entry::decode(&value(self.name()?)?).ok()?;
        let file = Key::first_of(entry.ino).alone();
        (entry.kind == Kind::File).then(|| Self {
            needed: file.clone(),
            wanted: file,
            mode: self.mode,
        })
    }

    /// Shrinks what is wanted so that it avoids `obstacle`, except where that is needed.
    pub(crate) fn stop_at(&mut self, obstacle: &KeyRange) {
        let Self { needed, wanted, .. } = self;
        if obstacle.start < needed.start && obstacle.end > wanted.start {
            wanted.start = (&obstacle.end).min(&needed.start).clone();
        }
        if obstacle.end > needed.end && obstacle.start < wanted.end {
            wanted.end = (&obstacle.start).max(&needed.end).clone();
        }
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        let Self { needed, wanted, .. } = self;
        !needed.is_empty() && wanted.start <= needed.start && needed.end <= wanted.end
    }
}

/// Whether `key` is read and written under leases. Tallies, chunk locations and pack sizes are not:
/// each has only one writer at a time by construction, and no reader needs its latest value.
pub(crate) fn is_leased(key: &Key) -> bool {
    // Inode 0 has the pack table and the quota's accounts.
    key.ino() != Ino(0) && !matches!(key.part(), Some(Part::Tally(_) | Part::Chunk(_)))
}

pub(crate) fn overlap(left: &KeyRange, right: &KeyRange) -> bool {
    left.start < right.end && right.start < left.end
}

pub(crate) fn intersection(left: &KeyRange, right: &KeyRange) -> KeyRange {
    (&left.start).max(&right.start).clone()..(&left.end).min(&right.end).clone()
}
