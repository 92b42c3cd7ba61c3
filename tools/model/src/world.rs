//! One state of the whole system, and what each step does to it.
//!
//! Time passes in *terms*, each as long as the read lease that one swap of the head is good for.
//! Every deadline that is set in a term falls at its end, which leaves no margin at all: a mount is
//! valid until the very instant at which the others stop waiting for it.

use crate::action::Action;
use crate::environment::Environment;
use crate::history::Batches;
use crate::mount::{Mount, Stage};
use crate::network::{AbandonedJoin, Link, Mode, ToMount, ToSteward};
use crate::polling::Polling;
use crate::steward::{LOCKS, Refusal, Steward};
use crate::store::{Member, Vacated};
use crate::{Bounds, KEYS_MAX, MOUNTS_MAX, MountId, Rule};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct World {
    pub(crate) mounts: [Mount; MOUNTS_MAX],
    /// By host.
    pub(crate) stewards: [Option<Steward>; MOUNTS_MAX],
    pub(crate) polling: Polling,
    pub(crate) env: Environment,
    pub(crate) abandoned_join: Option<AbandonedJoin>,
    /// What is left of the bounds.
    pub(crate) left: Bounds,
}

impl World {
    /// An empty volume, which the mounts that are not newcomers have mounted in turn.
    pub(crate) fn new(bounds: Bounds, removed_rule: Option<Rule>) -> Self {
        let mut world = Self {
            mounts: std::array::from_fn(|id| Mount::new(id, bounds.read_only_mount == Some(id))),
            stewards: Default::default(),
            polling: Polling::default(),
            env: Environment::default(),
            abandoned_join: None,
            left: Bounds {
                takeovers: 1,
                is_brisk: false,
                slow_links: [false; MOUNTS_MAX],
                ..bounds
            },
        };
        world.step(Action::TakeOver { mount: 0 });
        for mount in 0..(bounds.mounts - bounds.newcomers).into() {
            world.step(Action::Join { mount, steward: 0 });
        }
        world.step(Action::Swap { steward: 0 });
        world.step(Action::LearnOfSwap { steward: 0 });
        world.env.removed_rule = removed_rule;
        world.env.resumption_gap = (bounds.suspensions > 0).then_some(bounds.puts_in_flight + 1);
        Self { left: bounds, ..world }
    }

    pub(crate) fn step(&mut self, action: Action) {
        self.left.spend(action, self.is_free(action));
        self.polling.age(&self.env);
        self.note_victims(action);
        self.perform(action);
        if self.left.is_brisk && matches!(action, Action::Seal { .. } | Action::TakeOver { .. }) {
            self.end_term();
        }
        loop {
            self.stewards.iter_mut().flatten().for_each(|steward| steward.advance(&mut self.env));
            self.note_misses();
            match self.prompt_delivery().or_else(|| self.brisk_step()) {
                Some(step) => self.perform(step),
                None => return self.polling.abandon_if_doomed(&self.env),
            }
        }
    }

    /// Whether there is a later steward than the one that `mount` knows of.
    pub(crate) fn is_superseded(&self, mount: MountId) -> bool {
        self.mounts[mount].epoch < self.env.store.head.epoch
    }

    /// Leaving an old steward for a new one does not count as a break.
    fn is_free(&self, action: Action) -> bool {
        matches!(action, Action::Disconnect { mount } if self.is_superseded(mount))
    }

    fn prompt_delivery(&self) -> Option<Action> {
        (0..MOUNTS_MAX).filter(|mount| !self.left.slow_links[*mount]).find_map(|mount| {
            let link = self.env.links[mount].as_ref()?;
            let up = link.to_steward.first().map(|_| Action::DeliverToSteward { from: mount });
            up.or(link.to_mount.first().map(|_| Action::DeliverToMount { to: mount }))
        })
    }

    fn brisk_step(&self) -> Option<Action> {
        self.stewards.iter().flatten().filter(|_| self.left.is_brisk).find_map(|it| {
            let steward = it.host;
            let lane =
                (0..MOUNTS_MAX).find(|lane| it.wants_to_read(*lane) && !it.is_deposed(&self.env));
            (it.in_flight.map(|_| Action::LearnOfSwap { steward }))
                .or(lane.map(|lane| Action::ReadLane { steward, lane }))
                .or(it.can_swap(&self.env).then_some(Action::Swap { steward }))
                .or((it.can_checkpoint() && self.left.checkpoints == 0)
                    .then_some(Action::Checkpoint { steward }))
        })
    }

    fn note_victims(&mut self, action: Action) {
        if !self.env.has_resumptions() {
            return;
        }
        let is_free = self.is_free(action);
        let struck = &mut self.env.history.struck;
        match action {
            Action::Seal { lane: mount, .. }
            | Action::Suspend { mount }
            | Action::Leave { mount } => struck[mount] = true,
            Action::Disconnect { mount } if !is_free => struck[mount] = true,
            Action::TakeOver { .. } | Action::TakeOverUnawares { .. } => {
                for steward in self.stewards.iter().flatten() {
                    // A mount that is deposed after its own stall has met two faults.
                    if std::mem::replace(&mut struck[steward.host], true) {
                        *struck = [true; MOUNTS_MAX];
                    }
                }
            }
            _ => {}
        }
    }

