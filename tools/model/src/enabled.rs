//! Which steps are possible in a given state.

use crate::action::Action;
use crate::mount::{Mount, Stage};
use crate::network::Mode;
use crate::steward::{Standing, Steward};
use crate::store::Object;
use crate::world::World;
use crate::{MOUNTS_MAX, MountId, Rule};

impl World {
    pub(crate) fn possible_actions(&self, actions: &mut Vec<Action>) {
        let mut allow = |condition: bool, action| actions.extend(condition.then_some(action));
        for mount in &self.mounts[..self.left.mounts.into()] {
            self.allow_work(mount, &mut allow);
            self.allow_comings_and_goings(mount, &mut allow);
        }
        for steward in self.stewards.iter().flatten() {
            self.allow_stewardship(steward, &mut allow);
        }
        allow(self.left.looks > 0 && self.polling.look.is_none(), Action::BeginLook);
        for lane in 0..MOUNTS_MAX {
            allow(self.polling.look.is_some_and(|it| it.unread[lane]), Action::LookAtLane { lane });
        }
        for (mount, link) in self.env.links.iter().enumerate() {
            if let Some(link) = link {
                allow(!link.to_steward.is_empty(), Action::DeliverToSteward { from: mount });
                allow(!link.to_mount.is_empty(), Action::DeliverToMount { to: mount });
            }
        }
        let is_awaited = |host: MountId| self.stewards[host].is_some();
        let can_arrive = self.abandoned_join.as_ref().is_some_and(|join| is_awaited(join.host));
        allow(can_arrive, Action::DeliverAbandonedJoin);

        let hasty = self.stewards.iter().flatten().map(|steward| steward.garbage);
        let hasty = hasty.filter(|_| !self.env.obeys(Rule::DeleteOnlyCommittedGarbage));
        for list in hasty.chain([self.env.store.head.garbage]) {
            for (lane, garbage) in list.into_iter().enumerate() {
                let objects = self.env.store.lanes[lane];
                allow(
                    !self.left.is_brisk && objects.without(garbage) != objects,
                    Action::Delete { lane, garbage },
                );
            }
        }
        allow(self.left.terms > 0, Action::EndTerm);
    }

    fn allow_work(&self, state: &Mount, allow: &mut impl FnMut(bool, Action)) {
        let (mount, left) = (state.id, &self.left);
        if let Some(session) = &state.session {
            for (key, held) in session.leases.into_iter().enumerate() {
                let may_write = held == Mode::Exclusive && state.serving().is_some();
                allow(may_write && left.writes > 0, Action::Write { mount, key });
                for &keep in &[Mode::None, Mode::Shared][..1 + usize::from(left.shared_leases)] {
                    // Once no lease can follow it, a release only takes steps away.
                    allow(keep < held && left.grants > 0, Action::Release { mount, key, keep });
                }
            }
            allow(left.shared_lane && !state.secrets.is_empty(), Action::Offer { mount });
        }
        if left.keepers && !state.uncopied(&self.env).is_empty() {
            match &self.stewards[mount] {
                None => allow(true, Action::SendCopy { mount, deputy: None }),
                Some(own) => (0..MOUNTS_MAX).filter(|it| *it != mount).for_each(|it| {
                    allow(
                        own.is(it, Standing::Present),
                        Action::SendCopy { mount, deputy: Some(it) },
                    );
                }),
            }
        }
        if left.bursts && state.may_return_unanswered(&self.env) {
            for batch in state.unreturned(&self.env).iter() {
                allow(true, Action::ReturnUnanswered { mount, batch });
            }
        }
        let has_room = state.in_flight.len() < left.puts_in_flight.into();
        allow(has_room && !state.unsent().is_empty(), Action::SendSegment { mount });
        for (flight, put) in state.in_flight.iter().enumerate() {
            let is_free = self.env.store.lanes[mount].get(state.slot_of(flight)) == Object::Absent;
            allow(!put.has_landed && is_free, Action::LandSegment { mount, flight });
            allow(put.has_landed && flight == 0, Action::LearnOfSegment { mount });
        }
        for (put, (slot, _)) in state.late_puts.iter().enumerate() {
            let is_free = self.env.store.lanes[mount].get(*slot) == Object::Absent;
            allow(is_free, Action::LandLateSegment { mount, put });
        }
    }

