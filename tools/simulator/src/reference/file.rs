//! A file's bytes, and what a commit makes of those that other mounts have committed since its edits.
//!
//! The filesystem tells those from older ones by what each edit found. This goes by the history instead.
//! It assumes that a truncation which meets another mount's commit is the first edit, and empties the file.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use super::Occasion;
use crate::history::{Data, Edit};

#[derive(Clone, Default)]
pub(super) struct File {
    content: Data,
    /// What each commit left.
    layouts: Vec<(Occasion, Arc<Layout>)>,
}

#[derive(Clone, Default)]
struct Layout {
    size: u64,
    rewrites: usize,
    fragments: Vec<Fragment>,
}

/// What is left in one piece of one write.
#[derive(Clone)]
struct Fragment {
    range: Range<u64>,
    /// Where in the history its commit was first made, and which of that commit's edits it was.
    write: (usize, usize),
    is_append: bool,
    /// It begins where its write did.
    has_start: bool,
}

/// What becomes of the fragments that came after some edits.
#[derive(Default)]
struct Outcome {
    /// They outlast a truncation, where they are.
    spared: Vec<Fragment>,
    /// They end the file, and go behind the edits.
    moved: Vec<Fragment>,
    is_conflict: bool,
}

impl File {
    pub(super) fn size(&self) -> u64 {
        self.content.0.len() as u64
    }

    pub(super) fn may_commit(&self, edits: &[Edit]) -> bool {
        !self.outcome(edits).is_conflict
    }

    /// Without a truncation, moving appends is a conflict too, unless no read can have shown them.
    pub(super) fn may_refuse(&self, edits: &[Edit]) -> bool {
        let outcome = self.outcome(edits);
        outcome.is_conflict || !(outcome.moved.is_empty() || truncates(edits))
    }

    pub(super) fn read(&self, edits: &[Edit]) -> Data {
        if edits.is_empty() { self.content.clone() } else { self.edited(edits, 0).0 }
    }

    pub(super) fn commit(&mut self, edits: &[Edit], occasion: Occasion) {
        let (content, layout) = self.edited(edits, occasion.first_position);
        self.content = content;
        self.layouts.push((occasion, Arc::new(layout)));
    }

    /// The layout that an edit found, if it says when it was made, and otherwise the present one.
    fn layout(&self, edit: Option<&Edit>) -> Arc<Layout> {
        let is_earlier = |occasion: &Occasion| match edit {
            Some(Edit::MadeAt(process, position)) => occasion.for_process(*process) < *position,
            _ => true,
        };
        let found = self.layouts.iter().rev().find(|(occasion, _)| is_earlier(occasion));
        found.map(|(_, layout)| layout.clone()).unwrap_or_default()
    }

    fn outcome(&self, edits: &[Edit]) -> Outcome {
        let mut made = edits.iter().filter(|edit| matches!(edit, Edit::MadeAt(..)));
        if Arc::ptr_eq(&self.layout(made.next()), &self.layout(None)) {
            return Outcome::default();
        }
        let mut seen = Seen::default();
        for (index, edit) in edits.iter().enumerate() {
            if let Some(range) = replaces(edit) {
                seen.note(&edits[..index], range, &self.layout(edits.get(index + 1)));
            }
        }
        seen.outcome(edits, &self.layout(None))
    }

    fn edited(&self, edits: &[Edit], position: usize) -> (Data, Layout) {
        let Outcome { spared, moved, .. } = self.outcome(edits);
        let (old, mut layout) = (&self.content.0, Layout::clone(&self.layout(None)));
        let moved_from = moved.first().map_or(self.size(), |first| first.range.start);
        let mut bytes = old[..moved_from as usize].to_vec();
        layout.clear(moved_from..u64::MAX);
        for (index, edit) in edits.iter().enumerate() {
            let (start, data) = match edit {
                Edit::Write(offset, Data(data)) => (*offset, data),
                Edit::Append(Data(data)) => (bytes.len() as u64, data),
                Edit::Truncate(size) => {
                    bytes.resize(*size as usize, 0);
                    layout.clear(*size..u64::MAX);
                    for Fragment { range, .. } in &spared {
                        put(
                            &mut bytes,
                            range.start,
                            &old[range.start as usize..range.end as usize],
                        );
                    }
                    layout.fragments.extend(spared.clone());
                    layout.rewrites += 1;
                    continue;
                }
                Edit::Punch(offset, length) => {
                    let end = bytes.len().min((offset + length) as usize);
                    bytes[end.min(*offset as usize)..end].fill(0);
                    layout.clear(*offset..offset + length);
                    continue;
                }
                Edit::MadeAt(..) => continue,
            };
            let (range, is_append) =
                (start..start + data.len() as u64, matches!(edit, Edit::Append(_)));
            put(&mut bytes, start, data);
            layout.clear(range.clone());
            layout.fragments.push(Fragment {
                range,
                write: (position, index),
                is_append,
                has_start: true,
            });
        }
        let place = |offset| offset - moved_from + bytes.len() as u64;
        let placed =
            |it: Fragment| Fragment { range: place(it.range.start)..place(it.range.end), ..it };
        layout.fragments.extend(moved.into_iter().map(placed));
        layout.fragments.sort_by_key(|fragment| fragment.range.start);
        bytes.extend_from_slice(&old[moved_from as usize..]);
        layout.size = bytes.len() as u64;
        (Data(bytes.into()), layout)
    }
}

