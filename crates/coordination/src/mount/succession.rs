//! Carrying on as the same writer in another process, the *heir*.
//!
//! The [estate](tarn_estate) has the outbox, and every segment from before it is sent. So the heir sends the same segments to the
//! same slots, and joins as if the link had broken. It claims no lease, and therefore offers all that is not durable. If the
//! writer has been suspended meanwhile, it resumes or lapses like any other. No steward can tell it from its predecessor.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use tarn_estate::{Entry, Estate, Id, Section, Unreadable};
use tarn_format::{BatchId, Ino, Key, LooseBatch, Seat, Term, WriterId};
use tarn_host::{HostRef, Moment, Secret};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::in_use::Stake;
use super::outbox::{Loss, Outbox};
use super::own_lane::{Contents, OwnLane};
use super::shared::{Mount, Shared};
use super::state::{EarlierLoss, State, Stop};
use super::writer::{Life, Writer};
use crate::head::{self, Precedence};
use crate::message::{GENERATION_SHIFT, Stored};
use crate::news::News;
use crate::timing::{GRACE, HEARTBEAT, LEASE};
use crate::{MountError, steward};

/// How often a lapse may end.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
#[rustfmt::skip]
enum Revivals {
    #[n(0)] Never,
    #[n(1)] Once,
    #[n(2)] Always,
}

/// What outlasts a writer id.
#[derive(Encode, Decode)]
#[rustfmt::skip]
struct Standing {
    #[n(0)] generation: u64,
    #[n(1)] lapse: Option<String>,
    #[n(2)] lost: BTreeMap<Ino, Loss>,
    #[n(3)] revivals: Revivals,
    #[n(4)] life: Life,
    #[n(5)] spells: u64,
    #[n(6)] lost_earlier: BTreeMap<Ino, EarlierLoss>,
    #[n(7)] dropped: BTreeSet<Ino>,
    #[n(8)] dead: BTreeSet<WriterId>,
    #[n(9)] secret: Secret,
    #[n(11)] lost_changes: Option<Vec<ByteVec>>,
    #[n(12)] is_loss_told: Option<bool>,
    #[n(13)] is_expelled: Option<bool>,
    #[n(14)] first_writer: Option<WriterId>,
    #[n(15)] stop: Option<Stop>,
    #[n(16)] stops_ended: Option<u64>,
    #[n(30)] term: Option<Term>,
    #[n(55)] lost_commits: Option<Vec<(Ino, u64)>>,
}

#[derive(Encode, Decode)]
#[rustfmt::skip]
struct WriterRecord {
    #[n(0)] open_id: BatchId,
    #[n(1)] seat: Seat,
    #[n(2)] inodes_created: u32,
    #[n(3)] stamp: u64,
    #[n(4)] settled_slot: u64,
    /// If it is suspended, its last batch whose call had returned by then.
    #[n(5)] promised_by_suspension: Option<u64>,
    #[n(6)] first_new_writer: Option<WriterId>,
    #[n(7)] running_at: Duration,
    #[n(8)] changed_at: Option<Duration>,
    #[n(9)] answered_at: Duration,
    /// Its last batch whose call may have returned.
    #[n(10)] promised: Option<u64>,
}

/// What [`Mount::bequeath_copies`] has done. Dropping it undoes that.
struct BequeathedCopies {
    shared: Arc<Shared>,
    _entry: Entry,
}

impl Drop for BequeathedCopies {
    fn drop(&mut self) {
        self.shared.signs.has_stopped_keeping.store(false, Ordering::SeqCst);
    }
}

pub(super) fn is_heir(estate: &Estate) -> bool {
    estate.peek_one::<Standing>(Section::Standing).is_some()
}

