//! The FIFOs that may join a member of a run to an outsider.
//!
//! The kernel tells us only of the check of permissions as one is opened. So it counts as open until the kernel forgets it.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tarn_linux::dentry::NodeId;

#[derive(Default)]
pub(super) struct Fifos {
    /// Those that outsiders have opened, and those that members have.
    opened: Mutex<[HashSet<NodeId>; 2]>,
    has_any: AtomicBool,
    is_any_shared: AtomicBool,
}

impl Fifos {
    /// Returns whether both sides have now opened it.
    pub(super) fn note_open(&self, fifo: NodeId, is_member: bool) -> bool {
        self.change(|opened| {
            opened[usize::from(is_member)].insert(fifo);
            opened.iter().all(|side| side.contains(&fifo))
        })
    }

    /// Call this after a FORGET. `is_gone` says whether that was the node's last.
    pub(super) fn note_forget(&self, node: NodeId, is_gone: impl FnOnce() -> bool) {
        let is_known = || self.opened.lock().iter().any(|side| side.contains(&node));
        if self.has_any.load(Ordering::SeqCst) && is_known() && is_gone() {
            self.change(|opened| opened.iter_mut().for_each(|side| _ = side.remove(&node)));
        }
    }

    /// Call this when there is no run, and so no member.
    pub(super) fn forget_members(&self) {
        self.change(|[_, of_members]| of_members.clear());
    }

    pub(super) fn is_any_shared(&self) -> bool {
        self.is_any_shared.load(Ordering::SeqCst)
    }

    fn change<T>(&self, change: impl FnOnce(&mut [HashSet<NodeId>; 2]) -> T) -> T {
        let opened = &mut *self.opened.lock();
        let outcome = change(opened);
        self.has_any.store(opened.iter().any(|side| !side.is_empty()), Ordering::SeqCst);
        self.is_any_shared.store(!opened[0].is_disjoint(&opened[1]), Ordering::SeqCst);
        outcome
    }
}
