//! Starting a mount and leaving, and the calls that need no transaction.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::try_join;
use parking_lot::RwLock;
use tarn_chunks::Reader;
use tarn_estate::Estate;
use tarn_format::{ChunkId, Ino, ObjectId, Totals, WriterId};
use tarn_host::Task;
use tarn_upkeep::check_ancestors;
use tokio::sync::{Notify, Semaphore, mpsc, oneshot};
use tokio::time::{sleep, timeout};

use super::in_use::{FindHeld, InUse, Registry};
use super::shared::{Mount, Shared};
use super::state::{Dormancy, State};
use super::succession::{is_heir, record_attempt};
use super::ticker;
use super::{callers, raising, supervisor, will};
use crate::message::{GENERATION_SHIFT, ToSteward};
use crate::timing::{
    CLOSE_DEADLINE, LEASE, LEAVE_DEADLINE, MOUNT_DEADLINE, OPERATION_DEADLINE, READ_LEASE, TURN,
};
use crate::{MountError, Setup, Unavailable};

impl Mount {
    /// Joins the volume's steward, or becomes it, and returns once operations can run.
    pub async fn start(setup: Setup) -> Result<Self, MountError> {
        Self::start_with(setup, Estate::default(), false).await
    }

    /// The same for a mount that may have an heir, or be one. It `had_stakes` if its predecessor's programs had a lock, or
    /// a file open for writing. An heir must go on to call [`Self::finish_inheriting`].
    pub async fn start_with(
        setup: Setup,
        estate: Estate,
        had_stakes: bool,
    ) -> Result<Self, MountError> {
        let contact = raising::read_usable_head(&setup);
        let (sighting, running_at) = record_attempt(&estate, &setup.host, contact).await;
        let sighting = sighting?;
        let head = &sighting.0.head.clone();
        if !is_heir(&estate) && (setup.may_store || !head.is_all_checkpointed()) {
            // Check this before registering: once a mount is listed in the head, its lane must be
            // sealed to get rid of it, which needs the log. An heir's programs must go on reading without it.
            setup.store.check_log().await.map_err(MountError::Log)?;
        }
        if !is_heir(&estate) && setup.may_store {
            setup.store.require_conditions().await.map_err(MountError::of_probe)?;
        }
        let lease = setup.store.lease().enforce();
        setup.network.trust(&head.secret);
        let host = setup.host.clone();
        let network = Some(setup.network.clone());
        let reader = Reader::new(
            host.clone(),
            setup.store.with_patience(OPERATION_DEADLINE),
            network,
            head.framing(),
            setup.cache.clone(),
        );
        let (signals, inbox) = mpsc::unbounded_channel();
        let in_use = Registry::default();
        let mut state = State::new(reader.clone(), head, host.now(), estate);
        state.missing = will::missing_here(&*setup.network, head);
        let shared = Arc::new(Shared {
            liveness: state.liveness.clone(),
            state: RwLock::new(state),
            setup,
            reader,
            progress: Notify::new(),
            rearm: Notify::new(),
            kept: Notify::new(),
            quicken: Notify::new(),
            signals,
            in_use,
            nameless: Default::default(),
            executor: Default::default(),
            signs: Default::default(),
            lone_upload: Arc::new(Semaphore::new(1)),
            // Names start at random, because a copy of the volume has the same writer ids, and a
            // shared disk cache may already hold the copy's objects.
            finish_releases: Default::default(),
            next_name: AtomicU64::new(host.random() >> 32),
        });
        shared.inherit(had_stakes)?;
        if let Some(running_at) = running_at {
            shared.state.write().now = running_at;
        }
        if shared.state.read().secret != head.secret {
            return Err(MountError::Overslept);
        }
        let store = &shared.setup.store;
        let earlier = std::mem::replace(&mut shared.state.write().term, store.last_term());
        if let Some(earlier) = earlier
            && !store.follows(head, earlier).await.map_err(MountError::Store)?
        {
            return Err(MountError::Overslept);
        }
        let generation = shared.state.read().generation;
        shared.next_name.fetch_add(generation << GENERATION_SHIFT, Ordering::Relaxed);
        let tasks = [
            Task::spawn(&host, supervisor::supervise(shared.clone(), sighting, inbox)),
            Task::spawn(&host, callers::answer_callers(shared.clone())),
            Task::spawn(&host, ticker::beat(shared.clone())),
            Task::spawn(&host, ticker::tick(shared.clone())),
            Task::spawn(&host, shared.clone().fetch_ahead()),
        ];
        let mount = Self { shared, _tasks: tasks, _lease: lease };
        let joined = mount.shared.until(|state| match &state.mount_failure {
            Some(error) => Some(Err(error.clone())),
            None => (!state.is_mounting()).then_some(Ok(())),
        });
        let joined = async {
            tokio::select! {
                biased;
                joined = joined => joined,
                error = give_up_mounting(&mount.shared) => Err(error),
                () = superseded(&mount.shared) => Err(MountError::Superseded),
            }
        };
        // Beside the join, so that a fork mounts no later. A store that is slow to say refuses nothing.
        let Shared { setup, reader, .. } = &*mount.shared;
        let checked = timeout(READ_LEASE, check_ancestors(&setup.store, reader, head));
        if let ((), Some(lost)) =
            try_join(joined, checked.map_ok_or_else(|_| Ok(None), |it| Ok(it.err()))).await?
        {
            let _ = mount.leave().await;
            return Err(lost.into());
        }
        Ok(mount)
    }

