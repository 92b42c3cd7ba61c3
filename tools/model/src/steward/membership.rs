//! Who is listed in the head: recovery, joining, leaving and eviction.

use smallvec::SmallVec;

use super::copies::NOBODY;
use super::{Peer, Recovery, Standing, Steward};
use crate::environment::Environment;
use crate::history::Batches;
use crate::network::{Join, ToMount, Welcome};
use crate::store::{LaneEnd, Member, Object, Segments, Vacated};
use crate::{MOUNTS_MAX, MountId, Rule};

impl Steward {
    /// The steward that `host` has become by the swap that is now in the store.
    pub(crate) fn succeed(
        env: &Environment,
        host: MountId,
        inherited_read_lease: bool,
        vacated: [Option<Vacated>; MOUNTS_MAX],
    ) -> Self {
        let head = env.store.head;
        let inherit = |record: Member, vacated| Peer {
            record,
            vacated,
            standing: if record.end.is_some() { Standing::Ended } else { Standing::Absent },
            may_be_valid: inherited_read_lease && record.end.is_none(),
            known_slots: record.checkpointed_slots,
            ..Peer::default()
        };
        Self {
            host,
            committed: head,
            in_flight: None,
            has_authority: true,
            inherited_read_lease,
            // The head does not name them, so they count as the one mount whose death this steward cannot hear of.
            strays: std::array::from_fn(|it| {
                it == host && inherited_read_lease && head.stray_read_lease
            }),
            peers: std::array::from_fn(|it| {
                head.members[it].map(|record| inherit(record, vacated[it]))
            }),
            recovery: Some(Recovery::default()),
            published: head.index,
            offers: SmallVec::new(),
            last_writes: Default::default(),
            unpublished: Default::default(),
            index: head.index,
            garbage: head.garbage,
        }
    }

    pub(crate) fn is_live(&self, writer: MountId) -> bool {
        [Standing::Absent, Standing::Joined, Standing::Present]
            .into_iter()
            .any(|standing| self.is(writer, standing))
    }

    /// Whether its mounts may take over `writer`'s locks, with a lease that they hold already.
    pub(crate) fn disregards_locks_of(&self, env: &Environment, writer: MountId) -> bool {
        let is_off_roster = match env.has_resumptions() {
            true => self.has_freed_locks_of(env, writer),
            false => self.peers[writer].is_none() || self.is(writer, Standing::Ended),
        };
        is_off_roster
            && self.recovery.is_none()
            && !self.is_deposed(env)
            && (!self.has_strays() || !env.obeys(Rule::LeaveStraysTheirLocks))
    }

    /// A join gives up the leases that it does not declare, and accounts for its lane.
    pub(crate) fn attach(&mut self, env: &mut Environment, join: &Join) {
        let writer = join.writer;
        if join.is_newcomer {
            self.peers[writer] = Some(Peer::default());
        }
        self.drop_link(env, writer);
        for (slot, batches) in (0..).zip(&join.segments) {
            self.take_slot(env, writer, slot, *batches);
        }
        let peer = self.peer(writer);
        let (may_be_valid, leases) = (peer.may_be_valid, join.leases);
        *peer = Peer { may_be_valid, leases, ..peer.stripped(Standing::Joined) };
        self.take_offers(env, writer, join.offers);
        self.take_offers(env, NOBODY, join.kept);
    }

    /// The writer keeps its leases.
    pub(crate) fn drop_link(&mut self, env: &mut Environment, writer: MountId) {
        if self.is(writer, Standing::Joined) || self.is(writer, Standing::Present) {
            env.links[writer].iter_mut().for_each(|link| link.drop_at_steward());
            self.note_absence(env, writer);
        }
    }

    pub(crate) fn note_absence(&mut self, env: &Environment, writer: MountId) {
        self.let_go_of_kept(env, writer);
        if let Some(recovery) =
            self.recovery.as_mut().filter(|_| !env.obeys(Rule::KeepOffersOfAbsent))
        {
            recovery.offers.retain(|(origin, _)| *origin != writer);
        }
        let peer = self.peer(writer);
        (peer.last_grants, peer.dependencies) = Default::default();
        peer.standing = Standing::Absent;
    }

