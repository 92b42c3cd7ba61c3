//! Passing the record of what has been [`vacated`](super::vacated) from one steward to the next.
//!
//! The head cannot hold it, since a steward grants on after its last swap. So a steward leaves it with its mount as it
//! ends, and that mount's join brings it. A successor grants nothing until every listed mount has joined or been sealed.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tarn_format::{Epoch, WriterId};

use super::Steward;
use super::peer::Standing;
use super::vacated::Vacated;
use crate::message::{Memoir, Taken};

/// A memoir leaves out the writers that would take it beyond this, since it must fit in a join.
const RANGES_MAX: usize = 8192;
/// How many of its terms a mount tells of.
const MEMOIRS_MAX: usize = 2;

/// What a mount's stewards have left, until it is welcomed by a later one.
pub(crate) type Memoirs = Arc<Mutex<BTreeMap<Epoch, Memoir>>>;

impl Drop for Steward {
    /// Only now is it certain that this steward grants nothing more.
    fn drop(&mut self) {
        let mut room = RANGES_MAX;
        let taken = self.peers.iter().filter_map(|peer| {
            let vacated = self.table.vacated.get(&peer.record.seat)?;
            let keys = vacated.taken();
            room = room.checked_sub(keys.len())?;
            Some((peer.record.writer, Taken { keys, is_spared: vacated.is_spared }))
        });
        let memoir = Memoir { has_recovered: self.recovery.is_none(), taken: taken.collect() };
        let mut memoirs = self.memoirs.lock();
        memoirs.insert(self.renewal.head().epoch, memoir);
        if memoirs.len() > MEMOIRS_MAX {
            memoirs.pop_first();
        }
    }
}

impl Steward {
    /// Carries on the records of the writers that this steward found suspended. Call it before the first grant.
    pub(super) fn read_memoirs(&mut self, memoirs: &BTreeMap<Epoch, Memoir>) {
        for peer in self.peers.iter().filter(|peer| peer.standing == Standing::Suspended) {
            if let Some(taken) = find(memoirs, self.renewal.head().epoch, peer.record.writer) {
                let mut vacated = Vacated::of_everything_but(&taken.keys);
                vacated.is_spared = taken.is_spared;
                self.table.vacated.entry(peer.record.seat).or_insert(vacated);
            }
        }
    }
}

/// What had been granted of the keys of `writer` as the term `epoch` began, if no term is unaccounted for.
fn find(memoirs: &BTreeMap<Epoch, Memoir>, epoch: Epoch, writer: WriterId) -> Option<&Taken> {
    let mut terms = (0..epoch.0).rev().map_while(|epoch| memoirs.get(&Epoch(epoch)));
    terms.find(|term| term.has_recovered || term.taken.contains_key(&writer))?.taken.get(&writer)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_outlasts_only_the_terms_that_are_known_to_have_granted_nothing() {
        let (writer, taken) = (WriterId(1), Taken { keys: Vec::new(), is_spared: true });
        let first = Memoir { has_recovered: true, taken: [(writer, taken)].into() };
        for (has_recovered, is_whole) in [(None, false), (Some(true), false), (Some(false), true)] {
            let second = has_recovered
                .map(|has_recovered| (Epoch(2), Memoir { has_recovered, taken: BTreeMap::new() }));
            let memoirs = second.into_iter().chain([(Epoch(1), first.clone())]).collect();
            assert_eq!(find(&memoirs, Epoch(3), writer).is_some(), is_whole);
        }
    }
}
