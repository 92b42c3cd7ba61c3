//! Letting mounts in: registering newcomers, and welcoming them and those that return.

use tarn_format::{BatchId, DurableBatch, WriterId};
use tarn_host::Link;

use super::job::{Applicant, Job};
use super::level::admits;
use super::omissions::Needs;
use super::outgoing::Outgoing;
use super::peer::{Demand, Peer, PeerLink, Standing};
use super::receipts::Receipts;
use super::{End, Steward, expelling};
use crate::election::enrol;
use crate::message::{Join, ToMount, Watermark, Welcome};
use crate::timing;

/// The most metadata that a welcome may bring, which leaves room in its message for the rest.
const TAIL_BYTES_MAX: usize = Link::MESSAGE_BYTES_MAX / 4 * 3;

impl Steward {
    pub(super) fn handle_applicant(&mut self, mut applicant: Applicant) -> Result<(), End> {
        if applicant.join.epoch > self.renewal.head().epoch {
            return Err(End::Deposed);
        }
        let Join { writer, epoch, number, read_leases_left, .. } = *applicant.join;
        let suspended_at = applicant.join.resumption.as_ref().map(|it| it.slot);
        let is_superseded = |peer: &Peer| number <= peer.last_join;
        if epoch < self.renewal.head().epoch
            || writer.and_then(|writer| self.peers.get(writer)).is_some_and(is_superseded)
        {
            // Since sending this join, the mount may have taken leases or stored batches that it does
            // not mention.
            tracing::debug!("ignoring a stale join");
            return Ok(());
        }
        if !admits(self.level, &applicant) || !expelling::admits(&self.expulsions, &applicant) {
            return Ok(());
        }
        if let Some(recovery) = &mut self.recovery {
            recovery.memoirs.extend(applicant.join.memoirs.take().unwrap_or_default());
        }
        // A newcomer has only just seen the last steward's head, which the others may have watched for a while.
        if let Some((_, left)) = read_leases_left.filter(|it| it.0 == self.replaced_revision) {
            self.inherited_read_lease = self.inherited_read_lease.min(self.now + left);
            self.strays.end_by(self.now + left);
        }
        let peer = writer.and_then(|writer| self.peers.get(writer));
        peer.inspect(|peer| self.fitness.note_new_link(self.now, peer, number));
        match writer {
            _ if self.is_closing_volume() => self.lobby.push_back(applicant),
            None => self.lobby.push_back(applicant),
            Some(_) if peer.is_none_or(|peer| peer.standing == Standing::Ended) => {
                applicant.sender.send(&ToMount::Expired)
            }
            Some(writer) => match suspended_at {
                Some(slot) => self.handle_resumption(writer, slot, applicant)?,
                None if peer.is_some_and(Peer::is_live) => {
                    self.attach(writer, applicant)?;
                }
                None => self.handle_return(writer, applicant)?,
            },
        }
        Ok(())
    }

    pub(super) fn register_newcomers(&mut self) -> Result<(), End> {
        if self.is_waiting_out_read_only_mounts() {
            self.lobby.retain(|applicant| applicant.join.may_store);
        }
        while let Some(applicant) = self.lobby.front() {
            let taken = self.peers.iter().map(|peer| peer.record.seat);
            let (address, namespace) = (applicant.join.address.clone(), applicant.join.namespace);
            let Some(member) = enrol(self.next_writer, address, namespace, taken) else {
                self.turn_newcomers_away();
                break;
            };
            let writer = member.writer;
            tracing::debug!(%writer, "registering a newcomer");
            self.next_writer.0 += 1;
            self.ledger.admit(&member);
            let mut peer = Peer::new(member, self.now);
            peer.recorded_in = self.renewal.record_promptly();
            self.peers.insert(peer);
            let applicant = self.lobby.pop_front().expect("just seen");
            self.attach(writer, applicant)?;
        }
        Ok(())
    }

    /// Refuses those who wait for a seat, unless one may be about to come free.
    fn turn_newcomers_away(&mut self) {
        let is_staying = |peer: &Peer| {
            matches!(peer.standing, Standing::Joined | Standing::Present)
                && !peer.is_silent(self.now)
        };
        if self.retirement.is_none() && self.peers.iter().all(is_staying) {
            self.turned_away_at = Some(self.now);
            self.lobby.drain(..).for_each(|applicant| applicant.sender.send(&ToMount::Full));
        }
    }