/// Waits for an heir's first `contact` with the store, and keeps recording that the heir is running, since an outage must
/// not count as a pause. Also returns the last such moment. It stops after a pause that outlasts the write lease.
pub(super) async fn record_attempt<T>(
    estate: &Estate,
    host: &HostRef,
    contact: impl Future<Output = T>,
) -> (T, Option<Moment>) {
    let mut running_at = None;
    let recording = async {
        let record = || estate.peek_one::<WriterRecord>(Section::Writer);
        while let (Some(record), now) = (record(), host.now())
            && now - running_at.unwrap_or(Moment(record.running_at)) <= LEASE
        {
            estate.put(Section::Writer, (), || WriterRecord { running_at: now.0, ..record });
            running_at = Some(now);
            tokio::time::sleep(HEARTBEAT).await;
        }
        std::future::pending().await
    };
    let outcome =
        tokio::select! { biased; never = recording => never, outcome = contact => outcome };
    (outcome, running_at)
}

impl Mount {
    /// Whether this is an heir that has yet to [finish inheriting](Self::finish_inheriting).
    pub fn is_inheriting(&self) -> bool {
        self.shared.in_use.is_inheriting()
    }

    /// Records all that an heir needs, in an estate that may only just have begun to be kept.
    pub fn bequeath(&self) {
        self.shared.with_state(|state| {
            state.record_standing();
            state.record_followed();
            state.close_open_batch();
            state.record_outbox();
            let Some(writer) = &mut state.writer else { return };
            writer.lane.record(&state.estate);
            let mut news = BTreeMap::from_iter(writer.unannounced.clone());
            let gathered = news.entry(writer.outbox.gathered_from()).or_default();
            gathered.files.extend(&writer.changed_files);
            gathered.given_away.extend(&writer.given_away);
            gathered.is_for_all |= writer.has_news_for_all;
            let _whole = state.estate.together();
            writer.recorded_news.clear();
            news.into_iter()
                .for_each(|(first, news)| writer.record_news(&state.estate, first, news));
        });
    }

    /// Leaves an heir the second copies that this mount keeps for others, and answers for no more until the result is dropped.
    pub async fn bequeath_copies(&self) -> impl Send + use<> {
        let (shared, (asker, answer)) = (self.shared.clone(), oneshot::channel());
        let mut bequeathed = BequeathedCopies { shared, _entry: Entry::default() };
        self.shared.signs.has_stopped_keeping.store(true, Ordering::SeqCst);
        self.shared.tell_steward(steward::Event::Copies(asker));
        // A steward that is stuck must not keep its daemon from being replaced.
        let mut copies = timeout(GRACE, answer).await.ok().and_then(Result::ok).unwrap_or_default();
        bequeathed._entry = self.shared.with_state(|state| {
            copies.extend(state.kept.in_order());
            state.estate.hold(Section::Copies, (), || (state.generation, copies))
        });
        bequeathed
    }

    /// Fails if an heir would find another volume than this mount's.
    pub async fn require_same_volume(&self) -> Result<(), MountError> {
        let is_same = match head::read(&self.shared.setup, Precedence::Last, GRACE).await {
            Ok((current, _)) => current.head.secret == self.shared.state.read().secret,
            Err(_) => !self.shared.setup.store.is_superseded(),
        };
        is_same.then_some(()).ok_or(MountError::Overslept)
    }

    /// How many processes have been this mount before this one.
    pub fn generation(&self) -> u64 {
        self.shared.state.read().generation
    }

    /// The stake of a file that a predecessor had open for writing, or `locked`, in `life`.
    pub fn inherit_stake(&self, life: Life, locked: Option<Ino>) -> Stake {
        self.shared.with_state(|state| match state.lapse.is_none() && state.life == life {
            true => self.shared.in_use.stake(locked),
            false => self.shared.in_use.forfeited_stake(locked),
        })
    }

    /// Says that this mount now knows of all that its programs hold. Until then an heir lets no orphan go, and wants every alert.
    pub fn finish_inheriting(&self) {
        self.shared.with_state(|state| {
            self.shared.in_use.finish_inheriting();
            self.shared.in_use.tell_of_all().inspect(|open| state.send(open));
            (state.inherited_stake, state.inherited_feed) = (None, None);
            state.alert(None, Vec::new());
            // Only now is it known whether a lapse has taken any lock.
            state.end_spell_unless_spared(&self.shared.in_use);
            state.record_standing();
            state.revive_if_served(&self.shared.in_use);
        });
    }
}

