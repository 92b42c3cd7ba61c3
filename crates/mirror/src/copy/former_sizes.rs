//! The sizes that the kernel's copy of a file had before its latest.
//!
//! An append goes to the size that the kernel has as the call begins, which can be long before its
//! first piece arrives. So a size counts until the kernel has taken a later one, and the file's lock
//! has then changed hands.

use std::ops::RangeInclusive;

/// Beyond this, the oldest two are merged into the range between them.
const SIZES_MAX: usize = 32;

/// Each with the number of the change that replaced it, oldest first.
#[derive(Default)]
pub(super) struct FormerSizes(Vec<(RangeInclusive<u64>, u64)>);

impl FormerSizes {
    pub(super) fn add(&mut self, size: u64, replaced_by: u64) {
        if self.0.len() == SIZES_MAX {
            let ((oldest, _), next) = (self.0.remove(0), &mut self.0[0].0);
            *next = *oldest.start().min(next.start())..=*oldest.end().max(next.end());
        }
        self.0.push((size..=size, replaced_by));
    }

    /// Whether `size` was replaced only after `change`.
    pub(super) fn had_after(&self, change: u64, size: u64) -> bool {
        self.0.iter().any(|(sizes, replaced_by)| *replaced_by > change && sizes.contains(&size))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Forgets those that `change` or an earlier one replaced.
    pub(super) fn forget_until(&mut self, change: u64) {
        self.0.retain(|(_, replaced_by)| *replaced_by > change);
        self.0.shrink_to_fit();
    }

    /// Follows a change that the kernel makes to whichever size it has.
    pub(super) fn resize(&mut self, size: impl Fn(u64) -> u64) {
        for (sizes, _) in &mut self.0 {
            *sizes = size(*sizes.start())..=size(*sizes.end());
        }
    }
}
