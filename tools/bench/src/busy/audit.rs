//! Checks every worker's history against the others', and against the tree that they left.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::Result;

use super::history::{Entry, History, Read, Write};
use super::layout::{HOT_FILE, TOP, contents, owner_mark, read_records};
use super::{Hot, Options};
use crate::{parallel, workspace};

/// `root` is a fresh mount. Two histories' clocks may differ by up to `skew` seconds.
pub(super) fn problems(
    root: &Path,
    options: &Options,
    histories: &[History],
    skew: f64,
) -> Result<Vec<String>> {
    let survivors = histories.iter().filter(|history| !options.is_victim(history.worker));
    let mut problems: Vec<_> = survivors.flat_map(|history| history.errors.clone()).collect();

    let mut files = BTreeMap::<&str, SharedFile>::new();
    for history in histories {
        for write in &history.writes {
            // A rename is not durable when it returns, so a failed mount's may be lost.
            let unsynced = write.path == HOT_FILE && options.hot == Some(Hot::Replace);
            let may_be_lost = unsynced && options.is_victim(history.worker);
            let confirmed = write.confirmed.filter(|_| !may_be_lost);
            let file = files.entry(&write.path).or_default();
            file.writes.push(Write { confirmed, path: write.path.clone(), ..*write });
        }
        for read in &history.reads {
            files.entry(&read.path).or_default().reads.push(read);
        }
    }
    let found = parallel::map(&Vec::from_iter(files), 256, |&(path, ref file)| {
        let found = match read_records(&root.join(path)) {
            Ok((_, ids)) if path != HOT_FILE => file.check_appended(&ids, 0, skew),
            Ok((_, ids)) if options.hot == Some(Hot::Append) => file.check_appended(&ids, 1, skew),
            Ok((_, ids)) => file.check_rewritten(&ids, skew),
            Err(error) => vec![format!("{error:#}")],
        };
        Ok(Vec::from_iter(found.into_iter().map(|problem| format!("{path}: {problem}"))))
    })?;
    problems.extend(found.into_iter().flatten());
    problems.extend(check_entries(root, options, histories)?);
    Ok(problems)
}

/// Everything that was done to one file of records.
#[derive(Default)]
struct SharedFile<'a> {
    writes: Vec<Write>,
    reads: Vec<&'a Read>,
}

impl SharedFile<'_> {
    /// `ids` is the file in the end, which began with `first` records.
    fn check_appended(&self, ids: &[u64], first: usize, skew: f64) -> Vec<String> {
        let mut problems = Vec::new();
        let positions: HashMap<_, _> = ids.iter().zip(0usize..).collect();
        if positions.len() != ids.len() {
            problems.push("a record was appended twice".to_owned());
        }
        let written: HashSet<_> = self.writes.iter().map(|write| write.id).collect();
        if !ids.iter().skip(first).all(|id| written.contains(id)) {
            problems.push("it holds a record that nobody appended to it".to_owned());
        }
        // How long the file must be from each confirmation on.
        let lengths = RunningMax::over(self.writes.iter().filter_map(|write| {
            let (confirmed, position) = (write.confirmed?, positions.get(&write.id));
            if position.is_none() {
                problems.push(format!("the append confirmed at {confirmed:.3} s was lost"));
            }
            Some((confirmed, (*position? + 1) as f64))
        }));
        for &&Read { started, length, last, .. } in &self.reads {
            if (length as f64) < lengths.before(started - skew) {
                problems.push(format!("the read at {started:.3} s missed a confirmed append"));
            }
            // A mount may see its own appends before they have their place, so this is by id.
            if length > first && last.is_some_and(|id| !written.contains(&id)) {
                problems.push(format!("the read at {started:.3} s saw what nobody wrote"));
            }
        }
        problems
    }

    /// A read is stale if another write began and ended between its record's write and itself.
    fn check_rewritten(&self, ids: &[u64], skew: f64) -> Vec<String> {
        let ends = self.writes.iter().map(|write| (write.id, write.confirmed.unwrap_or(f64::MAX)));
        let ends: HashMap<_, _> = ends.chain([(0, -1.0)]).collect();
        let starts = self.writes.iter().filter_map(|write| Some((write.confirmed?, write.started)));
        let starts = RunningMax::over(starts);
        let reads = self.reads.iter().map(|read| (read.started, read.length, read.last));
        let reads = reads.chain([(f64::INFINITY, ids.len(), ids.last().copied())]);
        let check = |(started, length, last): (f64, usize, Option<u64>)| {
            let fault = match last.and_then(|id| ends.get(&id)).filter(|_| length == 1) {
                None => "saw what nobody wrote",
                Some(ended) if starts.before(started - skew) > ended + skew => "was stale",
                Some(_) => return None,
            };
            Some(format!("the read at {started:.3} s {fault}"))
        };
        reads.filter_map(check).collect()
    }
}