    pub(crate) fn can_see_out(&self, env: &Environment, read_only_mount: MountId) -> bool {
        let has_expired = self.peers[read_only_mount].is_some_and(|peer| !peer.may_be_valid);
        self.recovery.is_none()
            && self.is_live(read_only_mount)
            && (has_expired || !env.obeys(Rule::WaitOutReadOnlyMounts))
    }

    pub(crate) fn handle_leave(&mut self, env: &mut Environment, writer: MountId) {
        self.drop_link(env, writer);
        let peer = self.peer(writer);
        peer.record.end = Some(LaneEnd { slots: peer.known_slots, is_sealed: false });
        *peer = peer.stripped(Standing::Ended);
    }

    pub(crate) fn seal(&mut self, env: &mut Environment, writer: MountId) {
        self.drop_link(env, writer);
        if env.has_resumptions() {
            self.vacate(env, writer);
        }
        self.peer(writer).standing = Standing::Sealing;
        if env.obeys(Rule::SealBeforeLeasesMove) {
            let lane = &mut env.store.lanes[writer];
            lane.create(lane.end(self.peer(writer).known_slots), Object::Seal);
        }
    }

    pub(crate) fn waits_for(&self, writer: MountId) -> bool {
        writer != self.host
            && (self.strays[writer] || self.peers[writer].is_some_and(|peer| peer.may_be_valid))
    }

    pub(crate) fn note_death(&mut self, env: &Environment, writer: MountId) {
        self.peers[writer].iter_mut().for_each(|peer| peer.may_be_valid = false);
        self.strays[writer] = false;
        if !env.obeys(Rule::WaitOutTheOtherStrays) {
            self.strays = Default::default();
        }
    }

    pub(crate) fn wants_to_read(&self, writer: MountId) -> bool {
        self.peers[writer].is_some_and(|peer| match peer.standing {
            Standing::Ended => !peer.is_accounted_for,
            standing => standing == Standing::Sealing,
        })
    }

    pub(crate) fn read_lane(&mut self, env: &mut Environment, writer: MountId) {
        let Peer { record, known_slots: first, standing, .. } = *self.peer(writer);
        if standing == Standing::Sealing {
            // If a successor has deleted slots meanwhile, the first of them looks like the end.
            self.seal(env, writer);
        }
        let segments: Segments = env.store.lanes[writer].read(first).collect();
        let end = record.end.map_or(env.store.lanes[writer].end(first), |end| end.slots);
        if usize::from(end - first) > segments.len() {
            return;
        }
        self.unpublished[writer] = segments[..(end - first).into()].into();
        if standing == Standing::Sealing {
            if self.recovery.is_some() {
                self.strays[writer] = std::mem::take(&mut self.peer(writer).may_be_valid);
            }
            let peer = self.peer(writer);
            peer.record.end = Some(LaneEnd { slots: end, is_sealed: true });
            peer.standing = Standing::Sealed;
        }
        let is_hasty = match self.recovery {
            None => !env.obeys(Rule::RecordSealBeforePublishing),
            Some(_) => segments.is_empty() && !env.obeys(Rule::RecordSealBeforeServing),
        };
        if standing == Standing::Ended || is_hasty {
            self.take_lane(env, writer);
        }
    }

    fn take_lane(&mut self, env: &mut Environment, writer: MountId) {
        let segments = std::mem::take(&mut self.unpublished[writer]);
        let peer = self.peer(writer);
        peer.is_accounted_for = true;
        for (slot, batches) in (peer.known_slots..).zip(segments) {
            self.take_slot(env, writer, slot, batches);
        }
    }