impl Shared {
    /// Takes over what a predecessor has left. Its programs had a lock or a file open for writing if it `had_stakes`.
    pub(super) fn inherit(self: &Arc<Self>, had_stakes: bool) -> Result<(), Unreadable> {
        let state = &mut *self.state.write();
        let Some(standing) = state.estate.take_one::<Standing>(Section::Standing)? else {
            return Ok(());
        };
        let (spells, revivals, lost_changes, is_loss_told, is_expelled, lost_commits);
        let stops_ended;
        Standing {
            generation: state.generation,
            lapse: state.lapse,
            lost: state.lost,
            revivals,
            life: state.life,
            spells,
            lost_earlier: state.lost_earlier,
            dropped: state.dropped,
            dead: state.dead,
            secret: state.secret,
            term: state.term,
            lost_changes,
            is_loss_told,
            is_expelled,
            first_writer: state.first_writer,
            lost_commits,
            stop: state.stop,
            stops_ended,
        } = standing;
        state.stops_ended = stops_ended.unwrap_or_default();
        state.lost_commits = lost_commits.unwrap_or_default();
        state.is_loss_told = is_loss_told.unwrap_or(true);
        state.is_expelled = is_expelled.unwrap_or_default();
        state.is_revival_asked = revivals == Revivals::Once;
        state.revives_unasked = revivals == Revivals::Always;
        state.lost_changes = match lost_changes {
            Some(keys) => keys.iter().map(|key| Key::from_bytes(key)).collect(),
            None => {
                let lost = state.lost.iter().filter(|(_, loss)| **loss > Loss::Lock);
                lost.map(|(ino, _)| Key::first_of(*ino)).collect()
            }
        };
        state.spells.send_replace(spells);
        // A daemon of release 0.2.0 leaves an earlier one's entry as it is.
        let copies = state.estate.take_one::<(u64, Vec<LooseBatch>)>(Section::Copies)?;
        state.kept.add(copies.filter(|it| it.0 == state.generation).unwrap_or_default().1);
        state.estate.remove(Section::Copies, ());
        state.generation += 1;
        state.link_number = state.generation << GENERATION_SHIFT;
        state.record_standing();
        state.followed = state.estate.take_one(Section::Followed)?;
        state.inherited_stake = had_stakes.then(|| self.in_use.stake(None));
        self.in_use.begin_inheriting();
        match state.estate.take_one(Section::Writer)? {
            Some(record) => self.inherit_writer(state, record),
            None => Ok(()),
        }
    }

    fn inherit_writer(
        self: &Arc<Self>,
        state: &mut State,
        record: WriterRecord,
    ) -> Result<(), Unreadable> {
        let (estate, now) = (&state.estate, state.now);
        // All is decoded first, since a failure must remove no entry.
        let batches = estate.take::<LooseBatch>(Section::Batch)?;
        let mut commits = estate.take(Section::Commits)?;
        let (settled, segments) =
            (estate.take::<Stored>(Section::Stored)?, estate.take::<Contents>(Section::Segment)?);
        let news = estate.take::<News>(Section::News)?;
        if self.setup.may_store {
            self.setup.store.suspect_unanswered();
        }
        let mut writer = Writer {
            inodes_created: record.inodes_created,
            outbox: Outbox::new(record.open_id),
            lane: OwnLane::after(record.settled_slot),
            promised_by_suspension: record.promised_by_suspension.unwrap_or(0),
            is_suspended: record.promised_by_suspension.is_some(),
            ..Writer::new(record.open_id.writer, record.seat)
        };
        writer.inherited_through = record.open_id.sequence - 1;
        writer.last_told = writer.inherited_through;
        writer.outbox.promised =
            record.promised_by_suspension.or(record.promised).unwrap_or(writer.inherited_through);
        for (id @ Id(ticket, _), loose) in batches {
            let pending = writer.outbox.inherit(now, ticket, loose);
            pending.entry = estate.adopt(Section::Batch, id);
            if let Some(commits) = commits.remove(&id) {
                pending.commits = commits;
                pending.commits_entry = estate.adopt(Section::Commits, id);
            }
        }
        if !self.setup.may_store {
            writer.outbox.abandon_carried();
        }
        for (id, stored) in settled {
            writer.lane.inherit(stored, estate.adopt(Section::Stored, id));
        }
        let mut in_lane = BTreeSet::new();
        for contents in segments.into_values() {
            in_lane.extend(contents.batches.iter().map(|loose| loose.batch.id));
            self.send_segment((now, estate), &mut writer, contents, (1, 1));
        }
        writer.outbox.closed_mut().for_each(|it| it.in_lane = in_lane.contains(&it.loose.batch.id));
        for (id @ Id(sequence, _), news) in news {
            writer.unannounced.push_back((sequence, news));
            writer.recorded_news.push_back((sequence, estate.adopt(Section::News, id)));
        }
        self.liveness.lock().inherit(Moment(record.answered_at));
        (state.view.stamp, state.first_new_writer) = (record.stamp, record.first_new_writer);
        // So the time without a process that was running counts as a pause, and lapses the mount if it was too long.
        (state.now, state.changed_at) = (Moment(record.running_at), record.changed_at.map(Moment));
        state.writer = Some(writer);
        Ok(())
    }
}

