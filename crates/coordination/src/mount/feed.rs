//! Following every mount's changes.
//!
//! The steward tells a mount of every durable batch, once and in causal order, so a feed takes no lease. Under load
//! it does that only for a mount that has an [`Interest`], and the feeds of the others pause.

use std::sync::{Arc, Weak};

use tarn_chunks::ReadError;
use tarn_estate::Section;
use tarn_format::{Batch, BatchId, WriterId};
use tarn_index::Merge;
use tarn_store::StoreError;
use tokio::sync::mpsc;

use super::call_context::Mark;
use super::listeners::{Batches, Fed, FeedPosition, Interest, Tap};
use super::shared::{Mount, Shared};
use super::state::State;
use super::undo::Undo;
use crate::message::{ToSteward, Welcome};

/// Batches in causal order, with none left out. It ends rather than skip one.
pub struct Feed {
    batches: Batches,
    /// This mount's id, which cannot change while the feed lasts. A dormant mount has yet to be given it.
    writer: Option<WriterId>,
    shared: Weak<Shared>,
    _interest: Option<Interest>,
}

impl Mount {
    /// Every key as this mount now believes it to be, and the batches that become durable from
    /// now on. The first few of those may already be part of what it believes.
    pub async fn follow(&self) -> Result<(Merge, Feed), ReadError> {
        self.glance().await;
        self.follow_after(|_| None).await
    }

    /// The same for a reader that tells outsiders of the keys, and so waits until none is withheld. It wakes a dormant mount.
    pub async fn follow_openly(&self) -> Result<(Merge, Feed), ReadError> {
        self.wake()
            .await
            .map_err(|why| ReadError::Store(StoreError::Unavailable(why.to_string())))?;
        self.follow_after(|state| state.writer.as_ref()?.outbox.pending_mark()).await
    }

    async fn follow_after(
        &self,
        find: fn(&State) -> Option<Mark>,
    ) -> Result<(Merge, Feed), ReadError> {
        let interest = self.take_interest().await;
        let (mut feed, runs, changes, mark) = self.shared.with_state(|state| {
            let mark = find(state);
            (self.tap(state, false), state.view.index.runs(), state.view.uncheckpointed(), mark)
        });
        feed._interest = Some(interest);
        if let Some(mark) = mark
            && self.await_mark(mark).await.is_err()
        {
            // The feed ends, as it does when the link is lost.
            feed.batches = mpsc::unbounded_channel().1;
        }
        Ok((Merge::open(&self.shared.reader, &runs, changes).await?, feed))
    }

    /// What the latest batches have replaced. Call it after reading the keys that are to be taken back.
    pub fn undo(&self) -> Undo {
        self.shared.state.read().view.undo_log.undo()
    }

    /// Returns once no feed is paused, or the link is lost, after which they all end.
    pub async fn take_interest(&self) -> Interest {
        let interest = self.shared.state.read().interest.clone();
        let has_all = |state: &mut State| {
            state.say_if_all_is_wanted();
            state.session.as_ref().is_none_or(|session| !session.is_selective).then_some(())
        };
        self.shared.until(has_all).await;
        interest
    }

    /// The batches that become durable from now on. It pauses unless somebody has an interest.
    pub fn feed(&self) -> Feed {
        self.shared.with_state(|state| self.tap(state, false))
    }

    /// The same, but once its reader has [said where it is](Self::note_followed), a batch comes as soon as it is previewed.
    /// The feed ends if such a batch may never be stored.
    pub fn early_feed(&self) -> Feed {
        self.shared.with_state(|state| self.tap(state, true))
    }

    /// The same, but an heir's begins where its predecessor last [said that it was](Self::note_followed). It also
    /// returns whether some batches since then are missing.
    pub fn resume_feed(&self) -> (Feed, bool) {
        self.shared.with_state(|state| match state.inherited_feed.take() {
            Some((batches, has_gap)) => (self.feed_of(state, batches), has_gap),
            None => (self.tap(state, true), false),
        })
    }

    /// Where a feed is, among the durable batches, once it has given all that it has now.
    pub fn feed_position(&self) -> FeedPosition {
        self.shared.state.read().published.clone()
    }

    /// Notes how far the reader of [`Self::resume_feed`] has acted on it, if that matters to anybody.
    pub fn note_followed(&self, position: Option<FeedPosition>) {
        self.shared.with_state(|state| {
            state.followed = position;
            state.record_followed();
            state.say_if_all_is_wanted();
        });
    }

