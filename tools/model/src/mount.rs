//! One mount: its view, its leases, its outbox and its own lane.

mod copies;
mod joining;
mod suspension;

use smallvec::SmallVec;

use self::joining::Retained;
use crate::environment::Environment;
use crate::history::{Batch, BatchId, Batches, Image};
use crate::network::{Mode, ToMount, ToSteward};
use crate::store::{Object, Segments, Slot};
use crate::{KEYS_MAX, Key, MountId, Rule};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Mount {
    pub(crate) id: MountId,
    /// Whether the store refuses its writes, so that it has no lane and never takes over.
    pub(crate) has_read_only_keys: bool,
    pub(crate) stage: Stage,
    /// The highest that it has heard of.
    pub(crate) epoch: u8,
    pub(crate) session: Option<Session>,
    /// What it held when its last link ended.
    retained: Retained,
    stamp: u8,
    sequence: u8,
    /// What it has made or carries, and does not know to be durable.
    pub(crate) outbox: Batches,
    /// The part of the outbox that has never been on offer.
    pub(crate) secrets: Batches,
    /// The part of the outbox that came too late for any program to see, or to wait for.
    carried_after_leaving: Batches,
    /// The part of the outbox that is in a segment already.
    in_lane: Batches,
    /// The gap-free prefix of its lane.
    settled: Segments,
    /// The slots after that.
    pub(crate) in_flight: SmallVec<[Flight; 4]>,
    /// The PUTs that it gave up when it was suspended. They may still land.
    pub(crate) late_puts: SmallVec<[(Slot, Batches); 2]>,
    /// What it holds as a deputy, until that is published.
    pub(crate) kept: Batches,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) enum Stage {
    #[default]
    New,
    /// If its link breaks now it will start again under another id, which is another mount.
    Registering,
    Working,
    /// It has stopped using its lane, holds nothing, and waits to be welcomed back.
    Suspended,
    Leaving,
    /// It has been refused or has died, and does nothing more.
    Lapsed,
}

