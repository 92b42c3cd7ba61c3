//! Reads the volume's points while it is under load and faults, and its history is so short that they keep being dropped.
//!
//! A point must stay whole and unchanged for as long as it is listed. One is mounted and one forked early on, and both
//! are surveyed long after they have been dropped. At the end the volume is rolled back, and that is undone.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::Value;

use super::forks::{Fork, Mounted, tree_of};
use crate::history::{Recorder, Subject, now};
use crate::session::Machine;
use crate::survey::survey;
use crate::volume::Volume;

pub(super) const SHORT_WINDOW: [&str; 2] = ["--keep", "15s"];
pub(super) const NO_HISTORY: [&str; 2] = ["--keep", "off"];
const INTERVAL: Duration = Duration::from_secs(2);

/// Checks the oldest and the latest point until `stop` is closed. Any command may be refused while a fault lasts.
pub(super) fn watch(
    surveyor: &Machine,
    stop: &Receiver<()>,
    recorder: &Recorder,
) -> Result<Vec<Fork>> {
    let (volume, began) = (&surveyor.volume, now());
    let reader = Machine { volume: at(volume, "now"), ..surveyor.clone() };
    let (mut trees, mut mounted, mut forks) = (BTreeMap::new(), None, Vec::new());
    while stop.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
        let Ok(listed) = times(volume) else { continue };
        // A point promises nothing of what was confirmed before it, and has nothing from after it.
        if listed.len() > 1 && mounted.is_none() {
            mounted = Some(Mounted::new(&reader, (began, began))?.made_until(now()));
            let fork = Volume { url: format!("{}-fork", volume.url), ..volume.clone() };
            reader.volume.run("fork", &[&fork.url])?;
            forks.push(Fork::new(fork, began));
        }
        for time in listed.first().into_iter().chain(listed.last()) {
            let tree = tree_of(&at(volume, time)).map_err(|error| format!("{error:#}"));
            let is_answered =
                tree.as_ref().err().is_none_or(|error| !error.contains("cannot check"));
            if is_answered && times(volume).is_ok_and(|later| later.contains(time)) {
                let first = trees.entry(time.clone()).or_insert(tree.clone());
                let detail = format!("the point of {time} had {first:?}, and now has {tree:?}");
                let is_kept =
                    matches!((first, &tree), (Ok(first), Ok(tree)) if is_same_tree(first, tree));
                recorder.inspection(Subject::Point, is_kept, detail);
            }
        }
    }
    volume.run("gc", &[]).ok();
    mounted.context("no point was made")?.survey(recorder)?;
    Ok(forks)
}

/// Rolls back to the oldest point, cleans up, and undoes that. The usual rules then require all that was ever confirmed.
pub(super) fn roll_back_and_forth(surveyor: &Machine, recorder: &Recorder) -> Result<()> {
    let volume = &surveyor.volume;
    let oldest = times(volume)?.remove(0);
    let wanted = tree_of(&at(volume, &oldest))?;
    let report: Value =
        serde_json::from_str(&volume.run("rollback", &["--to", &oldest, "--json"])?)?;
    volume.run("history", &["--keep", "off"])?;
    volume.run("gc", &[])?;
    let found = tree_of(volume).unwrap_or_else(|error| format!("{error:#}"));
    recorder.inspection(
        Subject::Point,
        is_same_tree(&wanted, &found),
        format!("a rollback to {wanted} left {found}"),
    );
    volume.run(
        "rollback",
        &["--to", report["undo"].as_str().context("the rollback named no point")?],
    )?;
    volume.run("history", &["--purge", "--yes"])?;
    survey(surveyor)
}

/// Compares two of fsck's summaries. No path leads to an orphan, so a compaction may drop those without making a new point.
fn is_same_tree(earlier: &str, later: &str) -> bool {
    fn split(summary: &str) -> Option<(&str, u64)> {
        let (tree, orphans) = summary.strip_suffix(" orphans")?.rsplit_once(", ")?;
        Some((tree, orphans.replace(',', "").parse().ok()?))
    }
    split(earlier).zip(split(later)).is_some_and(
        |((tree, orphans), (later_tree, later_orphans))| {
            tree == later_tree && later_orphans <= orphans
        },
    )
}

fn at(volume: &Volume, time: &str) -> Volume {
    Volume { url: format!("{}@{time}", volume.url), ..volume.clone() }
}

fn times(volume: &Volume) -> Result<Vec<String>> {
    let report: Value = serde_json::from_str(&volume.run("history", &["--json"])?)?;
    let points = report["points"].as_array().context("the history lists no points")?;
    Ok(points.iter().filter_map(|point| Some(point["time"].as_str()?.to_owned())).collect())
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_point_may_lose_orphans_and_nothing_else() {
        let is_same = |later| {
            super::is_same_tree("Tree: 5 files (1 KiB), 2 directories, 1,185 orphans", later)
        };
        assert!(is_same("Tree: 5 files (1 KiB), 2 directories, 1,185 orphans"));
        assert!(is_same("Tree: 5 files (1 KiB), 2 directories, 0 orphans"));
        assert!(!is_same("Tree: 5 files (1 KiB), 2 directories, 1,186 orphans"));
        assert!(!is_same("Tree: 4 files (1 KiB), 2 directories, 1,185 orphans"));
        assert!(!is_same("fsck showed no tree"));
    }
}
