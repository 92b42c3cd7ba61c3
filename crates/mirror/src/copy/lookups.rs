//! The replies to one inode's LOOKUPs that the kernel is not known to have taken. `nodes/evictions.rs` says why they matter.

use tarn_linux::threads::Thread;

use super::facts::Facts;
use crate::receipts::{Delivery, Unsent};

#[derive(Default)]
pub(crate) struct Lookups {
    /// Each thread's, with what it shows. One stands for all those to unseen callers, with `None` if they differ.
    replies: Vec<(Delivery, Option<Facts>)>,
    /// How many handles keep the kernel from evicting the inode.
    pub(crate) handles: u32,
}

impl Lookups {
    pub(crate) fn begin(&mut self, thread: Thread, facts: Facts) -> Unsent {
        let (delivery, unsent) = Delivery::begin(thread);
        match self.replies.iter_mut().find(|(it, _)| it.thread == thread) {
            Some((_, shown)) => *shown = shown.filter(|it| *it == facts),
            None => {
                self.replies.reserve_exact(1);
                self.replies.push((delivery, Some(facts)));
            }
        }
        unsent
    }

    pub(super) fn forget(&mut self, is_taken: impl Fn(&Delivery) -> bool) {
        self.replies.retain(|(it, _)| !is_taken(it));
        // Most nodes have none for most of their lives.
        self.replies.shrink_to_fit();
    }

    /// Those from which the kernel could make an inode that has other attributes than the `latest`.
    pub(super) fn outdated(&self, latest: Option<Facts>) -> impl Iterator<Item = &Delivery> {
        let replies = self.replies.iter().filter(move |it| self.handles == 0 && it.1 != latest);
        replies.map(|(delivery, _)| delivery)
    }

    pub(crate) fn all(&self) -> Vec<Delivery> {
        self.replies.iter().map(|(delivery, _)| delivery.clone()).collect()
    }

    pub(crate) fn len(&self) -> usize {
        self.replies.len()
    }
}
