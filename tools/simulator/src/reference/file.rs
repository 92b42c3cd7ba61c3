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
    size: u64,
}

impl File {
    pub(super) fn size(&self) -> u64 {
        self.content.0.len() as u64
    }

    /// Whether `edits` would replace nothing that another mount has done since, and undo no truncation.
    pub(super) fn may_commit(&self, edits: &[Staged]) -> bool {
        self.place(edits).iter().all(|staged| {
            let Some(range) = staged.edit.replaces() else { return true };
            let mut later = self.others(staged).filter(|it| it.occasion.first_position > staged.at);
            !later.any(|it| it.shortens || overlaps(&it.left, &range))
        })
    }

    /// Whether something has arrived that `edits` need not be committed over.
    pub(super) fn may_refuse(&self, edits: &[Staged]) -> bool {
        let minds_anything = edits.iter().any(|it| matches!(it.edit, Edit::Truncate(_)));
        let Some(first) = edits.first() else { return false };
        self.place(edits).iter().chain(edits).filter_map(|it| it.edit.replaces()).any(|range| {
            let mut later = self.others(first).filter(|it| it.occasion.position >= first.looked_at);
            later.any(|it| minds_anything || it.truncates || overlaps(&it.touched, &range))
        })
    }

    /// Appends go behind all the other edits, unless a later one has reached them, which makes them writes at the
    /// offsets that they had then. That changes nothing while their mount has the token.
    fn place(&self, edits: &[Staged]) -> Vec<Staged> {
        let (mut placed, mut floating) = (Vec::<Staged>::new(), Vec::new());
        for staged in edits {
            let Some(range) = staged.edit.replaces() else {
                floating.push(staged.clone());
                continue;
            };
            let is_known = |it: &&Commit| match it.occasion.process == staged.maker {
                true => it.occasion.first_position < staged.at,
                false => it.occasion.position < staged.at,
            };
            let size = self.commits.iter().rfind(is_known).map_or(0, |it| it.size);
            let start = placed.iter().fold(size, |size, it| it.edit.resizes(size));
            let end = floating.iter().fold(start, |size, it| it.edit.resizes(size));
            let is_beyond = matches!(staged.edit, Edit::Punch(..)) && range.start >= end;
            if range.end > start && !is_beyond {
                floating.drain(..).fold(start, |offset, it| {
                    let Edit::Append(data) = &it.edit else { unreachable!("only appends float") };
                    placed.push(Staged { edit: Edit::Write(offset, data.clone()), ..*staged });
                    it.edit.resizes(offset)
                });
            }
            // A hole ends where the file does.
            let edit = match staged.edit {
                Edit::Punch(offset, length) => {
                    Edit::Punch(offset, length.min(end.saturating_sub(offset)))
                }
                ref other => other.clone(),
            };
            placed.push(Staged { edit, ..*staged });
        }
        [placed, floating].concat()
    }

    fn others(&self, staged: &Staged) -> impl Iterator<Item = &Commit> {
        self.commits.iter().filter(|it| it.occasion.process != staged.maker)
    }

    /// A recall may have committed `edits` by the time that a read looks at the file.
    pub(super) fn read(&self, edits: &[Staged]) -> Data {
        match edits.first() {
            Some(first) if self.commits.iter().all(|it| it.first_edit != first.at) => {
                let mut bytes = self.content.0.to_vec();
                self.place(edits).iter().for_each(|it| _ = apply(&it.edit, &mut bytes));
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
            size: 0,
        };
        for Staged { edit, .. } in &self.place(edits) {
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
        commit.size = bytes.len() as u64;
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
    ranges.iter().any(|range| range.start.max(other.start) < range.end.min(other.end))
}

fn remove(ranges: &mut Vec<Range<u64>>, removed: &Range<u64>) {
    let rests =
        |it: &Range<u64>| [it.start..it.end.min(removed.start), it.start.max(removed.end)..it.end];
    *ranges = ranges.iter().flat_map(rests).filter(|it| !it.is_empty()).collect();
}