    /// Notes each returned batch that another mount may now answer without.
    fn note_misses(&mut self) {
        let history = &mut self.env.history;
        for session in self.mounts.iter().filter_map(|mount| mount.serving()) {
            for key in (0..KEYS_MAX).filter(|key| session.leases[*key] != Mode::None) {
                history.missed |=
                    (history.returned & history.writes_to(key)) - session.view.image.batches;
            }
        }
    }

    fn resume(&mut self, mount: MountId, host: MountId) {
        let (steward, env) = (at(&mut self.stewards, host), &mut self.env);
        let Some(refusal) = steward.refusal(env, &self.mounts[mount]) else {
            steward.reopen(env, &self.mounts[mount]);
            return self.join(mount, host);
        };
        if refusal == Refusal::CarriedBatchIsLost && steward.salvage(env, &self.mounts[mount]) {
            return;
        }
        steward.give_up(mount);
        self.mounts[mount].stage = Stage::Lapsed;
        let history = &mut env.history;
        let is_excused = history.struck.iter().filter(|it| **it).count() > 1
            || matches!(refusal, Refusal::KeysWereUsed(lost) if !lost.overlaps(history.answered));
        history.has_needless_lapse |= !is_excused;
    }

    fn perform(&mut self, action: Action) {
        let Self { mounts, stewards, env, .. } = self;
        match action {
            Action::Write { mount, key } => {
                let batch = Batches::only(mounts[mount].write(env, key));
                let steward =
                    env.links[mount].as_ref().and_then(|link| stewards[link.host].as_ref());
                let takes_locks = key == LOCKS && env.has_resumptions();
                for holder in (0..MOUNTS_MAX).filter(|holder| takes_locks && *holder != mount) {
                    if steward.is_some_and(|it| it.has_freed_locks_of(env, holder)) {
                        env.history.took_lock_of[holder] |= batch;
                    }
                }
            }
            Action::SendCopy { mount, deputy } => {
                if let Some((batches, deputy)) =
                    mounts[mount].send_copy(env, deputy.is_some()).zip(deputy)
                {
                    at(stewards, mount).send_to_deputy(env, deputy, batches);
                }
            }
            Action::ReturnUnanswered { mount, batch } => {
                mounts[mount].return_unanswered(env, batch)
            }
            Action::Offer { mount } => mounts[mount].offer_all(env),
            Action::Release { mount, key, keep } => mounts[mount].release(env, key, keep),
            Action::SendSegment { mount } => {
                mounts[mount].send_segment(env);
                if self.left.puts_in_flight == 1 {
                    mounts[mount].land(env, 0);
                }
            }
            Action::LandSegment { mount, flight } => mounts[mount].land(env, flight),
            Action::LearnOfSegment { mount } => mounts[mount].settle(env),
            Action::Disconnect { mount } => self.disconnect(mount),
            Action::ForgetLease { mount, key } => mounts[mount].forget_lease(key),
            Action::Join { mount, steward } => self.join(mount, steward),
            Action::AbandonJoin { mount, steward: host } => {
                let join = mounts[mount].join(env, at(stewards, host).epoch());
                self.abandoned_join = Some(AbandonedJoin { host, join, is_overtaken: false });
            }
            Action::Suspend { mount } => {
                if self.env.links[mount].is_some() {
                    self.disconnect(mount);
                }
                self.mounts[mount].suspend(&self.env);
            }
            Action::LandLateSegment { mount, put } => mounts[mount].land_late(env, put),
            Action::Resume { mount, steward } => self.resume(mount, steward),
            Action::Leave { mount } => {
                mounts[mount].stage = Stage::Leaving;
                env.tell_steward(mount, ToSteward::Leave);
            }
            Action::Die { mount } => self.die(mount),
            Action::TakeOver { mount } => self.take_over(mount),
            Action::TakeOverUnawares { mount } => _ = self.claim_head(mount),

            Action::Grant { steward, to, key, mode } => {
                at(stewards, steward).grant(env, to, key, mode);
            }
            Action::Seal { steward, lane } => at(stewards, steward).seal(env, lane),
            Action::HearOfDeath { steward, of } => at(stewards, steward).note_death(env, of),
            Action::OfferKept { steward, of } => at(stewards, steward).offer_kept(env, of),
            Action::GiveUp { steward, on } => at(stewards, steward).give_up(on),
            Action::ReadLane { steward, lane } => at(stewards, steward).read_lane(env, lane),
            Action::SeeOut { steward, read_only_mount } => {
                at(stewards, steward).handle_leave(env, read_only_mount)
            }
            Action::Checkpoint { steward } => at(stewards, steward).checkpoint(),
            Action::CheckpointPart { steward, batch } => {
                at(stewards, steward).checkpoint_part(env, batch)
            }
            Action::Swap { steward } => at(stewards, steward).swap(env),
            Action::LearnOfSwap { steward } => at(stewards, steward).learn_of_swap(env),
            Action::CloseVolume { steward } => {
                at(stewards, steward).close_volume(env);
                mounts[steward].stage = Stage::Leaving;
                self.disconnect(steward);
            }

            Action::BeginLook => self.polling.begin_look(env),
            Action::LookAtLane { lane } => self.polling.read_lane(env, lane),

            Action::DeliverToSteward { from } => {
                let link = env.links[from].as_mut().expect("it has a message");
                let (host, message) = (link.host, link.to_steward.remove(0));
                at(stewards, host).handle(env, from, message);
            }
            Action::DeliverToMount { to } => {
                let link = env.links[to].as_mut().expect("it has a message");
                let message = link.to_mount.remove(0);
                mounts[to].handle(env, message);
            }
            Action::DeliverAbandonedJoin => self.deliver_abandoned_join(),
            Action::Delete { lane, garbage } => {
                env.store.lanes[lane] = env.store.lanes[lane].without(garbage);
            }
            Action::EndTerm => self.end_term(),
        }
    }

