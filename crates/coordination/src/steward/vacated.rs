//! What other mounts have been granted of a suspended writer's exclusive leases.
//!
//! A burst, or a lone writer's change, may have returned with no second copy. If nobody has had a lease on its keys since,
//! it can still be stored, as if it had been slow: it comes before all that the others have done, none of which has looked at it.
//! So grants do not grow into those leases, and each one that is needed there is noted.

use rangemap::RangeSet;
use tarn_format::{DurableBatch, Key, KeyRange, QuotaKey};

use crate::lease::{Claim, intersection};

#[derive(Debug)]
pub(super) struct Vacated {
    held: RangeSet<Key>,
    /// The parts of that which have been granted since.
    taken: RangeSet<Key>,
    /// Whether it is worth keeping the others' grants narrow for.
    pub(super) is_spared: bool,
}

impl Vacated {
    pub(super) fn new(held: Vec<KeyRange>, is_spared: bool) -> Self {
        Self { held: held.into_iter().collect(), taken: RangeSet::new(), is_spared }
    }

    /// For a writer that may have held anything.
    pub(super) fn of_everything() -> Self {
        Self::new(vec![Key::everything()], true)
    }

    /// The same, if an earlier steward has granted `taken`.
    pub(super) fn of_everything_but(taken: &[KeyRange]) -> Self {
        let mut vacated = Self::of_everything();
        taken.iter().filter(|it| !it.is_empty()).for_each(|it| vacated.note_grant(it));
        vacated
    }

    pub(super) fn confine(&self, claim: &mut Claim) {
        let below = claim.wanted.start.clone()..claim.needed.start.clone();
        let above = claim.needed.end.clone()..claim.wanted.end.clone();
        let nearest =
            [self.held.overlapping(&below).next_back(), self.held.overlapping(&above).next()];
        nearest.into_iter().flatten().filter(|_| self.is_spared).for_each(|it| claim.stop_at(it));
    }

    pub(super) fn note_grant(&mut self, range: &KeyRange) {
        self.taken.extend(self.held.overlapping(range).map(|held| intersection(held, range)));
    }

    pub(super) fn is_taken(&self, key: &Key) -> bool {
        self.taken.contains(key)
    }

    pub(super) fn is_untouched(&self, key: &Key) -> bool {
        self.held.contains(key) && !self.is_taken(key)
    }

    pub(super) fn taken(&self) -> Vec<KeyRange> {
        self.taken.iter().cloned().collect()
    }
}

/// Whether `batches` end every such record. Every change reads the quota, with no lease, and one that was made without a
/// quota would be missing from its count.
pub(super) fn changes_quota(batches: &[DurableBatch]) -> bool {
    let limits = QuotaKey::Limits.key();
    batches.iter().flat_map(|durable| &durable.batch.changes).any(|(key, _)| *key == limits)
}

#[cfg(test)]
mod tests {
    use tarn_format::Ino;

    use super::*;
    use crate::lease::Mode;

    fn keys(inodes: std::ops::Range<u64>) -> KeyRange {
        Key::first_of(Ino(inodes.start))..Key::first_of(Ino(inodes.end))
    }

    #[test]
    fn of_a_suspended_writers_keys_a_grant_takes_only_those_that_it_needs() {
        let mut vacated = Vacated::new(vec![keys(10..20), keys(30..40)], true);
        let mut grant = |needed| {
            let mut claim = Claim { needed: keys(needed), wanted: keys(1..99), mode: Mode::Shared };
            vacated.confine(&mut claim);
            vacated.note_grant(&claim.wanted);
            claim.wanted
        };
        assert_eq!(grant(25..26), keys(20..30));
        assert_eq!(grant(45..46), keys(40..99));
        assert_eq!(grant(15..16), keys(15..16));
        assert_eq!(vacated.taken(), [keys(15..16)]);
    }
}
