//! What one open file adds to a volume's use, beyond what is tallied.
//!
//! A file counts as what its commit would leave, so a staged truncation frees its room at once. But one
//! that is being rewritten counts as no less than it held before, since that room is promised to it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rangemap::RangeSet;
use tarn_coordination::Transaction;
use tarn_format::{Attributes, Charge, Ino};

use super::regrowth::Regrowth;
use crate::limits::FRAGMENTS_PER_PAGE;
use crate::staged::{Position, Staged};
use crate::{Handle, Result, extents};

/// An open file's standing with the quota.
#[derive(Default)]
pub(crate) struct Account {
    charge: Charge,
    /// The sum of its mount's charges, which this one is part of.
    total: Option<Arc<Mutex<Charge>>>,
    /// The handles through which it is being rewritten.
    rewriters: BTreeSet<Handle>,
    /// What it held when that began.
    promised_bytes: u64,
    /// How much of that is not in the committed file, for another mount to remove.
    former_bytes: u64,
    /// What it held before a removal that promised it nothing.
    pub(super) regrowth: Option<Regrowth>,
    /// What this mount's last edit left in it.
    pub(super) bytes: u64,
    /// The length of the last write that was admitted, unless a truncation has come since.
    pub(super) last_write: u64,
}

/// The committed bytes that a file's staged truncations and holes do away with.
#[derive(Default)]
pub(crate) struct Removal {
    ranges: RangeSet<u64>,
    /// At least this many lay in `ranges`,
    bytes: u64,
    /// when the file had this version.
    version: Option<u64>,
}

/// What a file's staged writes were given room to add.
#[derive(Clone, Copy, Default)]
pub(crate) struct Allowance(u64);

impl Allowance {
    /// Takes in a write that was given room, and leaves the file with `bytes`.
    pub(super) fn grow(&mut self, committed: &Attributes, bytes: u64) {
        self.0 = self.0.max(bytes.saturating_sub(committed.allocated));
    }

    /// Gives up the growth that a removal, which leaves the file with `bytes`, has undone.
    pub(super) fn shrink(&mut self, committed: &Attributes, bytes: u64) {
        self.0 = self.0.min(bytes.saturating_sub(committed.allocated));
    }
}

impl Account {
    pub(crate) fn charge(&self) -> Charge {
        self.charge
    }

    pub(super) fn set_charge(&mut self, total: &Arc<Mutex<Charge>>, charge: Charge) {
        let mut total = self.total.get_or_insert_with(|| total.clone()).lock();
        *total = *total - std::mem::replace(&mut self.charge, charge) + charge;
    }

    /// How many bytes the file may hold without asking for room.
    pub(super) fn entitlement(&self, committed: &Attributes, allowance: Allowance) -> u64 {
        self.entitlement_under(self.charge, committed, allowance)
    }

    /// The same, when its charge was `charge`.
    pub(super) fn entitlement_under(
        &self,
        charge: Charge,
        committed: &Attributes,
        allowance: Allowance,
    ) -> u64 {
        // Other mounts' commits change the charge, but give no room.
        let growth = (allowance.0 as i64).min(charge.expected);
        committed.allocated.saturating_add_signed(growth).max(self.promise(committed))
    }

    /// The charge for a file whose commit would leave it with `bytes`, of which `staged` are new.
    pub(super) fn charge_for(&self, committed: &Attributes, bytes: u64, staged: u64) -> Charge {
        let expected = bytes.max(self.promise(committed)).wrapping_sub(committed.allocated) as i64;
        // An overwrite becomes growth as soon as another mount removes the bytes beneath it.
        Charge { expected, utmost: expected.max(staged.min(bytes) as i64) }
    }

    /// The charge for a file that has nothing staged, once a commit has turned `old` into `new`.
    pub(super) fn charge_after_commit(&self, old: &Attributes, new: &Attributes) -> Charge {
        Charge::of(self.promise(old).saturating_sub(new.allocated))
    }

    pub(super) fn note_commit(&mut self, old: &Attributes) {
        self.former_bytes = self.promise(old);
    }

    /// It may still be filled again. That adds at most `former_bytes`, whatever is committed.
    pub(super) fn note_discard(&mut self) {
        if let Some(total) = self.total.clone() {
            let bytes = self.former_bytes.min(self.charge.expected.max(0) as u64);
            self.set_charge(&total, Charge::of(bytes));
        }
    }

    /// Nothing that was staged will be committed, and no handle from before can write.
    pub(super) fn note_lapse(&mut self) {
        self.end_promise();
        self.regrowth = None;
        self.note_discard();
    }

    /// How many bytes a rewrite is sure of. Committed bytes are remembered only once this mount removes
    /// them. If another does, they are gone, since that mount could not know that they were spoken for.
    pub(super) fn promise(&self, committed: &Attributes) -> u64 {
        self.promised_bytes.min(self.former_bytes.max(committed.allocated))
    }