/// What some edits have found in their way.
#[derive(Default)]
struct Seen {
    writes: BTreeSet<(usize, usize)>,
    /// The file's size when the last of them found nothing to keep.
    size: Option<u64>,
    /// How often it had been rewritten when the first of them was made.
    rewrites: Option<usize>,
}

impl Seen {
    /// Notes an edit of `range` that follows the `earlier` ones, and finds `layout`.
    fn note(&mut self, earlier: &[Edit], range: Range<u64>, layout: &Layout) {
        if truncates(earlier) {
            return;
        }
        let moved = self.outcome(earlier, layout).moved;
        let moved_from = moved.first().map_or(u64::MAX, |first| first.range.start);
        let found = layout.fragments.iter().filter(|it| overlap(&it.range, &range));
        self.writes.extend(found.filter(|it| it.range.start < moved_from).map(|it| it.write));
        self.rewrites.get_or_insert(layout.rewrites);
        if moved.is_empty() {
            self.size = Some(layout.size);
        }
    }

    fn outcome(&self, edits: &[Edit], layout: &Layout) -> Outcome {
        let Some(size) = self.size else { return Outcome::default() };
        let (is_rewrite, mut later) = (truncates(edits), Vec::<Fragment>::new());
        let from = if is_rewrite { 0 } else { size };
        let is_in_the_way = |fragment: &Fragment| {
            let written = edits.iter().filter(|edit| !matches!(edit, Edit::Truncate(_)));
            written.filter_map(replaces).any(|range| overlap(&range, &fragment.range))
        };
        let mut follows_append = false;
        for fragment in &layout.fragments {
            let (is_new, is_beyond) =
                (!self.writes.contains(&fragment.write), fragment.range.end > from);
            if follows_append || (is_new && (is_beyond || is_in_the_way(fragment))) {
                follows_append |= fragment.is_append && is_beyond;
                later.push(fragment.clone());
            }
        }
        let tail = later.split_off(later.iter().position(|it| it.is_append).unwrap_or(later.len()));
        if is_rewrite && self.rewrites != Some(layout.rewrites) {
            later.clear();
        }
        let moves = tail.first().is_some_and(|first| first.range.start >= from && first.has_start)
            && tail.iter().all(|fragment| fragment.is_append)
            && (is_rewrite || tail.iter().any(is_in_the_way));
        let (moved, staying) =
            if moves { (tail, later) } else { (Vec::new(), [later, tail].concat()) };
        let is_conflict = staying.iter().any(|it| it.is_append && is_in_the_way(it));
        Outcome { spared: if is_rewrite { staying } else { Vec::new() }, moved, is_conflict }
    }
}

impl Layout {
    fn clear(&mut self, cleared: Range<u64>) {
        let rests = |it: Fragment| {
            let Range { start, end } = it.range;
            let before = Fragment { range: start..end.min(cleared.start), ..it };
            let has_start = it.has_start && start >= cleared.end;
            [before, Fragment { range: start.max(cleared.end)..end, has_start, ..it }]
        };
        let fragments = std::mem::take(&mut self.fragments).into_iter().flat_map(rests);
        self.fragments = fragments.filter(|fragment| !fragment.range.is_empty()).collect();
    }
}

fn replaces(edit: &Edit) -> Option<Range<u64>> {
    match edit {
        Edit::Write(offset, Data(data)) => Some(*offset..offset + data.len() as u64),
        Edit::Truncate(size) => Some(*size..u64::MAX),
        Edit::Punch(offset, length) => Some(*offset..offset + length),
        Edit::Append(_) | Edit::MadeAt(..) => None,
    }
}

fn truncates(edits: &[Edit]) -> bool {
    edits.iter().any(|edit| matches!(edit, Edit::Truncate(_)))
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start < other.end && other.start < one.end
}

fn put(bytes: &mut Vec<u8>, start: u64, data: &[u8]) {
    let range = start as usize..start as usize + data.len();
    bytes.resize(bytes.len().max(range.end), 0);
    bytes[range].copy_from_slice(data);
}