    /// Says that the commits from now on are the last, so that they wait for no room in the lanes.
    pub fn begin_unmounting(&self) {
        self.shared.with_state(|state| state.is_unmounting = true);
    }

    /// Makes everything durable, and gives back the leases. With a fast log, it fails if it may be
    /// leaving anything that needs the log.
    pub async fn leave(&self) -> Result<(), Unavailable> {
        let saved = self.flush().await;
        let deadline = self.shared.with_state(|state| {
            if state.is_dormant() {
                // It goes on leaving, and nothing wakes it any more.
                state.dormancy = Dormancy::Woken;
            }
            self.shared.begin_leaving(state);
            match &state.session {
                Some(session) if session.hosts_steward => CLOSE_DEADLINE,
                _ if self.shared.writes_to_fast_log() && state.stored_beyond_index().is_some() => {
                    CLOSE_DEADLINE
                }
                _ if self.shared.setup.may_store => LEAVE_DEADLINE,
                // A read-only mount cannot replace a dead steward, and others may be slow to.
                _ => READ_LEASE,
            }
        });
        let has_left = async {
            let has_left = self.await_goodbye(deadline).await;
            if has_left {
                self.shared.outlast_abandoned_lanes().await;
            }
            has_left
        };
        if timeout(CLOSE_DEADLINE, has_left).await != Ok(true) {
            tracing::warn!("could not say goodbye, so the other mounts will take this for a crash");
            if self.shared.writes_to_fast_log() {
                tracing::error!(
                    "the volume needs its fast log until another mount or `tarn gc` has sealed this one"
                );
                return saved.and(Err(Unavailable::Unreachable));
            }
        }
        saved
    }

    /// Waits for `patience`, and for as long again whenever a steward has taken over meanwhile, since that must first recover.
    async fn await_goodbye(&self, patience: Duration) -> bool {
        loop {
            let epoch = self.shared.state.read().epoch;
            let left = self.shared.until(|state| state.writer.is_none().then_some(()));
            let has_left = timeout(patience, left).await.is_ok();
            if has_left || self.shared.state.read().epoch == epoch {
                return has_left;
            }
        }
    }

    /// Has the steward checkpoint, compact and delete now, and waits for it.
    ///
    /// That may take any time while this mount is served, but otherwise no longer than any call.
    pub async fn collect_garbage(&self) -> Result<(), Unavailable> {
        self.wake().await?;
        let (done, mut outcome) = oneshot::channel();
        self.shared.with_state(|state| {
            state.collections.push(done);
            state.send(&ToSteward::CollectGarbage);
        });
        // It is counted in looks, so that a stall of this process does not use it up.
        let mut patience = OPERATION_DEADLINE;
        // No steward will ever answer for a volume that has been rolled back or destroyed.
        while !self.shared.setup.store.is_superseded() && !patience.is_zero() {
            if let Ok(succeeded) = timeout(READ_LEASE, &mut outcome).await {
                return if succeeded == Ok(true) { Ok(()) } else { Err(Unavailable::Unreadable) };
            }
            patience = match self.shared.with_state(|state| state.is_served()) {
                true => OPERATION_DEADLINE,
                false => patience.saturating_sub(READ_LEASE),
            };
        }
        Err(Unavailable::Unreachable)
    }