    fn die(&mut self, mount: MountId) {
        self.env.wills[mount] = true;
        if self.env.obeys(Rule::VoidCachesBeforeTheWill) {
            self.disconnect(mount);
            self.mounts[mount].stage = Stage::Lapsed;
        }
    }

    /// A steward cannot do without its own mount, so it ends too.
    fn disconnect(&mut self, mount: MountId) {
        self.mounts[mount].end_session(&self.env);
        if let Some(link) = self.env.links[mount].take().filter(|link| link.is_attended) {
            at(&mut self.stewards, link.host).note_absence(&self.env, mount);
        }
        if self.stewards[mount].take().is_some() {
            let links = self.env.links.iter_mut().flatten();
            links.filter(|link| link.host == mount).for_each(Link::drop_at_steward);
        }
    }

    fn join(&mut self, mount: MountId, host: MountId) {
        let steward = at(&mut self.stewards, host);
        let join = self.mounts[mount].join(&self.env, steward.epoch());
        steward.attach(&mut self.env, &join);
        self.env.links[mount] = Some(Link::to(host));
        if let Some(earlier) = &mut self.abandoned_join {
            earlier.is_overtaken |= (earlier.host, earlier.join.writer) == (host, mount);
        }
    }

    fn deliver_abandoned_join(&mut self) {
        let AbandonedJoin { host, join, is_overtaken } = self.abandoned_join.take().expect("sent");
        let (steward, env) = (at(&mut self.stewards, host), &mut self.env);
        if steward.is_live(join.writer)
            && (join.epoch == steward.epoch() || !env.obeys(Rule::RefuseJoinsOfOtherEpochs))
            && (!is_overtaken || !env.obeys(Rule::RefuseOvertakenJoins))
        {
            steward.attach(env, &join);
            steward.note_absence(env, join.writer);
        }
    }

    /// The read and the swap are one step: a swap wins only if nothing came between them. Returns
    /// the records that the last steward has left.
    fn claim_head(&mut self, mount: MountId) -> [Option<Vacated>; MOUNTS_MAX] {
        let mut head = self.env.store.head;
        let vacated = head.vacated;
        if self.env.obeys(Rule::LeaveRecordsToOneEpoch) {
            head.vacated = Default::default();
        }
        head.epoch += 1;
        head.members[mount].get_or_insert(Member::default());
        self.env.store.swap(head);
        vacated
    }

    fn take_over(&mut self, mount: MountId) {
        // At its hastiest, the successor first saw the old head the instant that it was written.
        let inherited_read_lease = self.env.store.head_is_recent;
        let vacated = self.claim_head(mount);
        self.disconnect(mount);
        self.stewards[mount] =
            Some(Steward::succeed(&self.env, mount, inherited_read_lease, vacated));
        let state = &mut self.mounts[mount];
        state.epoch = self.env.store.head.epoch;
        if state.stage == Stage::New {
            state.stage = Stage::Working;
        }
        if let Some(join) = self.abandoned_join.as_mut().filter(|join| join.host == mount) {
            join.is_overtaken = false;
        }
    }

    fn end_term(&mut self) {
        self.env.store.head_is_recent = false;
        self.stewards.iter_mut().flatten().for_each(Steward::end_term);
        let sessions = self.mounts.iter_mut().filter_map(|mount| mount.session.as_mut());
        sessions.for_each(|session| session.is_valid = false);
        if self.env.obeys(Rule::CountReadLeaseFromAsking) {
            for link in self.env.links.iter_mut().flatten() {
                link.to_mount.retain(|message| *message != ToMount::Renewed);
            }
        }
    }
}

fn at(stewards: &mut [Option<Steward>], host: MountId) -> &mut Steward {
    stewards[host].as_mut().expect("a steward runs there")
}
