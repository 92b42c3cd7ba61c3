//! Giving what a merge has put in place the present time, so that it is newer than all that was built from what it replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_OMIT, utimensat};
use tarn_format::Time;

use super::decision::Plan;
use super::rows::Verdict;
use super::target::Tree;
use crate::export::timespec;
use crate::guarded_path::path_of;
use crate::lookup::each;
use crate::source::modified;

/// Programs that keep times in microseconds, or as floats, can tell these apart.
const TIME_STEP: Time = 1000;

/// Dates the paths from `now` on, in the order of their times in the fork. Gives the rows for which that has failed.
pub(super) async fn set(
    tree: &Tree,
    plan: &Plan,
    unmerged: &BTreeSet<usize>,
    now: Time,
) -> Vec<(usize, io::Error)> {
    // Nothing was built from a directory within a new one.
    let placed = plan.units.iter().flat_map(|unit| {
        unit.clone().filter(|row| *row == unit.start || !plan.rows[*row].theirs_is_directory())
    });
    let placed = placed.filter(|row| plan.is_taken[*row]);
    // A merge that was killed may have put these in place, and not dated them.
    let left = plan.rows_with_news().filter(|row| {
        let row = &plan.rows[*row];
        row.verdict == Verdict::Unchanged && row.has_base && !row.ours_is_directory()
    });
    let rows = placed.chain(left).filter(|row| !unmerged.contains(row));
    let rows =
        rows.filter_map(|row| Some((row, plan.rows[row].theirs.as_ref()?.attributes.modified)));
    let rows = Vec::from_iter(rows);
    let times = BTreeSet::from_iter(rows.iter().map(|(_, time)| *time));
    let times =
        BTreeMap::from_iter(times.into_iter().zip((0..).map(|rank| now + rank * TIME_STEP)));
    let date = async |(row, in_fork): (usize, Time)| {
        let time = times[&in_fork];
        let dated =
            tree.try_on(&plan.rows[row].path, move |it, path| date(it, path, in_fork, time));
        Ok::<_, Infallible>(dated.await.err().map(|error| (row, error)))
    };
    let Ok(failures) = each(rows, date).await;
    failures.into_iter().flatten().collect()
}

fn date(tree: &Tree, path: &Path, in_fork: Time, time: Time) -> io::Result<()> {
    let Some(inode) = tree.find(path)? else { return Ok(()) };
    let found = modified(&inode.metadata()?);
    // It has been saved to since.
    if found > time && found != in_fork {
        return Ok(());
    }
    let last_access = Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT };
    let times = Timestamps { last_access, last_modification: timespec(time) };
    Ok(utimensat(CWD, path_of(&inode), &times, AtFlags::empty())?)
}