    fn tap(&self, state: &mut State, is_early: bool) -> Feed {
        state.taps.retain(Tap::is_open);
        let (tap, batches) = Tap::new(is_early);
        for session in state.session.iter().filter(|_| is_early) {
            session.previews.in_order().iter().for_each(|batch| _ = tap.tell(Fed::now(batch)));
        }
        if state.session.as_ref().is_some_and(|session| session.is_selective) {
            tap.tell(Fed::Pause);
        }
        state.taps.push(tap);
        self.shared.progress.notify_waiters();
        self.feed_of(state, batches)
    }

    fn feed_of(&self, state: &State, batches: Batches) -> Feed {
        Feed {
            batches,
            writer: state.writer_id(),
            shared: Arc::downgrade(&self.shared),
            _interest: None,
        }
    }
}

impl State {
    pub(super) fn wants_all(&self) -> bool {
        // An heir has yet to find its predecessor's watches.
        Arc::strong_count(&self.interest.0) > 1 || self.followed.is_some()
    }

    pub(super) fn say_if_all_is_wanted(&mut self) {
        let is_wanted = self.wants_all();
        if let Some(session) = self.session.as_mut().filter(|it| it.wants_all != is_wanted) {
            session.wants_all = is_wanted;
            session.sender.send(&ToSteward::WantsAll(is_wanted));
        }
        let has_watches = self.followed.is_some();
        if let Some(session) = self.session.as_mut().filter(|it| it.has_watches != has_watches) {
            session.has_watches = has_watches;
            session.sender.send(&ToSteward::HasWatches(has_watches));
        }
    }

    pub(super) fn record_followed(&self) {
        match &self.followed {
            Some(position) => self.estate.put(Section::Followed, (), || position),
            None => self.estate.remove(Section::Followed, ()),
        }
    }

    /// Ends the feeds at a welcome, since what has become durable without a link is never published to this mount.
    pub(super) fn restart_feeds(&mut self, welcome: &Welcome) {
        let checkpointed = welcome.watermarks.iter();
        let checkpointed =
            checkpointed.map(|it| BatchId { writer: it.writer, sequence: it.sequence });
        if self.is_waking() {
            // The gap is dated from the start of the sleep, so that a watch whose own call has woken the mount has missed nothing.
            let gap = Some(self.now - self.fell_asleep_at);
            self.taps.retain(|tap| tap.tell(Fed::Resumption { gap }));
        } else {
            self.taps.clear();
        }
        if !welcome.keeps_view {
            self.published = FeedPosition::default();
            self.published.pass(checkpointed.clone());
        }
        self.published.pass(welcome.tail.iter().map(|durable| durable.batch.id));
        if self.generation == 0 || !self.is_mounting() || self.has_woken() {
            return;
        }
        let followed = self.followed.as_ref().unwrap_or(&self.published);
        let missed = welcome.tail.iter().filter(|durable| !followed.has_passed(durable.batch.id));
        let mut of_others = checkpointed.filter(|batch| batch.writer != welcome.writer);
        let (tap, batches) = Tap::new(true);
        let is_whole = tap.pass(&Vec::from_iter(missed.cloned()))
            && of_others.all(|it| followed.has_passed(it));
        self.taps.push(tap);
        self.inherited_feed = Some((batches, !is_whole));
    }
}

impl Feed {
    /// The next batch; `None` if some were missed, through slowness or a change of link.
    pub async fn next(&mut self) -> Option<Arc<Batch>> {
        loop {
            match self.receive().await? {
                Fed::Batch(batch, _) => return Some(batch),
                Fed::Pause | Fed::Resumption { gap: None } => {}
                Fed::Resumption { gap: Some(_) } => self.batches = mpsc::unbounded_channel().1,
            }
        }
    }

    /// The same for a reader that has no interest, and so must know of pauses.
    pub async fn receive(&mut self) -> Option<Fed> {
        let (fed, _) = self.batches.recv().await?;
        self.writer = self.writer.or_else(|| self.shared.upgrade()?.state.read().writer_id());
        Some(fed)
    }

    /// Whether this mount made `batch`.
    pub fn is_own(&self, batch: &Batch) -> bool {
        self.writer == Some(batch.id.writer)
    }
}
