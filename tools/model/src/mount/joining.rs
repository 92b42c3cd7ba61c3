//! What a mount brings from one link to the next, and how it catches up from a welcome.

use super::{Mount, Session, Stage, View};
use crate::environment::Environment;
use crate::history::Batches;
use crate::network::{Join, Mode, ToSteward, Welcome};
use crate::{KEYS_MAX, Key, Rule};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Retained {
    leases: [Mode; KEYS_MAX],
    view: Option<View>,
    /// How many slots have settled since its join told of its lane.
    pub(super) untold_slots: u8,
}

impl Mount {
    pub(crate) fn end_session(&mut self, env: &Environment) {
        self.retained.untold_slots = 0;
        let Some(Session { leases, view, .. }) = self.session.take() else { return };
        self.retained = Retained { leases, view: Some(view), untold_slots: 0 };
        if self.has_read_only_keys {
            (self.outbox, self.carried_after_leaving, self.retained.view) = Default::default();
        }
        if (self.stage == Stage::Leaving && env.obeys(Rule::DeclareNothingAfterLeaving))
            || (self.has_read_only_keys && env.obeys(Rule::ReadOnlyMountsDeclareNothing))
        {
            self.retained.leases = Default::default();
        }
    }

    /// Whether it retains the lease under which it wrote a secret to `key`.
    pub(crate) fn guards_secret(&self, env: &Environment, key: Key) -> bool {
        self.retained.leases[key] == Mode::Exclusive
            && self.secrets.overlaps(env.history.writes_to(key))
    }

    /// The link broke in the middle of a release, or the mount is about to leave.
    pub(crate) fn forget_lease(&mut self, key: Key) {
        self.retained.leases[key] = Mode::None;
    }

    pub(crate) fn has_untold_slots(&self) -> bool {
        self.retained.untold_slots > 0
    }

    pub(crate) fn may_join(&self, env: &Environment, epoch: u8) -> bool {
        ![Stage::Registering, Stage::Lapsed].contains(&self.stage)
            && (epoch >= self.epoch || !env.obeys(Rule::ShunOlderEpochs))
    }

    pub(crate) fn join(&mut self, env: &Environment, epoch: u8) -> Join {
        let is_newcomer = self.stage == Stage::New;
        if is_newcomer {
            self.stage = Stage::Registering;
        }
        self.epoch = epoch;
        let (segments, leases) = (self.settled.clone(), self.retained.leases);
        Join {
            writer: self.id,
            is_newcomer,
            epoch,
            segments,
            leases,
            offers: self.offer_afresh(env),
            kept: if env.obeys(Rule::DeputyBringsItsCopies) {
                self.kept
            } else {
                Batches::default()
            },
        }
    }

    fn offer_afresh(&mut self, env: &Environment) -> Batches {
        if self.stage == Stage::Suspended {
            return if env.obeys(Rule::OfferLostBatches) {
                self.promised(env)
            } else {
                Batches::default()
            };
        }
        let guarded = env.history.matching(|it| self.retained.leases[it.key] == Mode::Exclusive);
        if !guarded.includes(self.secrets) && env.obeys(Rule::OfferUnguardedSecrets) {
            self.secrets = Batches::default();
        }
        let own = env.history.made_by(self.id);
        let is_brought = |id: &_| match own.contains(*id) {
            true => env.obeys(Rule::BringOwnOffers),
            false => env.obeys(Rule::BringWhatIsCarried),
        };
        (self.outbox - self.secrets).iter().filter(is_brought).collect()
    }

    /// In the code it is the steward that compares the indexes, and it sends only what is needed.
    pub(super) fn handle_welcome(&mut self, env: &mut Environment, welcome: Welcome) {
        let Welcome { published, index, unlisted, next_slot } = welcome;
        if self.stage == Stage::Registering {
            self.stage = Stage::Working;
        } else if self.stage == Stage::Suspended {
            self.resume(env, published.batches, next_slot);
        }
        let Retained { leases, view: last, untold_slots } = std::mem::take(&mut self.retained);
        let kept =
            last.filter(|view| view.index == index || !env.obeys(Rule::KeepViewOnlyOnSameIndex));
        let view = kept.unwrap_or(View { image: published, index, forgotten: unlisted });
        self.session = Some(Session { view, ..Session::default() });
        self.see(env, published.batches - index - unlisted);

        let done = match env.obeys(Rule::DropBatchesOfUnlisted) {
            true => published.batches | unlisted,
            false => published.batches - unlisted,
        };
        self.note_durable(env, done);
        self.kept -= done;
        let told_slots = self.settled.len() - usize::from(untold_slots);
        for (slot, batches) in (0..).zip(self.settled.clone()).skip(told_slots) {
            if kept.is_none() && env.obeys(Rule::ReapplyUntoldSlots) {
                self.see(env, batches - done);
            }
            if env.obeys(Rule::ReportUntoldSlots) {
                env.tell_steward(self.id, ToSteward::Stored { slot, batches });
            }
        }
        if kept.is_none() && env.obeys(Rule::ReapplyOutbox) {
            self.see(env, self.outbox);
        }
        let session = self.session();
        session.leases = leases;
        if let Some(last) = last {
            session.note_news(env, session.view.image.batches - last.image.batches);
        }
    }
}