impl State {
    pub(super) fn record_standing(&self) {
        self.estate.put(Section::Standing, (), || Standing {
            generation: self.generation,
            lapse: self.lapse.clone(),
            lost: self.lost.clone(),
            revivals: match (self.is_revival_asked, self.revives_unasked) {
                (true, _) => Revivals::Once,
                (false, true) => Revivals::Always,
                (false, false) => Revivals::Never,
            },
            life: self.life,
            // An heir does not inherit a doubt, so to it those changes are lost.
            spells: *self.spells.borrow() + u64::from(self.doubt.is_some()),
            lost_earlier: self.lost_earlier.clone(),
            dropped: self.dropped.clone(),
            dead: self.dead.clone(),
            secret: self.secret,
            term: self.term,
            is_loss_told: Some(self.is_loss_told),
            is_expelled: Some(self.is_expelled),
            first_writer: self.first_writer,
            stop: self.stop.clone(),
            stops_ended: Some(self.stops_ended),
            lost_commits: Some(self.lost_commits.clone()),
            lost_changes: Some(
                self.lost_changes.iter().map(|key| key.as_bytes().to_vec().into()).collect(),
            ),
        });
    }

    /// Records the batches that have come since the last call. None of them may have been sent or shown to anybody.
    pub(super) fn record_outbox(&mut self) {
        if !self.estate.is_kept() {
            return;
        }
        let estate = self.estate.clone();
        let _whole = estate.together();
        let closed = self.writer.iter_mut().flat_map(|writer| writer.outbox.closed_mut().rev());
        for pending in closed.take_while(|pending| !pending.entry.is_kept()) {
            pending.entry = estate.hold(Section::Batch, pending.ticket, || &pending.loose);
            if !pending.commits.is_empty() {
                pending.commits_entry =
                    estate.hold(Section::Commits, pending.ticket, || &pending.commits);
            }
        }
        self.record_writer();
    }

    pub(super) fn record_writer(&mut self) {
        let Some(writer) = &mut self.writer else { return self.estate.remove(Section::Writer, ()) };
        self.estate.put(Section::Writer, (), || WriterRecord {
            open_id: writer.outbox.open_id(),
            seat: writer.seat,
            inodes_created: writer.inodes_created,
            stamp: self.view.stamp,
            settled_slot: writer.lane.settled_slot(),
            promised_by_suspension: writer.is_suspended.then_some(writer.promised_by_suspension),
            promised: Some(writer.outbox.promised),
            first_new_writer: self.first_new_writer,
            running_at: self.now.0,
            changed_at: self.changed_at.map(|at| at.0),
            answered_at: self.liveness.lock().answered_at().0,
        });
        let oldest = writer.unannounced.front().map_or(writer.outbox.gathered_from(), |it| it.0);
        while writer.recorded_news.pop_front_if(|(sequence, _)| *sequence < oldest).is_some() {}
    }
}

impl Writer {
    /// Records `news`, which is about the batch `sequence`.
    pub(super) fn record_news(&mut self, estate: &Estate, sequence: u64, news: News) {
        if !news.is_empty() {
            self.recorded_news.push_back((sequence, estate.hold(Section::News, sequence, || news)));
        }
    }
}
