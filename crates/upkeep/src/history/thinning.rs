//! Which points to keep. Nothing here can harm a point that stays.

use std::collections::BTreeSet;

use tarn_format::{History, InodeRanges, Manifest, Millis, Point, Timeline};
use tarn_index::stored_bytes;
use tokio::task::yield_now;

use crate::changed::RANGES_MAX;
use crate::holders::Holders;

/// A point is dropped if the points on either side of it are closer together than this fraction of their age.
const GAPS_PER_AGE: u64 = 30;
/// None is before this age, so that whoever has just picked a point from the list gets that very one.
const AGE_MIN: Millis = 300_000;
/// Thinning by age leaves under half as many of a day. This is for long windows, and clocks that have jumped.
const POINTS_MAX: usize = 1000;
const SPARE_BYTES: u64 = 1_000_000_000;
/// While there is too little room, each round drops up to this fraction of the points.
const ROUNDS_TO_EMPTY: usize = 32;

/// The most that the earlier `points` may keep, if the index is now `manifest`.
///
/// By default that follows the most that was live at any of them. Were it to follow what is live now,
/// `rm -rf` would take with it the points that could undo it.
pub fn history_bytes_max(history: &History, points: &[Point], manifest: &Manifest) -> u64 {
    let live_bytes = |Manifest { runs, totals, .. }: &Manifest| {
        let in_packs =
            totals.stored_bytes.saturating_sub(totals.freed_bytes).max(totals.live_bytes);
        in_packs + runs.iter().map(stored_bytes).sum::<u64>()
    };
    let most =
        points.iter().map(|point| live_bytes(&point.manifest)).fold(live_bytes(manifest), u64::max);
    history.bytes_max.unwrap_or(2 * most + SPARE_BYTES)
}

/// Drops points, and returns whether any went for want of room. Only a purge takes those whose numbers are `owed`,
/// and what they need leaves the others no less room.
pub(super) async fn thin(
    timeline: &mut Timeline,
    history: &History,
    manifest: &Manifest,
    owed: &BTreeSet<u64>,
    now: Millis,
) -> bool {
    drop_points(&mut timeline.points, |earlier, point, later| {
        if owed.contains(&point.number) {
            return history.purge.is_some();
        }
        let next = later.map_or(point.until, |later| later.time);
        let age = now.saturating_sub(next);
        let is_close =
            |earlier: &Point| age >= AGE_MIN && next.abs_diff(earlier.time) < age / GAPS_PER_AGE;
        history.purge.is_some()
            || now.saturating_sub(point.until) / 1000 >= history.keep_seconds
            || !point.is_before_rollback && earlier.is_some_and(is_close)
    });
    let (bytes_max, count) =
        (history_bytes_max(history, &timeline.points, manifest), timeline.points.len());
    loop {
        let Shares { bytes, owed_bytes, each } = shares(timeline, owed);
        if bytes - owed_bytes <= bytes_max && timeline.points.len() <= POINTS_MAX + owed.len() {
            return timeline.points.len() < count;
        }
        let dearest = dearest(&timeline.points, &each, owed, now);
        drop_points(&mut timeline.points, |_, point, _| dearest.contains(&point.number));
        // The leases' messages share the thread.
        yield_now().await;
    }
}

/// `goes` is given the last point that has stayed, a point, and the next.
fn drop_points(
    points: &mut Vec<Point>,
    goes: impl Fn(Option<&Point>, &Point, Option<&Point>) -> bool,
) {
    let mut rest = std::mem::take(points).into_iter().peekable();
    while let Some(point) = rest.next() {
        if !goes(points.last(), &point, rest.peek()) {
            points.push(point);
        } else if let Some(earlier) = points.last_mut() {
            let first_step = earlier.next.take().filter(|(number, _)| *number == point.number);
            earlier.next = first_step.zip(point.next).map(|((_, first), (number, second))| {
                (
                    number,
                    InodeRanges::from_iter(first.iter().chain(second.iter()))
                        .rounded_up(RANGES_MAX),
                )
            });
        }
    }
}

struct Shares {
    /// What the points need.
    bytes: u64,
    /// How much of that the points which must stay need.
    owed_bytes: u64,
    /// Each point's share of the rest, if every object is divided among those that need it.
    each: Vec<f64>,
}

fn shares(Timeline { points, retained }: &Timeline, owed: &BTreeSet<u64>) -> Shares {
    let (holders, mut steps) = (Holders::of(points), vec![0.0; points.len() + 1]);
    let staying = Vec::from_iter((0..points.len()).filter(|it| owed.contains(&points[*it].number)));
    let (mut bytes, mut owed_bytes) = (0, 0);
    for retained in retained {
        let needing = holders.needing(retained);
        if needing.is_empty() {
            continue;
        }
        bytes += retained.bytes;
        if staying.iter().any(|position| needing.contains(position)) {
            owed_bytes += retained.bytes;
        } else {
            let share = retained.bytes as f64 / needing.len() as f64;
            steps[needing.start] += share;
            steps[needing.end] -= share;
        }
    }
    (1..steps.len()).for_each(|position| steps[position] += steps[position - 1]);
    Shares { bytes, owed_bytes, each: steps }
}

