//! Taking over the backlogs of the writers that were absent under the last steward.
//!
//! Every mount has a copy of them (`mount/uses.rs`), and brings it when it joins. A copy is complete up to
//! the batches that the mount had seen published, since a writer's uses are passed on ahead of its batches.
//! If the index has not changed since, the recovery finds all the later batches. They show which names were
//! removed. The uses that went with them are known only to their writers, which are *unheard* until they join.
//!
//! A steward that closes the volume leaves no mount behind, and so puts its own testimony in the head.

use std::collections::BTreeSet;

use tarn_format::{DurableBatch, WriterId};

use super::Steward;
use super::peer::{Peer, Standing};
use crate::message::{Account, Join, Testimony};
use crate::missed::Missed;

/// A larger one is left out of the head, which every mount reads before anything else.
const STORED_BYTES_MAX: usize = 256 << 10;

impl Steward {
    /// For the head that closes the volume. Nothing, unless a suspended writer may yet resume.
    pub(super) fn last_testimony(&self) -> Vec<u8> {
        let testimony = Testimony {
            index: Some(Testimony::index_of(self.chores.manifest())),
            published: self.ledger.watermarks().iter().map(|it| (it.writer, it.sequence)).collect(),
            members: Vec::new(),
            accounts: self.peers.iter().filter_map(Peer::account).collect(),
            crashed: self.peers.crashed(),
            dismissed: self.ledger.dismissed().collect(),
        };
        let stored = (!testimony.accounts.is_empty()).then(|| testimony.to_stored());
        stored.filter(|stored| stored.len() <= STORED_BYTES_MAX).unwrap_or_default()
    }

    /// Takes in what a join says of other writers' absences, and of the last steward's read leases.
    pub(super) fn hear_witness(&mut self, join: &mut Join) {
        let inheritances = self.peers.iter_mut().filter_map(|it| it.backlog.inheritance.as_mut());
        for unheard in inheritances.filter_map(|it| it.unheard.as_mut()) {
            unheard.retain(|writer| Some(*writer) != join.writer);
        }
        // A newcomer has only just seen the last steward's head, which the others may have watched for a while.
        if let Some((_, left)) = join.read_leases_left.filter(|it| it.0 == self.replaced_revision) {
            self.inherited_read_lease = self.inherited_read_lease.min(self.now + left);
            self.strays_until = self.strays_until.min(self.now + left);
        }
        let mut testimony = std::mem::take(&mut join.testimony);
        let present = Testimony::index_of(&self.renewal.head().manifest);
        testimony.index = join.next_index.take().filter(|it| *it == present).or(testimony.index);
        // A read-only mount may have been polling the store since it last had a steward.
        testimony.index.take_if(|_| !join.may_store);
        self.hear_testimony(testimony);
    }

    pub(super) fn hear_testimony(&mut self, mut testimony: Testimony) {
        self.ledger.inherit_dismissed(std::mem::take(&mut testimony.dismissed));
        for account in &mut testimony.accounts {
            self.handle_uses(account.absent, std::mem::take(&mut account.uses));
        }
        // This steward does not dial the writers that it has found suspended, unless they are in its way.
        if self.recovery.is_some() {
            let suspended = self.peers.iter_mut().filter(|it| it.standing == Standing::Suspended);
            suspended
                .for_each(|it| it.is_said_gone |= testimony.crashed.contains(&it.record.writer));
        }
        let is_current =
            testimony.index == Some(Testimony::index_of(&self.renewal.head().manifest));
        if let Some(recovery) = self.recovery.as_mut().filter(|_| is_current) {
            recovery.testimonies.push(testimony);
        }
    }

    /// To be called when the recovery has published all that it found.
    pub(super) fn inherit_backlogs(&mut self, testimonies: &[Testimony]) {
        // One that the head no longer lists stays unheard for good.
        let joined = self.peers.iter().filter(|peer| peer.last_join > 0);
        let joined: BTreeSet<_> = joined.map(|peer| peer.record.writer).collect();
        for testimony in testimonies {
            let unseen = testimony.unseen_in(self.ledger.tail());
            let markers = unseen.iter().filter(|it| it.batch.changes.is_empty());
            let mut markers: BTreeSet<_> = markers.map(|it| it.batch.id.writer).collect();
            // A checkpoint of nothing but markers leaves the index as it was.
            let members = self.renewal.head().members.iter();
            let ahead =
                members.filter(|it| !testimony.has_seen(it.writer, it.checkpointed_sequence));
            markers.extend(ahead.map(|it| it.writer));
            for peer in self.peers.iter_mut() {
                let is_live = peer.is_live();
                let Some(inheritance) = &mut peer.backlog.inheritance else { continue };
                let absent = peer.record.writer;
                // The last steward may have given it up, and the mounts then forgot their uses.
                if !testimonies.iter().all(|it| it.knows(absent)) {
                    continue;
                }
                let Account { unheard, since, mut missed, .. } = testimony.about(absent);
                // Only a join that is still to come can show whether a condition is met.
                if let Some(mut unheard) = unheard.filter(|_| since.is_none() || !is_live) {
                    inheritance.since = inheritance.since.max(since);
                    // An account does not say why a writer is unheard, so any may have stored a marker.
                    let openers = &unheard | &markers;
                    let known = inheritance.openers.get_or_insert_with(|| openers.clone());
                    known.retain(|writer| openers.contains(writer));
                    unheard.extend(unseen.iter().map(|it| it.batch.id.writer));
                    unheard.retain(|writer| *writer != absent && !joined.contains(writer));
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
        batches
            .iter()
            .filter(|it| !self.has_seen(it.batch.id.writer, it.batch.id.sequence))
            .collect()
    }

    fn has_seen(&self, writer: WriterId, sequence: u64) -> bool {
        sequence <= self.published.get(&writer).copied().unwrap_or(0)
    }

    fn knows(&self, writer: WriterId) -> bool {
        self.members.contains(&writer) || self.accounts.iter().any(|it| it.absent == writer)
    }

    /// If `absent` was not absent yet, nobody is unheard and it had missed nothing.
    fn about(&self, absent: WriterId) -> Account {
        let account = self.accounts.iter().find(|account| account.absent == absent);
        account.cloned().unwrap_or_else(|| Account {
            absent,
            uses: Vec::new(),
            unheard: Some(BTreeSet::new()),
            since: None,
            missed: Some(Missed::since(0)),
        })
    }
}
