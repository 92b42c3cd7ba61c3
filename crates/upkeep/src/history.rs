//! Keeping earlier indexes, and the objects that they need.
//!
//! What a pass replaces is *retained* in the head, and not listed as garbage. That costs no request. Now and then a
//! *thinning* moves the recent points into the archive, drops some points, and makes garbage of what only those needed.
//! So no head has ever listed as garbage what a point needs, and whoever deletes need know nothing of history.
//!
//! It is always safe to forget a retained object. A compaction then finds it as a leak, and it is retained again.

mod reclaimable;
mod recording;
mod thinning;
mod undo;

use std::collections::BTreeSet;

use tarn_chunks::ReadError;
use tarn_format::{Framing, Head, History, Manifest, Millis, ObjectId, Purge, Timeline};
use tarn_store::{Created, Store, Urgency};
use tokio::time::sleep;

pub use self::reclaimable::reclaimable_bytes;
pub use self::recording::{history_of, record, thinning_is_due};
pub use self::thinning::history_bytes_max;
use crate::audit::{Findings, LastUser};
use crate::holders::Holders;
use crate::policy::REREAD_PAUSES;
use crate::{Upkeep, UpkeepError};

/// An archive that still cannot be read when the head has this many points is given up, lest the head grow for ever.
const UNARCHIVED_POINTS_MAX: usize = 256;

/// Gives a history to a head of formats 1 to 8. Nobody knows when such a volume last changed, so its point is of now.
/// So is the index of a volume that has no lanes to read, if that is undated.
pub fn begin_history(head: &mut Head, store: &Store) {
    if head.history.is_none() || !head.is_dated() && head.is_all_checkpointed() {
        head.history = Some(Box::new(History { time: store.clock(), ..history_of(head) }));
    }
}

/// All the earlier points of `history`.
pub async fn read_timeline(
    store: &Store,
    framing: &Framing,
    history: &History,
) -> Result<Timeline, ReadError> {
    let mut timeline = Timeline::default();
    if let Some(object) = history.archive {
        let stored = store.read_if_present(&object.to_string()).await.map_err(ReadError::Store)?;
        let bytes = stored.ok_or(ReadError::Missing(object))?.bytes;
        timeline = Timeline::decode(framing, object, &bytes)
            .map_err(|why| ReadError::Damaged(object, why))?;
    }
    timeline.points.extend_from_slice(&history.recent.points);
    timeline.retained.extend_from_slice(&history.recent.retained);
    Ok(timeline)
}

/// What a thinning wrote.
pub struct Thinned {
    /// The history that it started from.
    before: History,
    archive: Option<ObjectId>,
    archived_bytes: u64,
    at: Millis,
    was_crowded: bool,
    garbage: Vec<ObjectId>,
}

impl Upkeep {
    /// Thins the points of a volume whose index is `manifest`, and archives those that remain.
    pub async fn thin(
        &self,
        history: History,
        manifest: &Manifest,
    ) -> Result<Thinned, UpkeepError> {
        let mut timeline = self.timeline_to_thin(&history).await?;
        // A gateway may date the replies, so a point goes only once this machine's clock agrees.
        let at = *self.destination.store.clocks().start();
        let owed = undo::owed(&self.destination.store, &timeline.points, &history, at).await?;
        let was_crowded = thinning::thin(&mut timeline, &history, manifest, &owed, at).await;
        let mut garbage = match self.give_up_unneeded(&mut timeline, manifest).await {
            Err(UpkeepError::Read(error @ (ReadError::Missing(_) | ReadError::Damaged(..))))
                if !timeline.points.is_empty() =>
            {
                tracing::warn!(
                    "keeping all that is retained, since the index cannot be read: {error}"
                );
                Vec::new()
            }
            outcome => outcome?,
        };
        garbage.extend(history.archive);
        let (archive, archived_bytes) = self.archive(&timeline).await?;
        Ok(Thinned { before: history, archive, archived_bytes, at, was_crowded, garbage })
    }

