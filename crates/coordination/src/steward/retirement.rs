//! What a steward does when its own mount leaves: hand over, or close the volume.

use tarn_format::{Head, ObjectId, Place, WriterId};
use tarn_host::Moment;

use super::chores::Chores;
use super::job::{Job, Running};
use super::peer::{Demand, Peer, Standing};
use super::{End, Steward, handover};
use crate::message::{ToMount, Watermark};
use crate::timing;

pub(super) struct Retirement {
    pub(super) began: Moment,
    hint: Hint,
    has_compacted: bool,
    /// No compaction is left that would have to ask the read-only mounts what they have open.
    is_tidy: bool,
    /// The last swap has been sent.
    is_closing: bool,
    /// No mount has accepted its nomination, which may be for want of the fast log alone.
    settles_for_any: bool,
    /// What must be checkpointed before it hands over.
    last_tail: Option<Vec<Watermark>>,
}

enum Hint {
    Unsaved,
    Saving(#[expect(dead_code, reason = "held to keep it running")] Running),
    Saved(Option<Place>),
}

impl Steward {
    pub(super) fn begin_retirement(&mut self) {
        tracing::debug!(has_strays = self.strays.may_answer(self.now), "the steward is retiring");
        self.chores.has_failed = false;
        if self.retirement.is_none() {
            handover::forget_candidacies(&mut self.peers);
        }
        self.retirement.get_or_insert(Retirement {
            began: self.now,
            hint: Hint::Unsaved,
            has_compacted: false,
            is_tidy: false,
            is_closing: false,
            settles_for_any: false,
            last_tail: None,
        });
    }

    /// Whether the steward serves no other mount, and could close the volume at once.
    pub(super) fn is_at_rest(&mut self) -> bool {
        self.peers.len() == 1
            && !self.strays.may_answer(self.now)
            && !self.chores.is_working()
            && !self.chores.compaction_is_due(&self.peers)
            && self.with_chores(|_, context| context.is_all_checkpointed())
    }

    pub(super) fn is_closing_volume(&self) -> bool {
        self.retirement.as_ref().is_some_and(|retirement| retirement.is_closing)
    }

    /// No read-only mount can succeed the steward. If only they are left, it lets their read leases
    /// run out and closes the volume, and they poll the store.
    pub(super) fn is_waiting_out_read_only_mounts(&self) -> bool {
        self.retirement.as_ref().is_some_and(|it| it.is_tidy) && self.is_last_writer()
    }

    fn is_last_writer(&self) -> bool {
        self.peers.others().all(|peer| !peer.may_store)
    }

    pub(super) fn handle_hint_saved(&mut self, hint: Option<Place>) {
        self.retirement().hint = Hint::Saved(hint);
    }

    pub(super) fn advance_retirement(&mut self) -> Result<(), End> {
        let Some(retirement) = &self.retirement else { return Ok(()) };
        let is_alone = self.peers.others().next().is_none();
        if retirement.is_closing {
            let is_closed = self.renewal.head().steward.is_none()
                && self.chores.garbage.is_deleted_through(u64::MAX);
            if is_closed { self.say_goodbye() } else { Ok(()) }
        } else if is_alone || self.is_last_writer() && !retirement.is_tidy {
            self.close_volume()
        } else if self.is_waiting_out_read_only_mounts() {
            let has_no_read_lease = |peer: &&Peer| peer.is_live() && self.now >= peer.valid_until;
            let done: Vec<_> = self
                .peers
                .others()
                .filter(has_no_read_lease)
                .map(|peer| peer.record.writer)
                .collect();
            done.into_iter().for_each(|read_only_mount| self.handle_leave(read_only_mount));
            Ok(())
        } else if self.now - retirement.began >= timing::FAREWELLS && self.clear_fast_log() {
            self.hand_over()
        } else {
            Ok(())
        }
    }

    fn hand_over(&mut self) -> Result<(), End> {
        let settles_for_any = self.retirement().settles_for_any;
        let any = handover::candidates(self.now, &self.peers).next().filter(|_| settles_for_any);
        let any = any.map(|peer| peer.record.writer);
        let Some(successor) = handover::willing(self.now, &self.peers).or(any) else {
            return self.canvass();
        };
        if self.renewal.is_in_flight()
            || self.with_chores(|_, context| context.must_checkpoint_before_handover())
        {
            return Ok(());
        }
        if self.renewal.has_unrecorded_changes() {
            self.renewal.record_promptly();
        } else if self.handover.is_futile(self.now, &self.peers) {
            tracing::warn!(
                "two successors or the only other writer did not take over, so this will be taken for a crash"
            );
            return self.say_goodbye();
        } else {
            self.name_successor(successor);
        }
        Ok(())
    }

    /// Hands over because the steward is unfit, or its own mount is stuck. If the steward merely stopped renewing,
    /// the mount that took over might be stuck too.
    pub(super) fn give_way(&mut self) {
        match handover::willing(self.now, &self.peers) {
            Some(_) if self.renewal.is_in_flight() => {}
            Some(successor) => {
                if !self.fitness.is_unfit() {
                    tracing::warn!("the steward stands aside, since its own mount is stuck");
                }
                self.name_successor(successor);
            }
            // Every candidate is asked at once, since the steward has stopped renewing the head and
            // read leases are running out.
            None => self.handover.nominate_all(self.now, &mut self.peers, self.renewal.slowness()),
        }
    }

