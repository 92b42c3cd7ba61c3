//! Taking over the backlogs of the writers that were absent under the last steward.
//!
//! Every mount has a copy of them (`mount/uses.rs`), and brings it when it joins. A copy is complete up to
//! the batches that the mount had seen published, since a writer's uses are passed on ahead of its batches.
//! If the index has not changed since, the recovery finds all the later batches. They show which names were
//! removed. The uses that went with them are known only to their writers, which are *unheard* until they join.

use std::collections::BTreeSet;

use tarn_format::{DurableBatch, WriterId};

use super::Steward;
use super::peer::Standing;
use crate::message::{Join, Testimony};
use crate::missed::Missed;

impl Steward {
    /// Takes in what a join says of other writers' absences.
    pub(super) fn hear_witness(&mut self, join: &mut Join) {
        let mut testimony = std::mem::take(&mut join.testimony);
        for account in &mut testimony.accounts {
            self.handle_uses(account.absent, std::mem::take(&mut account.uses));
        }
        let inheritances = self.peers.iter_mut().filter_map(|it| it.backlog.inheritance.as_mut());
        for unheard in inheritances.filter_map(|it| it.unheard.as_mut()) {
            unheard.retain(|writer| Some(*writer) != join.writer);
        }
        let index = Testimony::index_of(&self.renewal.head().manifest);
        // A read-only mount may have been polling the store since it last had a steward.
        let is_current = join.may_store && testimony.index == Some(index);
        if let Some(recovery) = self.recovery.as_mut().filter(|_| is_current) {
            recovery.testimonies.push(testimony);
        }
    }

    /// To be called when the recovery has published all that it found.
    pub(super) fn inherit_backlogs(&mut self, testimonies: &[Testimony]) {
        let unjoined = self.peers.iter().filter(|peer| peer.last_join == 0);
        let unjoined: BTreeSet<_> = unjoined.map(|peer| peer.record.writer).collect();
        for testimony in testimonies {
            let unseen = testimony.unseen_in(self.ledger.tail());
            for peer in self.peers.iter_mut() {
                let Some(inheritance) = &mut peer.backlog.inheritance else { continue };
                let absent = peer.record.writer;
                // The last steward may have given it up, and the mounts then forgot their uses.
                if !testimonies.iter().all(|it| it.knows(absent)) {
                    continue;
                }
                let (unheard, mut missed) = testimony.about(absent);
                if let Some(mut unheard) = unheard {
                    unheard.extend(unseen.iter().map(|it| it.batch.id.writer));
                    unheard.retain(|writer| *writer != absent && unjoined.contains(writer));
                    // One witness that has heard all of a writer's uses is enough.
                    let known = inheritance.unheard.get_or_insert_with(|| unheard.clone());
                    known.retain(|writer| unheard.contains(writer));
                }
                if peer.standing == Standing::Suspended {
                    missed.take_if(|missed| !missed.note(absent, unseen.iter().copied()));
                    // A witness that was behind adds names that were removed before the suspension.
                    let candidates = peer.missed.take().into_iter().chain(missed);
                    peer.missed = candidates.min_by_key(Missed::bytes);
                }
            }
        }
    }
}

impl Testimony {
    fn unseen_in<'a>(&self, batches: &'a [DurableBatch]) -> Vec<&'a DurableBatch> {
        let is_unseen = |it: &&DurableBatch| {
            self.published.get(&it.batch.id.writer).is_none_or(|last| it.batch.id.sequence > *last)
        };
        batches.iter().filter(is_unseen).collect()
    }

    fn knows(&self, writer: WriterId) -> bool {
        self.members.contains(&writer) || self.accounts.iter().any(|it| it.absent == writer)
    }

    /// Who is unheard, and what `writer` had missed. If it was not absent yet, that is nobody and nothing.
    fn about(&self, writer: WriterId) -> (Option<BTreeSet<WriterId>>, Option<Missed>) {
        match self.accounts.iter().find(|account| account.absent == writer) {
            Some(account) => (account.unheard.clone(), account.missed.clone()),
            None => (Some(BTreeSet::new()), Some(Missed::since(0))),
        }
    }
}
