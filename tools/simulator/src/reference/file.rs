//! A file's bytes, and whether edits that have lost their token may still be committed.
//!
//! The filesystem tells what has arrived since an edit by what that edit found. This goes by the history instead.

use std::ops::Range;

use super::Occasion;
use crate::history::{Data, Edit, Staged};

#[derive(Clone, Default)]
pub(super) struct File {
    content: Data,
    commits: Vec<Commit>,
}

#[derive(Clone)]
struct Commit {
    occasion: Occasion,
    /// Where in the history its first edit was staged, which names it.
    first_edit: usize,
    /// What its writes and holes covered.
    touched: Vec<Range<u64>>,
    /// Those of its bytes that the file still holds.
    left: Vec<Range<u64>>,
    truncates: bool,
    shortens: bool,
}

impl File {
    pub(super) fn size(&self) -> u64 {
        self.content.0.len() as u64
    }

    /// Whether `edits` would replace nothing that another mount has done since, and undo no truncation.
    pub(super) fn may_commit(&self, edits: &[Staged]) -> bool {
        edits.iter().all(|staged| {
            let Some(range) = staged.edit.replaces() else { return true };
            let mut later = self.others(staged).filter(|it| it.occasion.position > staged.at);
            !later.any(|it| it.shortens || overlaps(&it.left, &range))
        })
    }

    /// Whether something has arrived that `edits` need not be committed over.
    pub(super) fn may_refuse(&self, edits: &[Staged]) -> bool {
        // Other edits can tie appends to their offsets.
        let has_append = edits.iter().any(|it| it.edit.is_append());
        let is_particular = |it: &Staged| has_append || matches!(it.edit, Edit::Truncate(_));
        let minds_anything = edits.iter().any(is_particular);
        let Some(first) = edits.first() else { return false };
        edits.iter().filter_map(|it| it.edit.replaces()).any(|range| {
            let mut later = self.others(first).filter(|it| it.occasion.position >= first.looked_at);
            later.any(|it| minds_anything || it.truncates || overlaps(&it.touched, &range))
        })
    }

    fn others(&self, staged: &Staged) -> impl Iterator<Item = &Commit> {
        self.commits.iter().filter(|it| it.occasion.process != staged.maker)
    }

    /// A recall may have committed `edits` by the time that a read looks at the file.
    pub(super) fn read(&self, edits: &[Staged]) -> Data {
        match edits.first() {
            Some(first) if self.commits.iter().all(|it| it.first_edit != first.at) => {
                let mut bytes = self.content.0.to_vec();
                edits.iter().for_each(|it| _ = apply(&it.edit, &mut bytes));
                Data(bytes.into())
            }
            _ => self.content.clone(),
        }
    }

    pub(super) fn commit(&mut self, edits: &[Staged], occasion: Occasion) {
        let mut bytes = self.content.0.to_vec();
        let mut commit = Commit {
            occasion,
            first_edit: edits[0].at,
            touched: Vec::new(),
            left: Vec::new(),
            truncates: false,
            shortens: false,
        };
        for Staged { edit, .. } in edits {
            let range = apply(edit, &mut bytes);
            for it in self.commits.iter_mut().chain([&mut commit]) {
                remove(&mut it.left, &range);
            }
            match edit {
                Edit::Truncate(size) => {
                    commit.truncates = true;
                    commit.shortens |= *size < self.size();
                }
                Edit::Punch(..) => commit.touched.push(range),
                Edit::Write(..) | Edit::Append(_) => {
                    commit.touched.push(range.clone());
                    commit.left.push(range);
                }
            }
        }
        self.content = Data(bytes.into());
        self.commits.push(commit);
    }
}

/// Does as a local disk does, and returns the range that it has replaced.
fn apply(edit: &Edit, bytes: &mut Vec<u8>) -> Range<u64> {
    let end = bytes.len() as u64;
    match edit {
        Edit::Append(Data(data)) => bytes.extend_from_slice(data),
        Edit::Write(offset, Data(data)) => {
            let range = *offset as usize..*offset as usize + data.len();
            bytes.resize(bytes.len().max(range.end), 0);
            bytes[range].copy_from_slice(data);
        }
        Edit::Truncate(size) => bytes.resize(*size as usize, 0),
        Edit::Punch(offset, length) => {
            bytes[end.min(*offset) as usize..end.min(offset + length) as usize].fill(0);
        }
    }
    edit.replaces().unwrap_or(end..bytes.len() as u64)
}

fn overlaps(ranges: &[Range<u64>], other: &Range<u64>) -> bool {
    ranges.iter().any(|range| range.start < other.end && other.start < range.end)
}

fn remove(ranges: &mut Vec<Range<u64>>, removed: &Range<u64>) {
    let rests =
        |it: &Range<u64>| [it.start..it.end.min(removed.start), it.start.max(removed.end)..it.end];
    *ranges = ranges.iter().flat_map(rests).filter(|it| !it.is_empty()).collect();
}
