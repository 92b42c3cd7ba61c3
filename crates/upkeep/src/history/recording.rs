//! What each pass adds to the history in the head.

use std::collections::BTreeSet;
use std::time::Duration;

use tarn_format::{Head, History, Horizon, Manifest, ObjectId, Point, Purge, Retained};

use crate::{Changed, Revision};

/// Every swap of the head carries the recent points, and every thinning costs a GET and a PUT.
const RECENT_POINTS_MAX: usize = 8;
const RECENT_OBJECTS_MAX: usize = 32;
/// A volume that seldom changes is thinned at a change that comes this much of a window after the last thinning.
const THINNINGS_PER_WINDOW: u64 = 8;

/// The history of `head`. A volume of formats 1 to 8 is given one that keeps nothing.
pub fn history_of(head: &Head) -> History {
    head.history.as_deref().cloned().unwrap_or_else(|| {
        let mut horizon = Horizon::before(head.epoch, head.next_writer);
        // A paused volume's epoch is over, but a steward's has only begun.
        horizon.next_repack.0.0 += u64::from(head.steward.is_none());
        let fresh = head.members.iter().filter(|member| member.checkpointed_sequence == 0);
        horizon.next_packs.extend(fresh.map(|member| (member.writer, 0)));
        History::new(Duration::ZERO, 0, horizon)
    })
}

/// Notes that `revision` replaces the index `replaced`, and takes from its garbage what a point may need.
/// `head` is the last that was committed.
pub fn record(
    history: &mut History,
    head: &Head,
    (replaced, stranded): (&Manifest, &BTreeSet<ObjectId>),
    revision: &mut Revision,
) {
    if let Some(Changed { at, inodes }) = revision.changed.take() {
        let point = history.latest(replaced, stranded, at);
        (history.number, history.time) = (point.number + 1, point.until);
        if history.keep_seconds > 0 && point.time != History::UNDATED {
            history.recent.points.push(Point { next: Some((history.number, inodes)), ..point });
        }
    }
    history.horizon.follow(&head.members.iter().map(|it| it.writer).collect(), head.next_writer);
    revision.new_packs.iter().for_each(|pack| history.horizon.cover(*pack));
    if history.has_earlier_points() {
        let may_be_needed = |object: &ObjectId, _: &mut u64| {
            !matches!(object, ObjectId::Hint { .. } | ObjectId::Archive { .. })
                && !head.inherits(*object)
        };
        let retain = |(object, bytes)| Retained { object, bytes, unused_from: history.number };
        history.recent.retained.extend(revision.garbage.extract_if(.., may_be_needed).map(retain));
    }
    if history.purge == Some(Purge::Scrubbing) && revision.scrubbed_for == Some(history.purges) {
        history.purge = Some(Purge::Dropping);
    }
}

/// Whether enough has been recorded to pay for a thinning. A compaction's packs may be over the limit, so they are.
pub fn thinning_is_due(history: &History) -> bool {
    let History { recent, time, thinned_at, keep_seconds, .. } = history;
    let window = if *keep_seconds > 0 { *keep_seconds } else { History::DEFAULT_WINDOW.as_secs() };
    history.purge == Some(Purge::Dropping)
        || recent.points.len() >= RECENT_POINTS_MAX
        || recent.retained.len() >= RECENT_OBJECTS_MAX
        || recent.retained.iter().any(|it| !matches!(it.object, ObjectId::Run { .. }))
        || history.has_earlier_points()
            && time.saturating_sub(*thinned_at) / 1000 > window / THINNINGS_PER_WINDOW
}
