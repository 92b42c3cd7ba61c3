//! The inodes in which two indexes may differ, found without a pass over either.
//!
//! They are those of the runs that only one has. A compaction replaces every run, but the history says which inodes changed
//! between its points. So the way from one index to the other leads through the two points that share the most.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join;
use itertools::iproduct;
use tarn_format::{ForkId, InodeRanges, Point, Run, Timeline};
use tarn_index::{Merge, stored_bytes};
use tarn_upkeep::history_of;

use crate::history::volume_of;
use crate::state::State;
use crate::{Points, VolumeError};

/// To read this much takes no longer than to read two histories.
const FEW_BYTES: u64 = 256 << 10;

/// A state, or a point from which the history leads to it.
struct Stop {
    number: u64,
    /// How many points away it is.
    distance: u64,
    runs: Vec<(Option<ForkId>, Run)>,
}

impl Stop {
    fn new(state: &State, number: u64, runs: &[Run]) -> Self {
        let with_maker = |run: &Run| (state.lineage.maker_of(run.contents.object), run.clone());
        let distance = number.abs_diff(number_of(state));
        Self { number, distance, runs: runs.iter().map(with_maker).collect() }
    }

    fn at(state: &State) -> Self {
        Self::new(state, number_of(state), &state.view.head.manifest.runs)
    }

    fn runs_not_in<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a Run> {
        self.runs.iter().filter(|run| !other.runs.contains(run)).map(|(_, run)| run)
    }

    fn bytes_from(&self, other: &Self) -> u64 {
        self.runs_not_in(other).chain(other.runs_not_in(self)).map(stored_bytes).sum()
    }
}

fn number_of(state: &State) -> u64 {
    history_of(&state.view.head).number
}

pub(super) async fn suspects(from: &State, to: &State) -> Result<InodeRanges, VolumeError> {
    let (one, other) = (Stop::at(from), Stop::at(to));
    let ((first_line, firsts), (second_line, seconds)) = match one.bytes_from(&other) {
        ..=FEW_BYTES => Default::default(),
        _ => try_join(stops_of(from), stops_of(to)).await?,
    };
    let (one, other) = iproduct!(firsts.iter().chain([&one]), seconds.iter().chain([&other]))
        .min_by_key(|(one, other)| (one.bytes_from(other), one.distance + other.distance))
        .expect("the states themselves are a pair");
    let side = async |state: &State, timeline: &Timeline, stop: &Stop, other: &Stop| {
        let runs = Vec::from_iter(stop.runs_not_in(other).cloned());
        let mut merge = Merge::open(&state.view.reader, &runs, BTreeMap::new()).await?;
        let mut inodes = BTreeSet::new();
        while let Some((key, _)) = merge.next_change().await? {
            inodes.insert(key.ino());
        }
        let since = timeline.changes_between(stop.number, number_of(state));
        Ok::<_, VolumeError>([InodeRanges::from_iter(inodes), since.expect("it leads there")])
    };
    let (one, other) =
        try_join(side(from, &first_line, one, other), side(to, &second_line, other, one)).await?;
    Ok(one.iter().chain(&other).flat_map(InodeRanges::iter).collect())
}

/// The points between which and `state` every change is on record.
async fn stops_of(state: &State) -> Result<(Timeline, Vec<Stop>), VolumeError> {
    if state.view.head.history.is_none() {
        return Ok(Default::default());
    }
    let points = Points::read(&volume_of(&state.store)?).await?;
    points.check_are_of(&state.view.head)?;
    let all = Vec::from_iter(points.iter());
    let leads_on = |point: &Point, next: &Point| {
        point.next.as_ref().is_some_and(|(number, _)| *number == next.number)
    };
    let has_state = |stretch: &&[Point]| stretch.iter().any(|it| it.number == number_of(state));
    let stretch = all.chunk_by(leads_on).find(has_state).unwrap_or_default();
    let stops = stretch.iter().map(|it| Stop::new(state, it.number, &it.manifest.runs));
    Ok((points.timeline, stops.collect()))
}