/// All that is lost with the link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Session {
    pub(crate) view: View,
    pub(crate) is_valid: bool,
    pub(crate) leases: [Mode; KEYS_MAX],
    grants_seen: u8,
    /// What it has sent its keeper.
    copied: Batches,
    /// Whether a key has changed under its lease, which the kernel's cache would never notice.
    pub(crate) was_surprised: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct View {
    pub(crate) image: Image,
    /// The last index that it was told of.
    index: Batches,
    /// The batches of writers that were gone when it was made. It would not know them again.
    forgotten: Batches,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Flight {
    batches: Batches,
    pub(crate) has_landed: bool,
}

impl Mount {
    pub(crate) fn new(id: MountId, has_read_only_keys: bool) -> Self {
        Self { id, has_read_only_keys, ..Self::default() }
    }

    /// Its session, if it may run operations.
    pub(crate) fn serving(&self) -> Option<&Session> {
        self.session.as_ref().filter(|session| session.is_valid && self.stage == Stage::Working)
    }

    pub(crate) fn write(&mut self, env: &mut Environment, key: Key) -> BatchId {
        let session = self.session.as_mut().expect("it is serving");
        let read = env
            .history
            .matching(|batch| batch.writer == self.id || session.leases[batch.key] != Mode::None);
        (self.stamp, self.sequence) = (self.stamp + 1, self.sequence + 1);
        let Self { id: writer, stamp, sequence, .. } = *self;
        let built_on = session.view.image.batches & read;
        let id = env.history.add(Batch { writer, key, stamp, sequence, built_on });
        env.history.apply(&mut session.view.image, id);
        self.secrets |= Batches::only(id);
        self.outbox |= Batches::only(id);
        id
    }

    pub(crate) fn offer_all(&mut self, env: &mut Environment) {
        let secrets = std::mem::take(&mut self.secrets);
        env.tell_steward(self.id, ToSteward::Offer(secrets));
    }

    pub(crate) fn release(&mut self, env: &mut Environment, key: Key, keep: Mode) {
        let grants_seen = self.session().grants_seen;
        self.session().leases[key] = keep;
        if self.secrets.overlaps(env.history.writes_to(key)) && env.obeys(Rule::OfferBeforeRelease)
        {
            self.offer_all(env);
        }
        env.tell_steward(self.id, ToSteward::Release { key, keep, grants_seen });
    }

    pub(crate) fn unsent(&self) -> Batches {
        let has_lane =
            !self.has_read_only_keys && ![Stage::Suspended, Stage::Lapsed].contains(&self.stage);
        if has_lane { self.outbox - self.in_lane } else { Batches::default() }
    }

    pub(crate) fn send_segment(&mut self, env: &Environment) {
        let mut batches = self.unsent();
        self.in_lane |= batches;
        if !env.obeys(Rule::StoreWhatIsCarried) {
            batches = batches & env.history.made_by(self.id);
        }
        self.in_flight.push(Flight { batches, has_landed: false });
    }

    pub(crate) fn slot_of(&self, flight: usize) -> Slot {
        (self.settled.len() + flight) as Slot
    }

    /// A PUT reaches the store. One that finds a seal never lands, and so ends the lane.
    pub(crate) fn land(&mut self, env: &mut Environment, flight: usize) {
        let (slot, lane) = (self.slot_of(flight), &mut env.store.lanes[self.id]);
        let Flight { batches, has_landed } = &mut self.in_flight[flight];
        lane.create(slot, Object::Segment(*batches));
        *has_landed = lane.get(slot) == Object::Segment(*batches);
        if *has_landed && !env.obeys(Rule::AcknowledgeInOrder) {
            env.history.acknowledged |= *batches;
        }
    }

    /// It learns that its oldest PUT has landed.
    pub(crate) fn settle(&mut self, env: &mut Environment) {
        let (slot, Flight { batches, .. }) = (self.slot_of(0), self.in_flight.remove(0));
        self.settled.push(batches);
        self.note_durable(env, batches);
        if self.session.is_some() {
            env.tell_steward(self.id, ToSteward::Stored { slot, batches });
        } else if env.links[self.id].is_some() {
            self.retained.untold_slots += 1;
        }
    }

    pub(crate) fn may_leave(&self, env: &Environment) -> bool {
        let is_flushed = match env.obeys(Rule::StoreCarriedBeforeLeaving) {
            true => self.outbox.is_empty(),
            false => !self.outbox.overlaps(env.history.made_by(self.id)),
        };
        self.stage == Stage::Working && self.session.is_some() && is_flushed
    }

    pub(crate) fn handle(&mut self, env: &mut Environment, message: ToMount) {
        match message {
            ToMount::Welcome(welcome) => self.handle_welcome(env, welcome),
            ToMount::Checkpointed(index) => self.session().view.index = index,
            ToMount::Renewed => self.session().is_valid = true,
            ToMount::Grant { key, mode } => {
                let session = self.session();
                session.grants_seen += 1;
                session.leases[key] = session.leases[key].max(mode);
            }
            ToMount::Carry(_) if self.refuses_to_carry(env) => {}
            ToMount::Carry(id) => {
                let news = Batches::only(id) - self.session().view.recognised();
                self.outbox |= news;
                if env.has_resumptions() {
                    env.history.carried_by[self.id] |= news;
                }
                if self.stage == Stage::Leaving {
                    self.carried_after_leaving |= news;
                }
                self.see(env, news);
            }
            ToMount::Publish(batches) => {
                self.see(env, batches);
                self.note_durable(env, batches);
                self.kept -= batches;
            }
            ToMount::Keep(batches) => self.keep(env, batches),
            ToMount::Kept(batches) => self.handle_kept(env, batches),
        }
    }

    fn refuses_to_carry(&self, env: &Environment) -> bool {
        let is_guest = env.links[self.id].as_ref().is_some_and(|link| link.host != self.id);
        self.stage == Stage::Leaving && is_guest && env.obeys(Rule::CarryNothingAfterLeaving)
    }

    fn see(&mut self, env: &Environment, batches: Batches) {
        let stamps = batches.iter().map(|id| env.history.batch(id).stamp);
        self.stamp = stamps.fold(self.stamp, u8::max);
        let session = self.session();
        let news = batches - session.view.recognised();
        news.iter().for_each(|id| env.history.apply(&mut session.view.image, id));
        session.note_news(env, news);
    }

    /// An fsync waits for what its mount carries too, so those batches count as acknowledged.
    fn note_durable(&mut self, env: &mut Environment, batches: Batches) {
        env.history.acknowledged |= (self.outbox - self.carried_after_leaving) & batches;
        if env.has_resumptions() {
            self.handle_kept(env, batches);
        }
        self.session.iter_mut().for_each(|session| session.copied -= batches);
        self.outbox -= batches;
        self.carried_after_leaving -= batches;
        self.in_lane -= batches;
        self.secrets -= batches;
    }

    fn session(&mut self) -> &mut Session {
        self.session.as_mut().expect("a welcome comes first")
    }
}

impl Session {
    fn note_news(&mut self, env: &Environment, news: Batches) {
        let is_leased = |id| self.leases[env.history.batch(id).key] != Mode::None;
        self.was_surprised |= news.iter().any(is_leased);
    }
}

impl View {
    fn recognised(&self) -> Batches {
        self.image.batches - self.forgotten
    }
}
