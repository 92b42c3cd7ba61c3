//! The kernel can evict an inode, and make it afresh from the reply to any LOOKUP that it has yet to take.
//!
//! All that was seen of its copy is then void, and other requests can overtake the FORGET that would say so. So **while
//! such a reply shows other attributes than the latest, each request has the copy refreshed**, and so does the first
//! after its receipt. A request keeps its inode from being evicted, as does a handle.

use tarn_format::{Attributes, Ino};
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;

use super::Nodes;
use crate::receipts::{Delivery, Unsent};

/// Receipts are looked for whenever the number of a node's replies has doubled, from this number on.
const PURGE_FLOOR: usize = 16;

impl Nodes {
    /// Registers the reply to `thread`'s LOOKUP, which shows `attributes` and must hold the result.
    pub(crate) fn begin_lookup(
        &self,
        id: NodeId,
        thread: Thread,
        attributes: &Attributes,
    ) -> Unsent {
        let (unsent, count) = self.copy(id, |copy| {
            copy.review_lookups(|it| is_followed_by(it, thread));
            (copy.lookups.begin(thread, attributes.into()), copy.lookups.len())
        });
        if count >= PURGE_FLOOR && count.is_power_of_two() {
            self.look_at_callers(id, self.copy(id, |copy| copy.lookups.all()));
        }
        unsent
    }

    /// Has the copy count as out of date if it may have been made from an old reply. `caller` has sent a request.
    pub(crate) fn allow_for_eviction(&self, id: NodeId, caller: Option<Thread>) {
        let outdated = self.copy(id, |copy| {
            copy.review_lookups(|it| caller.is_some_and(|caller| is_followed_by(it, caller)));
            copy.outdated_lookups()
        });
        self.look_at_callers(id, outdated);
    }

    /// Notes a handle that the kernel is to have. [`Self::note_released`] undoes that.
    pub fn note_held(&self, ino: Ino) {
        self.copy(ino, |copy| {
            copy.review_lookups(|_| false);
            copy.lookups.handles += 1;
        });
    }

    /// A look at a thread is slow, so it must not hold the lock on the nodes.
    pub(super) fn look_at_callers(&self, id: NodeId, mut replies: Vec<Delivery>) {
        replies.retain(|it| it.is_seen_taken(&*self.observer, false));
        if !replies.is_empty() {
            let is_taken = |it: &Delivery| replies.iter().any(|taken| taken.sending == it.sending);
            self.copy(id, |copy| copy.review_lookups(is_taken));
        }
    }
}

/// Whether a request from `thread` is a receipt for `reply`.
fn is_followed_by(reply: &Delivery, thread: Thread) -> bool {
    reply.thread == thread && !thread.is_unseen()
}
