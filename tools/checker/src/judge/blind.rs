//! Reads that the kernel answers without asking, which are fresh only if it could be told in time.

use super::timeline::Timeline;
use crate::history::{History, Operation, SECOND, Time};

/// How long a mount is given to hear of a change that did not wait for it.
const CATCHING_UP: Time = 3 * SECOND;

/// Takes out of one file's `operations` those that docs/semantics.md allows to be old.
pub(super) fn set_aside(history: &History, timeline: &Timeline, operations: &mut Vec<&Operation>) {
    let is_hasty = |it: &&Operation| history.is_deferred_close(it);
    let hasty: Vec<_> = operations.iter().copied().filter(is_hasty).collect();
    operations.retain(|read| {
        let since = read.start - CATCHING_UP;
        !read.action.is_blind()
            || !timeline.was_out_of_touch(since, read)
                && !hasty.iter().any(|close| since <= close.end && close.start <= read.end)
    });
}
