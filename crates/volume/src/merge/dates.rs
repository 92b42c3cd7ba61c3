//! Giving what a merge has put in place the present time, so that it is newer than all that was built from what it replaced.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::path::Path;

use tarn_format::Time;

use super::decision::Plan;
use super::rows::Verdict;
use super::target::Tree;
use crate::lookup::each;
use crate::restore::dates::{renewed, set_modified};
use crate::source::modified;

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
        let is_placed =
            row.verdict == Verdict::Unchanged && row.has_base && !row.offered.is_empty();
        is_placed && !row.ours_is_directory()
    });
    let rows = placed.chain(left).filter(|row| !unmerged.contains(row));
    let rows =
        rows.filter_map(|row| Some((row, plan.rows[row].theirs.as_ref()?.attributes.modified)));
    let rows = Vec::from_iter(rows);
    let times = renewed(rows.iter().map(|(_, time)| *time).collect(), now);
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
    set_modified(&inode, time)
}
