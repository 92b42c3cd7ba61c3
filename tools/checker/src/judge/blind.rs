//! Reads that the kernel answers without asking, which are fresh only if it could be told in time.

use super::contents::pieces_read;
use super::timeline::Timeline;
use crate::history::{Operation, SECOND, Time};

/// How long a mount is given to hear of a change that did not wait for it.
const CATCHING_UP: Time = 3 * SECOND;

/// Takes out of one file's `operations` those that docs/semantics.md allows to be old.
pub(super) fn set_aside(timeline: &Timeline, operations: &mut Vec<&Operation>) {
    operations.retain(|read| {
        let since = read.start - CATCHING_UP;
        // A mount that is paused or cut off has no pages, but a read that begins at the old end needs none.
        let began_at_end = pieces_read(read).is_some_and(<[_]>::is_empty);
        let may_be_old = || {
            began_at_end && (timeline.was_paused(since, read) || timeline.was_cut_off(since, read))
        };
        !read.action.is_blind() || !may_be_old()
    });
}