    fn name_successor(&mut self, writer: WriterId) {
        self.handover.name_successor(self.now, &mut self.peers[writer], self.renewal.committed());
    }

    fn canvass(&mut self) -> Result<(), End> {
        let now = self.now;
        if self.handover.nominate_in_turn(now, &mut self.peers) {
            return Ok(());
        }
        let last_nomination = handover::last_nomination(now, &self.peers);
        // Mounts that stay silent will be sealed, which may leave this mount alone to close the
        // volume.
        let silent = self.peers.iter_mut().filter(|peer| peer.is_silent(now));
        silent.for_each(|peer| peer.demand(Demand::SignOfLife, now));
        // A nominee must ask the store before it can accept.
        let patience = timing::READ_LEASE + self.renewal.slowness();
        if last_nomination.is_some_and(|at| self.renewal.waited(now, at) > patience)
            && self.may_blame()
        {
            // A successor that every mount joins needs no log to serve reads, or to close the volume.
            if self.renewal.head().log.is_some() {
                self.retirement().settles_for_any = true;
                return Ok(());
            }
            // The other mounts are alive but cannot reach the store. Sealing them would turn their
            // outage into lost work.
            tracing::warn!(
                "no other mount can reach the store, so they will take this for a crash"
            );
            return self.say_goodbye();
        }
        Ok(())
    }

    /// Has the tail checkpointed if it is in a fast log, which may be lost already. Returns whether the head shows
    /// that for the tail as it was at the first call.
    fn clear_fast_log(&mut self) -> bool {
        let (head, ledger) = (self.renewal.head(), &self.ledger);
        let retirement = self.retirement.as_mut().expect("the steward is retiring");
        let is_in_index = |mark: &Watermark| {
            head.member(mark.writer).is_none_or(|it| {
                mark.slot <= it.checkpointed_slot && mark.sequence <= it.checkpointed_sequence
            })
        };
        let is_clear = head.log.is_none()
            || retirement
                .last_tail
                .get_or_insert_with(|| ledger.watermarks())
                .iter()
                .all(is_in_index);
        if !is_clear && self.chores.index_is_settled() {
            self.chores.hasten_checkpoint();
        } else if !is_clear && !self.renewal.is_in_flight() && self.renewal.has_unrecorded_changes()
        {
            self.renewal.record_promptly();
        }
        is_clear
    }

    /// Leaves the volume so that the next resume is one GET and one swap. Read-only mounts stay until
    /// it has been compacted.
    fn close_volume(&mut self) -> Result<(), End> {
        if matches!(self.retirement().hint, Hint::Unsaved) {
            // Epochs repeat in a copy of the volume, and in a new one of the same name.
            let head = self.renewal.head();
            let object = ObjectId::hint(head.epoch, head.nonce);
            let previous = self.chores.manifest().trusted_hint();
            let (head, tail) = (Box::new(head.clone()), self.ledger.tail().to_vec());
            let job = self.actions.start(Job::SaveHint { head, object, previous, tail });
            self.retirement().hint = Hint::Saving(job);
        }
        if self.chores.is_working() || !self.offers.is_empty() {
            return Ok(());
        }
        let must_checkpoint = !self.with_chores(|_, context| context.is_all_checkpointed());
        if must_checkpoint && self.chores.has_failed {
            // Everything is durable, so giving up costs only a slower resume. But a volume at rest
            // must not depend on a fast log, so then the chores go on trying at their own pace.
            return if self.renewal.head().log.is_some() { Ok(()) } else { self.say_goodbye() };
        }
        if must_checkpoint
            || (!self.retirement().has_compacted && self.chores.last_compaction_is_due(&self.peers))
        {
            match self.chores.index_is_settled() {
                true if must_checkpoint => self.with_chores(Chores::start_checkpoint),
                true => {
                    self.retirement().has_compacted = true;
                    self.with_chores(Chores::start_compaction);
                }
                false if self.renewal.is_in_flight() => {}
                false => _ = self.renewal.record_promptly(),
            }
            return Ok(());
        }
        (self.retirement().has_compacted, self.retirement().is_tidy) = (true, true);
        if self.peers.others().next().is_some() {
            return Ok(());
        }
        let Hint::Saved(hint) = self.retirement().hint else { return Ok(()) };
        // The next steward will not wait for old read leases, so the volume closes only once none
        // can be left.
        let suspended = self.peers.iter().filter(|peer| peer.standing == Standing::Suspended);
        let members: Vec<_> = suspended.map(|peer| peer.record.clone()).collect();
        let are_all_dismissed = self.peers.len() == 1 + members.len();
        if !self.strays.may_answer(self.now) && are_all_dismissed && !self.renewal.is_in_flight() {
            if let Some(hint) = hint {
                self.chores.set_hint(hint, &mut self.renewal);
            }
            self.retirement().is_closing = true;
            self.peers.host.into_iter().for_each(|host| self.chores.garbage.forget_pinned(host));
            let next = self.next_head();
            let closed = Head { steward: None, members, long_read_lease_ms: 0, ..next };
            self.renewal.swap(self.now, closed, &mut self.actions);
        }
        Ok(())
    }

    fn say_goodbye(&mut self) -> Result<(), End> {
        if let Some(host) = self.peers.host.and_then(|host| self.peers.get_mut(host)) {
            host.send(&ToMount::Goodbye);
        }
        Err(End::Retired)
    }

    fn retirement(&mut self) -> &mut Retirement {
        self.retirement.as_mut().expect("the steward is retiring")
    }
}