    /// Takes from `timeline` what neither its points nor the index `manifest` need. A failure changes nothing.
    async fn give_up_unneeded(
        &self,
        timeline: &mut Timeline,
        manifest: &Manifest,
    ) -> Result<Vec<ObjectId>, UpkeepError> {
        let holders = Holders::of(&timeline.points);
        let all = BTreeSet::from_iter(timeline.retained.iter().map(|it| it.object));
        // An object may have been retained twice, and is needed if either entry says so.
        let needed = timeline.retained.iter().filter(|it| !holders.needing(it).is_empty());
        let unneeded = &all - &needed.map(|it| it.object).collect();
        // Only a rollback brings objects back into use. What it got wrong is put right long before it falls due.
        let has_undo = timeline.points.iter().any(|point| point.is_before_rollback);
        let suspects = if has_undo { &all } else { &unneeded };
        let Findings { misfiled, doubtful, damage } =
            self.audit.check(timeline, manifest, suspects).await?;
        if let Some(error) = damage.first() {
            tracing::warn!("keeping the packs from before a point that cannot be read: {error}");
        }
        for (object, user) in &misfiled {
            tracing::error!(
                ?user,
                "keeping object {object}, which was due for deletion but is in use"
            );
        }
        timeline.retained.retain_mut(|retained| match misfiled.get(&retained.object) {
            Some(LastUser::Present) => false,
            Some(LastUser::Point(number)) => {
                retained.unused_from = retained.unused_from.max(number + 1);
                true
            }
            None => doubtful.contains(&retained.object) || !holders.needing(retained).is_empty(),
        });
        Ok(unneeded
            .difference(&doubtful)
            .copied()
            .filter(|object| !misfiled.contains_key(object))
            .collect())
    }

    /// All the points, or only the recent ones if the archive is lost and has to be given up.
    async fn timeline_to_thin(&self, history: &History) -> Result<Timeline, UpkeepError> {
        let must_go_on =
            history.purge.is_some() || history.recent.points.len() >= UNARCHIVED_POINTS_MAX;
        let mut pauses = REREAD_PAUSES.into_iter();
        loop {
            let error = match self.timeline(history).await {
                Err(error @ (ReadError::Missing(_) | ReadError::Damaged(..)))
                    if must_go_on || history.keep_seconds == 0 =>
                {
                    error
                }
                outcome => return Ok(outcome?),
            };
            if let Some(pause) = pauses.next() {
                sleep(pause).await;
            } else if must_go_on || !undo::may_be_owed(&self.destination.store).await? {
                tracing::error!("the older points of the history are lost: {error}");
                return Ok(history.recent.clone());
            } else {
                return Err(error.into());
            }
        }
    }

    pub(crate) async fn timeline(&self, history: &History) -> Result<Timeline, ReadError> {
        read_timeline(&self.destination.store, self.reader.framing(), history).await
    }

    /// Stores `timeline` unless it is empty. Gives its name, and its size together with what it keeps.
    pub(crate) async fn archive(
        &self,
        timeline: &Timeline,
    ) -> Result<(Option<ObjectId>, u64), UpkeepError> {
        if timeline.points.is_empty() {
            return Ok((None, 0));
        }
        let (destination, framing) = (&self.destination, self.reader.framing());
        let object =
            ObjectId::Archive { epoch: destination.epoch, number: destination.host.random() };
        let body = timeline.encode(framing, object);
        Timeline::decode(framing, object, &body)
            .map_err(|why| UpkeepError::Unreadable(object, why))?;
        let bytes = body.len() as u64 + timeline.retained.iter().map(|it| it.bytes).sum::<u64>();
        match destination.store.create(&object.to_string(), body, Urgency::Background).await? {
            Created::Won => Ok((Some(object), bytes)),
            Created::Taken(_) => Err(UpkeepError::NameTaken(object)),
        }
    }
}

impl Thinned {
    /// Puts the result under what has been recorded in `history` since, and gives what then becomes garbage.
    pub fn apply(self, history: &mut History) -> Vec<ObjectId> {
        history.recent.points.drain(..self.before.recent.points.len());
        history.recent.retained.drain(..self.before.recent.retained.len());
        (history.archive, history.archived_bytes) = (self.archive, self.archived_bytes);
        // The last point's time may be by a clock that is ahead, and must not leave a thinning due.
        history.thinned_at = self.at.max(self.before.time);
        let is_in_window = |at: &Millis| self.at.abs_diff(*at) / 1000 < history.keep_seconds;
        history.crowded_at =
            self.was_crowded.then_some(self.at).or(history.crowded_at.filter(is_in_window));
        if (self.before.purges, self.before.purge) == (history.purges, Some(Purge::Dropping)) {
            (history.purge, history.crowded_at) = (None, None);
        }
        self.garbage
    }
}
