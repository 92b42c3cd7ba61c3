//! Taking back a `write()` call whose program was killed before all of its pieces had been sent.
//!
//! Only that call is undone. What was staged before it, or beside it from a mapping, is kept. So are
//! the file's new times, and the packs that were started, which the commit then finds unused.
//!
//! The same parting lets all the rest be committed while the call is still under way.

mod withholding;

use std::ops::Range;

use rangemap::RangeSet;

use super::{Edit, Position, Staged};
use crate::baseline::Baseline;
use crate::limits::COST_MAX;
use crate::pieces::Pieces;

/// What it takes to undo one call.
#[derive(Clone)]
pub(crate) enum Savepoint {
    /// The call appends, behind this many bytes of earlier appends.
    Appending(u64),
    Overlaying(Box<Overlay>),
}

#[derive(Clone, Default)]
pub(crate) struct Overlay {
    /// Where the whole call goes.
    range: Range<u64>,
    /// Whether it is an append that [`Staged::resolve`] has given an offset.
    appends: bool,
    /// Where it has written, less what a mapping has stored since.
    written: RangeSet<u64>,
    /// What had been staged where the call has written.
    displaced: Pieces,
    /// What [`Staged::least_size`] would be without the call, once that has written anything.
    least_size: Option<u64>,
    /// Whether [`Staged::withheld`] is this call's.
    withholds: bool,
    /// The pages in which a program may have seen its bytes.
    shown: RangeSet<u64>,
    /// Those of them that have been stored to since.
    stored_over: RangeSet<u64>,
    /// Whether stores have been left in `written`, since there were too many to part from it.
    has_swallowed_stores: bool,
}

impl Staged {
    /// Notes that a call is about to write `length` bytes, in several pieces.
    pub(crate) fn set_savepoint(&mut self, position: Position, length: u64) {
        self.savepoint = None;
        self.savepoint = Some(match self.resolve(position) {
            Position::End => Savepoint::Appending(self.appended_length),
            Position::At(start) | Position::InDoubt(start) => {
                Savepoint::Overlaying(Box::new(Overlay {
                    range: start..start.saturating_add(length),
                    appends: matches!(position, Position::End),
                    ..Overlay::default()
                }))
            }
        });
    }

    pub(super) fn is_in_resolved_append(&self) -> bool {
        self.overlay().is_some_and(|call| call.appends && call.range.contains(&self.least_size))
    }

    /// Saves what `edit` is about to replace, if it is part of the call.
    pub(crate) fn save_from(&mut self, edit: &Edit<'_>, is_from_mapping: bool) {
        let is_of_that_call = self.is_withholding() && matches!(edit, Edit::Write(..));
        if !is_from_mapping && !is_of_that_call {
            self.put_back_withheld();
        }
        match (&mut self.savepoint, edit) {
            (Some(Savepoint::Overlaying(call)), Edit::Write(..)) => {
                let range = edit.replaces();
                let least_size = call.least_size.get_or_insert(self.least_size);
                if is_from_mapping || range.start < call.range.start || range.end > call.range.end {
                    let ends = call.written.gaps(&range).map(|gap| gap.end);
                    *least_size = ends.fold(*least_size, u64::max);
                    return;
                }
                for gap in call.written.gaps(&range) {
                    call.displaced.absorb(self.positioned.take(gap), 0);
                }
                call.written.insert(range);
            }
            (Some(Savepoint::Appending(_)), Edit::Write(..)) if self.appended_length > 0 => {}
            // The other edits wait for the kernel's lock on the file, so the call is over. And
            // appends that have been given their offsets can no longer be told from other writes.
            _ => self.savepoint = None,
        }
    }

    /// Notes that `stores` through a mapping have just been staged, which are no part of the call.
    pub(crate) fn keep_stores(&mut self, stores: impl DoubleEndedIterator<Item = Range<u64>>) {
        let room = (COST_MAX / 2).saturating_sub(self.stretches());
        let Some(Savepoint::Overlaying(call)) = &mut self.savepoint else { return };
        // Cutting a piece copies what follows the cut, so this goes from the end.
        for store in stores.rev() {
            call.least_size = call.least_size.map(|size| size.max(store.end));
            // Beyond this bound, the fragments that undoing the call would leave could not be committed.
            if call.written.len() + call.displaced.count() > room && call.written.overlaps(&store) {
                call.has_swallowed_stores = true;
                continue;
            }
            call.note_store(&store);
            call.written.remove(store.clone());
            call.displaced.remove(store);
        }
    }

    /// Undoes the call that the savepoint was set for, if there is still one, and returns its pieces.
    pub(crate) fn roll_back(&mut self) -> Option<Self> {
        let mut taken = Self::default();
        match self.savepoint.take()? {
            Savepoint::Appending(length) => {
                taken.appended = self.appended.split_off(length);
                taken.appended_length = self.appended_length.saturating_sub(length);
                self.appended_length -= taken.appended_length;
            }
            Savepoint::Overlaying(call) => {
                for range in call.written.iter().rev() {
                    taken.positioned.absorb(self.positioned.take(range.clone()), 0);
                    taken.least_size = taken.least_size.max(range.end);
                }
                if call.withholds {
                    taken.withheld = std::mem::take(&mut self.withheld);
                }
                self.positioned.absorb(call.displaced, 0);
                self.least_size = call.least_size.unwrap_or(self.least_size);
            }
        }
        Some(taken)
    }

    /// Copies of what would be staged without the call that is under way, and of that call's pieces.
    pub(crate) fn split_at_call(&self) -> Option<(Self, Self)> {
        let is_wholesale = self.baseline.as_ref().is_some_and(Baseline::is_wholesale);
        let is_tangled = self.overlay().is_some_and(|call| call.has_swallowed_stores);
        let mut earlier = Self {
            savepoint: Some(
                self.savepoint.as_ref().filter(|_| !is_wholesale && !is_tangled)?.clone(),
            ),
            cut: self.cut,
            least_size: self.least_size,
            positioned: self.positioned.clone(),
            withheld: self.withheld.clone(),
            appended: self.appended.clone(),
            appended_length: self.appended_length,
            times: self.times,
            uploads: self.uploads.clone(),
            lost_privileges: self.lost_privileges.clone(),
            ..Self::new(self.life)
        };
        let call = earlier.roll_back()?;
        // An earlier call has yet to be given its pieces back.
        (earlier.withheld.count() == 0).then_some((earlier, call))
    }

    /// Notes that all but the `call` of [`Self::split_at_call`] has been committed, as `version`.
    pub(crate) fn keep_only(&mut self, call: Self, version: u64) {
        let mut displaced = 0;
        match &mut self.savepoint {
            Some(Savepoint::Appending(length)) => {
                *length = length.saturating_sub(self.appended_length - call.appended_length);
            }
            Some(Savepoint::Overlaying(overlay)) => {
                displaced = std::mem::take(&mut overlay.displaced).count();
                overlay.least_size = overlay.least_size.map(|_| 0);
            }
            None => {}
        }
        let written = [&call.positioned, &call.withheld]
            .into_iter()
            .flat_map(|it| it.overlapping(0..u64::MAX));
        let written = RangeSet::from_iter(written.map(|(start, it)| start..start + it.length()));
        let baseline = self.baseline.take().filter(|_| !written.is_empty());
        self.baseline = baseline.map(|it| it.narrowed(version, written, displaced));
        (self.cut, self.least_size, self.appended_length) =
            (None, call.least_size, call.appended_length);
        (self.positioned, self.appended, self.withheld) =
            (call.positioned, call.appended, call.withheld);
    }
}
