//! Telling each mount of the durable batches that it needs.
//!
//! On a quiet volume that is all of them, since a mount that has them answers sooner. Under load it would make every mount
//! pay for all the others' work. So mounts then become *selective*: each is sent its own batches and those that it carries, and
//! ahead of a grant or of a batch to carry, *excerpts* of what it has [missed](super::omissions) there (`journal/fan-out.md`).

use tarn_format::{DurableBatch, Key, KeyRange, LooseBatch, Part, QuotaKey, Seat, WriterId};

use super::Steward;
use super::job::Action;
use super::omissions::{Needs, Omissions, Recipient, subjects_of};
use super::peer::{Peer, Standing};
use super::table::LeaseTable;
use crate::lease::Lease;
use crate::message::{Excerpt, Message, Selection, ToMount};

/// Mounts also become selective once so many batches have been sent, to all together, since the last checkpoint.
const DELIVERIES_MAX: usize = 20_000;

impl Steward {
    /// Passes on batches that the lane of `storer` has made durable.
    pub(super) fn tell_of_durable(&mut self, storer: WriterId, published: Vec<DurableBatch>) {
        let all = ToMount::Publish(published.clone()).encode();
        let mut seats = None;
        for peer in self.peers.iter_mut() {
            let writer = peer.record.writer;
            let is_carried = |durable: &DurableBatch| peer.dependencies.has(durable.batch.id);
            // Whoever has offered or carries one of them is waiting to hear that it is durable.
            let is_waiting = writer != storer && published.iter().any(is_carried);
            let mut message = all.clone();
            if let Some(Recipient { seat, .. }) = peer.selective {
                let seats = seats.get_or_insert_with(|| vec![Vec::new(); published.len()]);
                let mut known = Vec::new();
                for (durable, seats) in published.iter().zip(seats) {
                    if [storer, durable.batch.id.writer].contains(&writer) || is_carried(durable) {
                        seats.push(seat);
                        known.push(durable.clone());
                    }
                }
                if known.is_empty() || writer == storer {
                    continue;
                }
                message = ToMount::Publish(known).encode();
            }
            if is_waiting { peer.send_encoded(message) } else { peer.defer(message) }
        }
        for (durable, seats) in published.into_iter().zip(seats.unwrap_or_default()) {
            self.ledger.omissions.add(self.now, durable, &seats);
        }
    }

    /// Makes a mount selective as it is welcomed, if it soon would be anyway. Otherwise each change of steward on a busy
    /// volume would send every mount every batch.
    pub(super) fn select_from_the_start(&mut self, writer: WriterId) -> Option<Selection> {
        let Needs { leases, subjects } = self.peers[writer].needs.take()?;
        if !self.is_busy() || self.ledger.changes_accounts() || self.peers.is_host(writer) {
            return None;
        }
        let published = self.ledger.watermarks();
        let (tail, omissions) = self.ledger.tail_and_omissions();
        if self.peers.iter().all(|peer| peer.selective.is_none()) {
            self.actions.push(Action::Discard(omissions.begin_with(tail)));
        }
        let recipient = omissions.start_afresh(self.peers[writer].record.seat, tail.len())?;
        let own = tail.iter().filter(|durable| durable.batch.id.writer == writer);
        let mut excerpts = Vec::new();
        for subject in own.flat_map(|durable| subjects_of(&durable.batch)).chain(subjects) {
            omissions.excerpt(recipient, &subject..=&subject, &mut excerpts);
        }
        for range in readable(&self.table, recipient.seat, &leases) {
            omissions.excerpt(recipient, range, &mut excerpts);
        }
        self.peers[writer].selective = Some(recipient);
        Some(Selection { published, excerpts })
    }

