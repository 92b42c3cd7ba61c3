//! The FIFOs that may join a member of a run to an outsider.
//!
//! The kernel tells us only of the check of permissions as one is opened. So it counts as open until the kernel forgets it.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tarn_estate::{Estate, Id, Section, Unreadable};
use tarn_linux::dentry::NodeId;

#[derive(Default)]
pub(super) struct Fifos {
    /// Those that outsiders have opened, and those that members have.
    opened: Mutex<[HashSet<NodeId>; 2]>,
    has_any: AtomicBool,
    is_any_shared: AtomicBool,
    estate: Estate,
}

impl Fifos {
    /// With those that a predecessor knew of.
    pub(super) fn new(estate: &Estate) -> Result<Self, Unreadable> {
        let fifos = Self { estate: estate.clone(), ..Self::default() };
        for Id(fifo, side) in estate.take::<()>(Section::Fifo)?.into_keys() {
            fifos.note_open(NodeId(fifo), side == 1);
        }
        Ok(fifos)
    }

    pub(super) fn bequeath(&self) {
        for (side, fifos) in (0..).zip(&*self.opened.lock()) {
            fifos.iter().for_each(|fifo| self.estate.put(Section::Fifo, Id(fifo.0, side), || ()));
        }
    }

    /// Returns whether both sides have now opened it.
    pub(super) fn note_open(&self, fifo: NodeId, is_member: bool) -> bool {
        self.change(|opened| {
            opened[usize::from(is_member)].insert(fifo);
            self.estate.put(Section::Fifo, Id(fifo.0, is_member.into()), || ());
            opened.iter().all(|side| side.contains(&fifo))
        })
    }

    /// Call this after a FORGET. `is_gone` says whether that was the node's last.
    pub(super) fn note_forget(&self, node: NodeId, is_gone: impl FnOnce() -> bool) {
        let is_known = || self.opened.lock().iter().any(|side| side.contains(&node));
        if self.has_any.load(Ordering::SeqCst) && is_known() && is_gone() {
            self.change(|opened| {
                opened.iter_mut().for_each(|side| _ = side.remove(&node));
                (0..2).for_each(|side| self.estate.remove(Section::Fifo, Id(node.0, side)));
            });
        }
    }

    /// Call this when there is no run, and so no member.
    pub(super) fn forget_members(&self) {
        self.change(|[_, of_members]| {
            of_members.drain().for_each(|fifo| self.estate.remove(Section::Fifo, Id(fifo.0, 1)))
        });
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