    /// Promises the file the `bytes` that it held before a truncation through `handle`.
    pub(super) fn begin_rewrite(&mut self, handle: Handle, committed: &Attributes, bytes: u64) {
        self.promised_bytes = bytes;
        if bytes > committed.allocated {
            self.former_bytes = bytes;
        }
        self.rewriters.insert(handle);
        self.last_write = 0;
    }

    pub(super) fn end_promise(&mut self) {
        self.rewriters.clear();
        (self.promised_bytes, self.former_bytes) = (0, 0);
    }

    pub(super) fn is_rewriter(&self, handle: Handle) -> bool {
        self.rewriters.contains(&handle)
    }

    /// Returns whether that was the last handle that could fill the file again.
    pub(super) fn end_rewrite(&mut self, handle: Handle) -> bool {
        let is_last = self.rewriters.remove(&handle) && self.rewriters.is_empty();
        if is_last {
            self.end_promise();
        }
        is_last
    }

    /// Whether it has ever been charged, which takes a quota.
    pub(super) fn is_in_use(&self) -> bool {
        self.total.is_some()
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        if let Some(total) = self.total.clone() {
            self.set_charge(&total, Charge::default());
        }
    }
}

impl Removal {
    pub(super) fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    /// Takes in an edit that removes what the file has in `range`.
    pub(super) fn add(
        &mut self,
        transaction: &mut Transaction<'_>,
        (ino, committed): (Ino, &Attributes),
        range: Range<u64>,
    ) -> Result<()> {
        let range = range.start..range.end.min(committed.size);
        if range == (0..committed.size) {
            (self.bytes, self.version) = (committed.allocated, Some(committed.version));
        } else if !range.is_empty() {
            let count = |gap| bytes_in(transaction, (ino, committed), gap);
            self.bytes += self.ranges.gaps(&range).map(count).sum::<Result<u64>>()?;
        }
        self.version.get_or_insert(committed.version);
        if !range.is_empty() {
            self.ranges.insert(range);
        }
        Ok(())
    }
}

/// How many bytes the committed file has in `range`, or fewer if it has holes and very many fragments.
fn bytes_in(
    transaction: &mut Transaction<'_>,
    (ino, committed): (Ino, &Attributes),
    range: Range<u64>,
) -> Result<u64> {
    let holes = committed.size.saturating_sub(committed.allocated);
    let least = (range.end - range.start).saturating_sub(holes);
    if holes == 0 {
        return Ok(least);
    }
    let found = extents::find(transaction, ino, range.clone(), FRAGMENTS_PER_PAGE)?;
    Ok(least.max(found.iter().map(|it| u64::from(it.clip(&range).extent.length)).sum()))
}

/// How many bytes a commit would leave in the file, with one more write staged. That is exact for a file
/// without holes. In any other, a write that only replaces bytes may count until it is committed.
pub(super) fn bytes_after(
    staged: &mut Staged,
    committed: &Attributes,
    (position, length): (Position, u64),
) -> u64 {
    let size = staged.size(committed.size);
    let size = match position {
        Position::At(offset) | Position::InDoubt(offset) => size.max(offset + length),
        Position::End => size.saturating_add(length),
    };
    let has_changed = staged.removal.version.is_some_and(|it| it != committed.version);
    // What another mount has committed may lie anywhere, and a hole removes only what is in its range.
    let removable = if has_changed && staged.cut.is_none() { 0 } else { committed.allocated };
    staged.removal.bytes = staged.removal.bytes.min(removable);
    let kept = committed.allocated - staged.removal.bytes;
    let bytes = kept.saturating_add(staged.data_bytes() + length);
    // A truncation spares what other mounts have written since, so the file may end up larger.
    if staged.cut.is_some() && has_changed { bytes } else { bytes.min(size) }
}

/// Whether a write lies within the first `former` bytes of a file that has no holes, or is being emptied.
/// However many mounts make such writes, they leave the file no larger than that.
pub(super) fn is_in_place(
    staged: &Staged,
    committed: &Attributes,
    former: u64,
    (position, length): (Position, u64),
) -> bool {
    let is_emptied = staged.cut == Some(0);
    let offset = match position {
        Position::At(offset) | Position::InDoubt(offset) => offset,
        // The truncation fixes where appends go.
        Position::End if is_emptied => staged.size(committed.size),
        Position::End => return false,
    };
    offset + length <= former && (committed.allocated == committed.size || is_emptied)
}

/// Whether a write lies only where the committed file has data, as those of a copy that skips the same holes do.
pub(super) fn is_over_data(
    transaction: &mut Transaction<'_>,
    (ino, committed): (Ino, &Attributes),
    (position, length): (Position, u64),
) -> Result<bool> {
    let (Position::At(offset) | Position::InDoubt(offset)) = position else { return Ok(false) };
    let range = offset..offset + length;
    Ok(range.end <= committed.size && bytes_in(transaction, (ino, committed), range)? == length)
}