/// The numbers of the points that cost most for the gap, against its age, that their going would leave.
fn dearest(points: &[Point], shares: &[f64], owed: &BTreeSet<u64>, now: Millis) -> Vec<u64> {
    let price = |position: usize| {
        let next = points.get(position + 1).map_or(points[position].until, |later| later.time);
        let gap = next.abs_diff(points[position.saturating_sub(1)].time);
        (shares[position] + 1.0) * (now.abs_diff(next) + gap + 1) as f64 / (gap + 1) as f64
    };
    let mut positions: Vec<_> = (0..points.len()).collect();
    positions.retain(|position| !owed.contains(&points[*position].number));
    positions.sort_by(|one, other| price(*other).total_cmp(&price(*one)));
    positions.sort_by_key(|position| points[*position].is_before_rollback);
    positions.truncate(points.len().div_ceil(ROUNDS_TO_EMPTY));
    positions.into_iter().map(|position| points[position].number).collect()
}

#[cfg(test)]
mod tests {
    use tarn_format::{Epoch, Horizon, Ino, ObjectId, Retained, WriterId};

    use super::*;

    const DAY: Millis = 24 * 3600 * 1000;
    const GB: u64 = 1_000_000_000;
    const NONE: &BTreeSet<u64> = &BTreeSet::new();

    fn history() -> History {
        History::new(History::DEFAULT_WINDOW, 0, Horizon::default())
    }

    /// Adds a point in which one pack of `bytes` is all that is live, and after which that is dead.
    fn push(timeline: &mut Timeline, number: u64, (time, until): (Millis, Millis), bytes: u64) {
        let mut point = Point { number, time, until, ..Point::default() };
        point.horizon = Horizon::before(Epoch(number + 1), WriterId(0));
        point.next = Some((number + 1, [Ino(number)].into_iter().collect()));
        point.manifest.totals.stored_bytes = bytes;
        timeline.points.push(point);
        let object = ObjectId::Repack { epoch: Epoch(number), number: 0 };
        timeline.retained.extend((bytes > 0).then_some(Retained {
            object,
            bytes,
            unused_from: number + 1,
        }));
    }

    #[tokio::test]
    async fn two_busy_days_leave_a_few_hundred_points_whose_gaps_follow_their_age() {
        let (mut timeline, count) = (Timeline::default(), 2 * DAY / 10_000);
        for number in 0..count {
            let now = (number + 1) * 10_000;
            push(&mut timeline, number, (now - 10_000, now), 0);
            if number % 8 == 7 {
                assert!(!thin(&mut timeline, &history(), &Manifest::default(), NONE, now).await);
            }
        }
        let points = &timeline.points;
        assert!((150..POINTS_MAX / 2).contains(&points.len()), "{}", points.len());
        assert!((DAY..DAY + DAY / 25).contains(&points[0].until));
        for pair in points.windows(2) {
            assert!(
                pair[1].time - pair[0].time <= 10_000.max((2 * DAY - pair[1].time) / GAPS_PER_AGE)
            );
        }
        let changes = timeline.changes_between(points[0].number, count).unwrap();
        assert!(changes.iter().eq(std::iter::once(points[0].number..count)));
    }

    #[tokio::test]
    async fn a_large_tree_that_stood_for_a_week_outlives_its_removal_by_the_window() {
        let mut timeline = Timeline::default();
        push(&mut timeline, 0, (0, 7 * DAY), 30 * GB);
        for (now, count) in [(8 * DAY - 1000, 1), (8 * DAY, 0)] {
            assert!(!thin(&mut timeline, &history(), &Manifest::default(), NONE, now).await);
            assert_eq!(timeline.points.len(), count);
        }
    }

    #[tokio::test]
    async fn churn_is_cut_to_the_limit_and_spares_the_points_that_cost_nothing() {
        let mut timeline = Timeline::default();
        for number in 0..24 {
            let bytes = if number < 8 { 0 } else { GB / 2 };
            push(&mut timeline, number, (number * 10_000, (number + 1) * 10_000), bytes);
        }
        timeline.points[9].is_before_rollback = true;
        assert!(thin(&mut timeline, &history(), &Manifest::default(), NONE, 240_000).await);
        assert_eq!((shares(&timeline, NONE).bytes, timeline.points.len()), (2 * GB, 12));
        assert!(timeline.points.iter().any(|point| point.is_before_rollback));
    }

    #[tokio::test]
    async fn an_undo_of_any_size_leaves_the_whole_limit_to_the_other_points() {
        for undo_bytes in [GB / 2, GB, 3 * GB] {
            let mut timeline = Timeline::default();
            for (number, bytes) in (0..).zip([undo_bytes, GB / 2, GB / 2, GB / 2]) {
                push(&mut timeline, number, (number, number + 1), bytes);
            }
            let history = History { bytes_max: Some(GB), ..history() };
            assert!(thin(&mut timeline, &history, &Manifest::default(), &[0].into(), 4).await);
            assert_eq!(shares(&timeline, NONE).bytes, undo_bytes + GB);
        }
    }

    #[tokio::test]
    async fn an_undo_that_is_owed_outlasts_the_limit_and_the_window_but_not_a_purge() {
        let (mut timeline, manifest, owed) = (Timeline::default(), Manifest::default(), [1].into());
        for (number, bytes) in [(0, GB), (1, GB), (2, 0)] {
            push(&mut timeline, number, (number, number + 1), bytes);
        }
        let mut history = History { bytes_max: Some(1), ..history() };
        let purge = Some(tarn_format::Purge::Dropping);
        for (now, purge, left) in [(3, None, &[1, 2][..]), (9 * DAY, None, &[1]), (3, purge, &[])] {
            history.purge = purge;
            thin(&mut timeline, &history, &manifest, &owed, now).await;
            assert_eq!(Vec::from_iter(timeline.points.iter().map(|point| point.number)), left);
        }
    }
}