    pub(super) fn attach(
        &mut self,
        writer: WriterId,
        Applicant { join, sender, receiver, is_host }: Applicant,
    ) -> Result<(), End> {
        tracing::debug!(%writer, segments = join.segments.len(), leases = join.leases.len(), offers = join.offers.len(), "a mount has joined");
        let needs = Needs::of(&join);
        self.probed.extend(join.probed.into_iter().flatten());
        self.take_slots(writer, join.segments)?;
        self.offer_kept(writer);
        self.links_opened += 1;
        let (number, now) = (self.links_opened, self.now);
        let (answers, receipts) = (sender.downgrade(), Receipts::default());
        let listener = self.actions.start(Job::Listen {
            writer,
            link: number,
            receiver,
            answers,
            receipts: receipts.clone(),
        });
        if is_host {
            self.peers.host = Some(writer);
        } else if let Some(recovery) = &mut self.recovery {
            recovery.last_answered_at = Some(now);
        }
        let peer = &mut self.peers[writer];
        let in_arrears_since = peer.recalled_at().map(|_| peer.in_arrears_since.unwrap_or(now));
        *peer = Peer {
            standing: Standing::Joined,
            recorded_in: peer.recorded_in,
            accounted_for: true,
            last_join: join.number,
            progress: join.progress,
            needs,
            link: Some(PeerLink {
                number,
                outgoing: Outgoing::new(sender),
                receipts,
                owed_receipt: None,
                _listener: listener,
            }),
            heartbeat: Some((join.heartbeat, now)),
            lapse: join.lapse,
            doubted: join.doubted,
            first_writer: join.first_writer,
            may_store: join.may_store,
            valid_until: peer.valid_until,
            in_arrears_since,
            is_long_in_arrears: in_arrears_since
                .is_some_and(|since| now - since > timing::YIELDING),
            ..Peer::new(peer.record.clone(), now)
        };
        if (peer.record.levels, &peer.record.address) != (join.levels, &join.address) {
            (peer.record.levels, peer.record.address) = (join.levels, join.address);
            self.renewal.record_in_time();
        }
        peer.record.is_read_only = !join.may_store;
        let seat = peer.record.seat;
        // The declared leases can be believed: this writer has been listed without a break, so no
        // steward has given its keys to another.
        self.table.reset(seat, &join.leases);
        self.take_offers(Some(writer), join.offers);
        self.take_offers(None, join.kept);
        self.rounds.note_joined(writer);
        Ok(())
    }

    /// Returns how many batches and excerpts it has sent.
    pub(super) fn welcome(&mut self, writer: WriterId) -> usize {
        // A mount keeps its view only if it has the present index. Batches that were checkpointed
        // after it last heard of the index can no longer be sent to it.
        let progress = self.peers[writer].progress.as_ref();
        let progress =
            progress.filter(|progress| progress.revision >= self.chores.index_revision());
        let lacks = |durable: &&DurableBatch| {
            let BatchId { writer, sequence } = durable.batch.id;
            let last = progress.and_then(|progress| progress.applied.get(&writer));
            last.is_none_or(|last| sequence > *last)
        };
        let tail: Vec<_> = self.ledger.tail().iter().filter(lacks).collect();
        if tail.iter().map(|it| it.batch.metadata_size()).sum::<usize>() > TAIL_BYTES_MAX {
            // Every writer is by now waiting for a checkpoint, so the tail will be short after that.
            return 0;
        }
        let (keeps_view, lacked) =
            (progress.is_some(), progress.map(|_| tail.into_iter().cloned().collect()));
        let selection = if keeps_view { None } else { self.select_from_the_start(writer) };
        let tail: Vec<_> = match &selection {
            Some(_) => Vec::new(),
            None => lacked.unwrap_or_else(|| self.ledger.tail().to_vec()),
        };
        let count = selection.as_ref().map_or(tail.len(), |it| it.excerpts.len());
        (self.peers[writer].progress, self.peers[writer].needs) = (None, None);
        let head = self.renewal.head();
        let welcome = Welcome {
            epoch: head.epoch,
            writer,
            seat: self.peers[writer].record.seat,
            manifest: head.manifest.clone(),
            watermarks: head.members.iter().map(Watermark::checkpointed).collect(),
            keeps_view,
            tail,
            selection,
            roster: self.peers.roster(self.has_strays),
            share_lane: self.traffic.shares_lane(),
            read_lease_max: match head.long_read_lease_ms {
                0 if !self.strays.may_answer(self.now) => timing::READ_LEASE,
                0 => timing::READ_LEASE.max(self.inherited_read_lease - self.renewal.renewed_at()),
                // The head tells of the long ones, and only for as long as they last.
                _ => timing::READ_LEASE_MAX,
            },
        };
        self.has_new_roster = true;
        self.peers[writer].standing = Standing::Present;
        self.peers[writer].heard_at = self.now;
        self.peers[writer].demands.remove(&Demand::SignOfLife);
        self.table.forget_recalls(self.peers[writer].record.seat);
        self.peers[writer].send(&ToMount::Welcome(Box::new(welcome)));
        if let Some(batch) = self.peers[writer].doubted.and_then(|it| self.ledger.last_survivor(it))
        {
            self.peers[writer].send(&ToMount::Survived(batch));
        }
        if self.fitness.is_unfit() {
            self.peers[writer].send(&ToMount::Unfit);
        }
        if let first_new_writer @ Some(_) = self.unknown_readers.first_new_writer() {
            self.peers[writer].send(&ToMount::UnknownReaders { first_new_writer });
        }
        self.holders.welcome(writer, &mut self.peers);
        self.answer_heartbeat(writer);
        self.rounds.repeat_to(self.now, &mut self.peers[writer]);
        self.chores.compaction.ask_about_orphans(self.now, &mut self.peers[writer]);
        count
    }
}