    pub(super) fn advance_membership(&mut self, env: &mut Environment) {
        for writer in 0..MOUNTS_MAX {
            let has_ended = self.committed.members[writer].is_some_and(|it| it.end.is_some());
            if has_ended && self.is(writer, Standing::Sealed) {
                self.take_lane(env, writer);
            }
        }
        let is_known = self.peers.iter().flatten().all(|peer| peer.is_accounted_for)
            || !env.obeys(Rule::AccountForEveryLane);
        if let Some(Recovery { durable, offers }) = self.recovery.take_if(|_| is_known) {
            let listed = self.listed(env);
            env.recover(&mut self.published, durable & listed);
            self.forget_offers(durable);
            offers.into_iter().for_each(|(origin, offers)| self.take_offers(env, origin, offers));
        }
        for writer in 0..MOUNTS_MAX {
            let Some(peer) = self.peers[writer] else { continue };
            let recorded = self.committed.members[writer];
            let is_registered = recorded.is_some() || !env.obeys(Rule::RegisterBeforeWelcome);
            let is_open = recorded.is_none_or(|member| member.end.is_none())
                || !env.obeys(Rule::RecordResumptionBeforeWelcome);
            let has_ended = recorded.is_some_and(|member| member.end.is_some())
                || !env.obeys(Rule::RecordSealBeforeLocksMove);
            let has_expired = !peer.may_be_valid || !env.obeys(Rule::WaitOutSealedMount);
            match peer.standing {
                Standing::Joined if is_registered && is_open && self.recovery.is_none() => {
                    self.welcome(env, writer);
                }
                Standing::Sealed if has_ended && has_expired => {
                    // A mount that may resume keeps its locks.
                    env.locks_broken[writer] = !env.has_resumptions();
                    *self.peer(writer) = peer.stripped(Standing::Ended);
                }
                _ => {}
            }
        }
    }

    fn welcome(&mut self, env: &mut Environment, writer: MountId) {
        self.peer(writer).standing = Standing::Present;
        let index = self.committed.index.batches;
        let unlisted = env.history.matching(|batch| self.committed.members[batch.writer].is_none());
        let next_slot = if env.has_resumptions() { self.peer(writer).known_slots } else { 0 };
        let welcome = Welcome { published: self.published, index, unlisted, next_slot };
        self.tell(env, writer, ToMount::Welcome(welcome));
        self.renew(env, writer);
    }

    pub(super) fn dismiss_checkpointed_members(&mut self, env: &Environment) {
        for writer in 0..MOUNTS_MAX {
            let Some(Peer { standing: Standing::Ended, record, known_slots, is_given_up, .. }) =
                self.peers[writer]
            else {
                continue;
            };
            if env.has_resumptions() && record.is_sealed() && !is_given_up {
                continue;
            }
            let own = env.history.made_by(writer);
            let is_checkpointed = known_slots == record.checkpointed_slots
                && self.index.batches.includes(self.published.batches & own);
            let has_offers = self.offered().overlaps(own);
            if is_checkpointed && (!has_offers || !env.obeys(Rule::StayListedWhileOnOffer)) {
                self.peers[writer] = None;
                if env.has_resumptions() && record.is_sealed() && env.obeys(Rule::CutOffOnDismissal)
                {
                    self.cut_off(env, writer, Batches::default());
                }
                let seal = record.end.filter(|end| end.is_sealed).map(|end| end.slots);
                self.garbage[writer].from =
                    seal.map(|seal| if env.obeys(Rule::KeepSeals) { seal + 1 } else { seal });
            }
        }
    }

    /// The batches of listed writers. Any other is taken for a late copy.
    pub(super) fn listed(&self, env: &Environment) -> Batches {
        env.history.matching(|batch| self.peers[batch.writer].is_some())
    }
}

impl Peer {
    /// The same writer, holding nothing.
    fn stripped(&self, standing: Standing) -> Self {
        let Self { record, known_slots, vacated, .. } = *self;
        Self { record, known_slots, vacated, standing, is_accounted_for: true, ..Self::default() }
    }
}