    fn allow_comings_and_goings(&self, state: &Mount, allow: &mut impl FnMut(bool, Action)) {
        let (mount, left, env) = (state.id, &self.left, &self.env);
        let own = self.stewards[mount].as_ref();
        let is_sealed = env.store.head.members[mount].is_some_and(|it| it.is_sealed());
        let may_suspend = left.suspensions > 0
            && state.stage == Stage::Working
            && if left.is_brisk { is_sealed } else { env.links[mount].is_none() };
        allow(left.deaths > 0 && left.heir != Some(mount), Action::Die { mount });
        allow(may_suspend, Action::Suspend { mount });
        if env.links[mount].is_some() {
            allow(self.is_superseded(mount) || left.breaks > 0, Action::Disconnect { mount });
        } else {
            for key in (0..left.keys.into()).filter(|_| left.broken_releases) {
                allow(state.guards_secret(env, key), Action::ForgetLease { mount, key });
            }
            for target in self.stewards.iter().flatten() {
                let steward = target.host;
                if state.stage == Stage::Suspended {
                    let may_resume = state.may_join(env, target.epoch())
                        && own.is_none_or(|own| own.host == steward)
                        && target.can_decide(env, state);
                    allow(may_resume, Action::Resume { mount, steward });
                    continue;
                }
                let may_join = state.may_join(env, target.epoch())
                    && own.is_none_or(|own| own.host == steward)
                    && (state.stage == Stage::New || target.is_live(mount));
                allow(may_join, Action::Join { mount, steward });
                let may_abandon = left.abandoned_joins > 0
                    && self.abandoned_join.is_none()
                    && state.stage == Stage::Working
                    && steward != mount;
                allow(may_join && may_abandon, Action::AbandonJoin { mount, steward });
            }
        }
        if left.leaves > 0 && state.may_leave(env) {
            match own {
                Some(own) => {
                    allow(own.can_close_volume(env), Action::CloseVolume { steward: mount })
                }
                None => allow(true, Action::Leave { mount }),
            }
        }
        if left.takeovers > 0
            && left.heir.is_none_or(|heir| heir == mount)
            && !state.has_read_only_keys
            && state.stage != Stage::Lapsed
        {
            let is_listed = state.stage != Stage::Registering && env.store.head.is_live(mount);
            let is_waiting = state.stage == Stage::New
                || (state.stage == Stage::Suspended && env.store.head.members[mount].is_some());
            let is_in_office = own.is_some_and(|own| !own.is_deposed(env));
            allow(
                (is_listed || is_waiting) && !(left.is_brisk && is_in_office),
                Action::TakeOver { mount },
            );
            allow(is_listed && left.unaware_takeovers, Action::TakeOverUnawares { mount });
        }
    }

    fn allow_stewardship(&self, state: &Steward, allow: &mut impl FnMut(bool, Action)) {
        let (steward, left, env) = (state.host, &self.left, &self.env);
        for writer in 0..MOUNTS_MAX {
            for key in (0..left.keys.into()).filter(|_| left.grants > 0) {
                for &mode in &[Mode::Exclusive, Mode::Shared][..1 + usize::from(left.shared_leases)]
                {
                    let grant = Action::Grant { steward, to: writer, key, mode };
                    let may_ask = mode == Mode::Shared || !self.mounts[writer].has_read_only_keys;
                    allow(may_ask && state.can_grant(env, writer, key, mode), grant);
                }
            }
            let may_seal = left.seals > 0
                && writer != steward
                && left.heir != Some(writer)
                && state.is_live(writer);
            allow(may_seal, Action::Seal { steward, lane: writer });
            allow(
                env.wills[writer] && state.waits_for(writer),
                Action::HearOfDeath { steward, of: writer },
            );
            allow(state.keeps_for(writer), Action::OfferKept { steward, of: writer });
            let may_give_up = left.give_ups > 0 && writer != steward && state.can_give_up(writer);
            allow(may_give_up, Action::GiveUp { steward, on: writer });
            allow(state.wants_to_read(writer), Action::ReadLane { steward, lane: writer });
        }
        if let Some(read_only_mount) = left.read_only_mount.filter(|_| left.leaves > 0) {
            allow(
                state.can_see_out(env, read_only_mount),
                Action::SeeOut { steward, read_only_mount },
            );
        }
        allow(left.checkpoints > 0 && state.can_checkpoint(), Action::Checkpoint { steward });
        for batch in state.next_parts(env).filter(|_| left.parts > 0) {
            allow(true, Action::CheckpointPart { steward, batch });
        }
        allow(state.can_swap(env), Action::Swap { steward });
        allow(state.in_flight.is_some(), Action::LearnOfSwap { steward });
    }
}