    /// Makes mounts selective, and lets those catch up that should no longer be.
    pub(super) fn advance_selection(&mut self) {
        let has_any = self.peers.iter().any(|peer| peer.selective.is_some());
        let tail = self.ledger.tail().len();
        // Catching up costs least when everything is in the index.
        let is_loaded = self.is_busy()
            || tail * self.peers.len().saturating_sub(2) >= DELIVERIES_MAX
            || (has_any && tail > 0);
        // Under a quota, every mount must hear of every removal, in case it holds that file.
        let has_quota = self.ledger.changes_accounts();
        let weight = self.ledger.weight().in_whole_mebibytes();
        let (host, omissions) = (self.peers.host, &mut self.ledger.omissions);
        if !has_any {
            let forgotten = omissions.forget_before(omissions.next_position());
            if !forgotten.is_empty() {
                self.actions.push(Action::Discard(forgotten));
            }
        }
        let mut has_time = true;
        for peer in self.peers.iter_mut().filter(|peer| peer.standing == Standing::Present) {
            // A mount that keeps copies lets go of each when it hears that it is durable.
            let needs_all = peer.wants_all
                || !peer.may_store
                || host == Some(peer.record.writer)
                || self.copy_links.first().is_some_and(|link| peer.is_on_link(*link));
            if is_loaded && !has_quota && !needs_all {
                let (seat, since) = (peer.record.seat, omissions.next_position());
                peer.selective.get_or_insert(Recipient { seat, since });
                // A mount forgets the weight at each new index.
                let told = (self.chores.index_revision(), weight);
                if peer.told_weight.replace(told) != Some(told) {
                    peer.send(&ToMount::Selective(weight));
                }
            } else if let Some(recipient) = peer.selective.take_if(|_| has_time) {
                let excerpts = omissions.excerpt_all(recipient);
                // It takes a call to add a watch.
                let is_listening = peer.is_in_use() || peer.wants_all || has_quota;
                let missed = omissions.missed_by(self.now, recipient, is_listening);
                // The rest wait for the next review, or all together could take seconds.
                has_time = excerpts.len() + missed.batches.len() < DELIVERIES_MAX / 20;
                peer.told_weight = None;
                peer.send(&ToMount::SwitchIndex);
                peer.send_excerpts(excerpts);
                peer.send(&ToMount::CaughtUp(missed));
            }
        }
    }
}

impl Peer {
    /// Sends `offers` to carry, after all that the mount lacks of what they change and of what it is being `granted`.
    pub(super) fn supply(
        &mut self,
        granted: impl IntoIterator<Item = KeyRange>,
        offers: Vec<&LooseBatch>,
        omissions: &mut Omissions,
    ) {
        if let Some(recipient) = self.selective {
            let mut excerpts = Vec::new();
            for range in granted {
                omissions.excerpt(recipient, range, &mut excerpts);
            }
            omissions.excerpt(recipient, QuotaKey::all(), &mut excerpts);
            for subject in offers.iter().flat_map(|loose| subjects_of(&loose.batch)) {
                omissions.excerpt(recipient, &subject..=&subject, &mut excerpts);
            }
            self.send_excerpts(excerpts);
        }
        self.send_in_pages(offers.into_iter().cloned(), LooseBatch::size, ToMount::Carry);
    }

    fn send_excerpts(&mut self, excerpts: Vec<Excerpt>) {
        let size = |excerpt: &Excerpt| tarn_format::size_of_changes(&excerpt.changes);
        self.send_in_pages(excerpts.into_iter(), size, ToMount::Excerpts);
    }
}

/// What `seat` may read under its new `leases`. That includes a directory's tallies once it holds all the names.
pub(super) fn readable(
    table: &LeaseTable,
    seat: Seat,
    leases: &[Lease],
) -> impl Iterator<Item = KeyRange> {
    leases.iter().flat_map(move |Lease { range, .. }| {
        let directory = range.start.ino();
        let has_names = table.is_held_by(seat, &Key::family(directory, Part::Entry(b"")));
        [range.clone()]
            .into_iter()
            .chain(has_names.then(|| Key::family(directory, Part::Tally(seat))))
    })
}