    /// Fails once this mount has lost its right to write.
    pub fn check_lease(&self) -> Result<(), Unavailable> {
        self.shared
            .with_state(|state| state.lapse.as_ref().map_or(Ok(()), |_| Err(Unavailable::Lapsed)))
    }

    /// Gives up the right to write, and with it every lock, unless this mount is leaving anyway.
    pub fn lapse(&self, reason: &str) {
        self.shared.with_state(|state| {
            if state.lapse.is_none() && !state.is_leaving_for_good() {
                self.shared.lapse(state, reason);
            }
        });
    }

    /// Keeps `ino` from being reclaimed, even with no links. `None` if it is too late for that.
    pub fn keep(&self, ino: Ino) -> Option<InUse> {
        self.shared.in_use.keep(ino)
    }

    /// Also keeps the orphans that `find_held` finds when a compaction asks. It must answer well within
    /// a read lease, or this mount is suspended.
    pub fn spare_also(&self, find_held: FindHeld) {
        let _ = self.shared.in_use.find_held.set(find_held);
    }

    /// Has the steward suspend `writer`, and so find out whether it is dead, if it has fallen silent.
    pub fn suspect(&self, writer: WriterId) {
        self.shared.with_state(|state| state.send(&ToSteward::Suspect(writer)));
    }

    /// A name for a new chunk.
    pub fn new_chunk_id(&self) -> Result<ChunkId, Unavailable> {
        self.new_name().map(|(writer, number)| ChunkId { writer, number })
    }

    /// A name for a new pack. It is this mount's own until a batch puts it in the pack table.
    pub fn new_pack_id(&self) -> Result<ObjectId, Unavailable> {
        self.new_name().map(|(writer, number)| ObjectId::Pack { writer, number })
    }

    fn new_name(&self) -> Result<(WriterId, u64), Unavailable> {
        let writer =
            self.shared.with_state(|state| state.writer_id().filter(|_| state.lapse.is_none()));
        Ok((
            writer.ok_or(Unavailable::Lapsed)?,
            self.shared.next_name.fetch_add(1, Ordering::Relaxed),
        ))
    }

    /// The reader of the volume's objects.
    pub fn reader(&self) -> &Reader {
        &self.shared.reader
    }

    /// Drops from memory what can be read again from the disk cache, if there is one.
    pub fn shed_caches(&self) {
        // The recently used keys are thousands of small allocations, each of which keeps a page of
        // the heap from being given back.
        self.shared.with_state(|state| {
            state.session.iter_mut().for_each(|session| session.holdings.age(state.now));
        });
        if self.shared.setup.cache.disk.is_some() {
            self.shared.with_state(|state| state.view.index.clone()).shed_blocks();
            self.shared.reader.shed_memory();
        }
    }

    /// What the volume held at its last checkpoint.
    pub fn totals(&self) -> Totals {
        self.shared.with_state(|state| state.view.totals)
    }
}

async fn superseded(shared: &Shared) {
    while !shared.setup.store.is_superseded() {
        sleep(READ_LEASE).await;
    }
}

/// Waits for as long as a mount may take, which is longer if the store has been setting it back.
async fn give_up_mounting(shared: &Shared) -> MountError {
    let setup = &shared.setup;
    shared.signs.slots_read.stand_still_for(MOUNT_DEADLINE).await;
    // A steward that has no seat waits out the leases of those who have.
    // A mount that polls may be waiting one out too, and so may one that has found its steward stalled.
    let has_lease_to_wait = |state: &mut State| {
        state.took_office_unseated
            || state.polling.is_some()
            || state.has_found_stall && setup.may_store && setup.outwaits_stalls
    };
    if shared.with_state(has_lease_to_wait) {
        sleep(LEASE).await;
    }
    if shared.with_state(|state| state.polling.is_some()) {
        return MountError::Stuck(
            "a writer has changes that it cannot store, or its lane cannot be read".into(),
        );
    }
    let setbacks = setup.store.setbacks();
    if setbacks > 0 {
        sleep(TURN - MOUNT_DEADLINE).await;
    }
    match setup.store.setbacks() > setbacks {
        true => MountError::StoreUnreachable("it is throttling requests, or swamped".into()),
        false => MountError::Stuck(
            "the volume's earlier mounts could not be recovered, or it has no seat left".into(),
        ),
    }
}