/// The greatest of some values, each of which appears at its own moment.
struct RunningMax(Vec<(f64, f64)>);

impl RunningMax {
    fn over(values: impl Iterator<Item = (f64, f64)>) -> Self {
        let mut values: Vec<_> = values.collect();
        values.sort_by(|left, right| left.0.total_cmp(&right.0));
        for index in 1..values.len() {
            values[index].1 = values[index].1.max(values[index - 1].1);
        }
        Self(values)
    }

    fn before(&self, moment: f64) -> f64 {
        let earlier = &self.0[..self.0.partition_point(|(appeared, _)| *appeared < moment)];
        earlier.last().map_or(f64::MIN, |(_, greatest)| *greatest)
    }
}

/// A survivor's entries must be exactly as it left them. A victim may have lost its last changes,
/// but each file that it closed and did not unlink must be whole, and in exactly one place.
fn check_entries(root: &Path, options: &Options, histories: &[History]) -> Result<Vec<String>> {
    let tree = workspace::walk(&root.join(TOP))?;
    let mut places = HashMap::<String, Vec<PathBuf>>::new();
    for path in tree.files.into_iter().map(|(path, _)| path).chain(tree.directories) {
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        places.entry(name).or_default().push(Path::new(TOP).join(path));
    }
    let mut problems = Vec::new();
    for history in histories {
        let victim = options.is_victim(history.worker);
        let check = |entry: &Entry, is_file: bool| -> Result<Option<String>> {
            let found = places.get(&entry.name).map_or(&[][..], Vec::as_slice);
            let fault = match found {
                [path] if !victim && *path != Path::new(&entry.path()) => "is in the wrong place",
                [_] if !is_file => return Ok(None),
                [path] if fs::read(root.join(path))? != contents(entry) => "has wrong bytes",
                [path] => {
                    let mode = fs::metadata(root.join(path))?.permissions().mode() & 0o777;
                    if victim || entry.mode.is_none_or(|wanted| wanted == mode) {
                        return Ok(None);
                    }
                    "has the wrong mode"
                }
                _ => "is not in exactly one place",
            };
            Ok(Some(format!("{} {fault}: found at {found:?}", entry.path())))
        };
        let files = parallel::map(&history.files, 256, |file| check(file, true))?;
        problems.extend(files.into_iter().flatten());
        if victim {
            continue;
        }
        for directory in &history.directories {
            problems.extend(check(directory, false)?);
        }
        let kept = history.files.iter().chain(&history.directories).map(|entry| &entry.name);
        let (kept, mark) = (kept.collect::<HashSet<_>>(), owner_mark(history.worker));
        let extra = places.keys().filter(|name| name.contains(&mark) && !kept.contains(name));
        problems.extend(extra.map(|name| format!("{name} was removed, but is still there")));
    }
    Ok(problems)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many problems there are once records 1 and 2 were written in turn, by 2 s and 4 s.
    fn count(check: impl Fn(&SharedFile) -> Vec<String>, read: (f64, usize, u64)) -> usize {
        let (started, length, last) = read;
        let read = Read { path: String::new(), started, length, last: Some(last) };
        let write =
            |id, started, end| Write { path: String::new(), id, started, confirmed: Some(end) };
        let writes = vec![write(1, 1.0, 2.0), write(2, 3.0, 4.0)];
        check(&SharedFile { writes, reads: vec![&read] }).len()
    }

    #[test]
    fn finds_stale_lost_and_repeated_appends() {
        let ending = |ids: &'static [u64]| |file: &SharedFile| file.check_appended(ids, 0, 0.0);
        assert_eq!(count(ending(&[1, 2]), (3.5, 1, 1)), 0);
        assert_eq!(count(ending(&[1, 2]), (4.5, 1, 1)), 1);
        assert_eq!(count(ending(&[1]), (3.5, 1, 1)), 1);
        assert_eq!(count(ending(&[1, 2, 2]), (3.5, 1, 1)), 1);
        assert_eq!(count(ending(&[1, 2]), (3.5, 1, 9)), 1);
    }

    #[test]
    fn finds_stale_and_lost_rewrites() {
        let ending = |ids: &'static [u64]| |file: &SharedFile| file.check_rewritten(ids, 0.0);
        assert_eq!(count(ending(&[2]), (3.5, 1, 1)), 0);
        assert_eq!(count(ending(&[2]), (4.5, 1, 1)), 1);
        assert_eq!(count(ending(&[2]), (2.5, 1, 0)), 1);
        assert_eq!(count(ending(&[1]), (3.5, 1, 1)), 1);
    }
}
