//! The nodes of inodes that have lost their names (see `references.rs`).

use std::any::Any;
use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tarn_format::{Attributes, Ino, Kind, Time};
use tarn_fs::Stat;

use super::{Node, Nodes};
use crate::dentry::{Dentry, NodeId};
use crate::threads::Thread;

/// A file that is cached under more is only kept for longer.
const NAMES_MAX: usize = 8;
/// How long the caller of a removal is given to take its reply. One that keeps running gives no proof that it has.
const RETURN_TIME: Duration = Duration::from_secs(1);

/// Held by a call that is removing one of a file's several names.
pub(crate) struct Unlinking<'a> {
    nodes: &'a Nodes,
    ino: Ino,
    /// The count of links that the kernel will be left with, if it had the true one.
    links_left: Option<u32>,
    /// The caller, and the change time that the removal has given the file if the kernel will then have the true count.
    done: Option<(Thread, Option<Time>)>,
}

/// Such a call once it has been answered. The kernel may not have taken the link off yet.
pub(super) struct Returning {
    thread: Thread,
    changed: Option<Time>,
    answered_at: Instant,
}

/// What becomes of a reply that may reach the kernel before a removal returns.
#[derive(PartialEq, Eq)]
pub(crate) enum Overtaking {
    /// It shows nothing but that removal, so the kernel's own count will be right.
    Discard,
    /// The kernel may be left with a link too many until its next look, which at worst delays `DELETE_SELF`.
    AddLink,
}

impl Nodes {
    /// Every node of these `inodes`.
    pub(crate) fn of(&self, inodes: &HashSet<Ino>) -> Vec<NodeId> {
        let wanted = self.nodes.iter().filter(|node| inodes.contains(&node.ino));
        wanted.map(|node| *node.key()).collect()
    }

    /// Notes that a file has lost a name, and keeps `charge` until the kernel forgets the file.
    pub(crate) fn note_unlinked(&self, ino: Ino, charge: Option<Arc<dyn Any + Send + Sync>>) {
        self.with(ino, |node| node.charge = charge.or(node.charge.take()));
    }

    /// Notes that a call is about to remove a name of the file that has `stat`.
    pub(crate) fn begin_unlinking(&self, Stat { ino, attributes }: &Stat) -> Option<Unlinking<'_>> {
        (attributes.kind != Kind::Directory && attributes.links > 1).then(|| {
            let links_left = self.with(*ino, |node| {
                (node.changed_before_unlink, node.returning) = (Some(attributes.changed), None);
                (node.links_told == attributes.links).then(|| attributes.links - 1)
            });
            Unlinking { nodes: self, ino: *ino, links_left, done: None }
        })
    }

    /// How to keep the kernel from counting a removal twice, if `stat` may show one that has not returned yet.
    ///
    /// The kernel takes a link off by itself when that call returns. With none left, it would refuse to link the file.
    pub(crate) fn overtaking(
        &self,
        thread: Thread,
        Stat { ino, attributes }: &Stat,
    ) -> Option<Overtaking> {
        if attributes.kind == Kind::Directory || attributes.links == 0 {
            return None;
        }
        self.with(*ino, |node| {
            if node.changed_before_unlink.is_some_and(|before| before != attributes.changed) {
                return Some(Overtaking::AddLink);
            }
            node.returning.take_if(|it| {
                it.thread == thread || it.answered_at.elapsed() > RETURN_TIME || it.thread.is_gone()
            });
            let is_known = node.returning.as_ref()?.changed == Some(attributes.changed)
                && node.copy.has(node.copy.changes());
            Some(if is_known { Overtaking::Discard } else { Overtaking::AddLink })
        })
    }

    /// Notes that the kernel has moved a name of `ino` to `dentry`.
    pub(crate) fn note_moved(&self, ino: Ino, dentry: &Dentry) {
        if self.needs_names {
            self.with(ino, |node| node.note_name(dentry));
        }
    }

    /// The names that keep a file in the kernel's cache. There are none if it can be evicted without them.
    pub(crate) fn names_of(&self, id: NodeId) -> Box<[Dentry]> {
        self.with(id, |node| node.names.clone())
    }
}

impl Unlinking<'_> {
    pub(crate) fn ino(&self) -> Ino {
        self.ino
    }

    /// Notes that `thread` has removed the name, which has left the file with `stat`, if that is known.
    pub(crate) fn note_done(&mut self, thread: Thread, stat: Option<Stat>) {
        let foreseen = stat.map(|it| it.attributes).filter(|it| self.links_left == Some(it.links));
        self.done = Some((thread, foreseen.as_ref().map(|it| it.changed)));
        if let Some(attributes) = foreseen {
            self.nodes.with(self.ino, |node| node.note_change(&attributes));
        }
    }
}

impl Drop for Unlinking<'_> {
    fn drop(&mut self) {
        let returning =
            |(thread, changed)| Returning { thread, changed, answered_at: Instant::now() };
        let returning = self.done.map(returning).map(Box::new);
        self.nodes.with(self.ino, |node| {
            (node.changed_before_unlink, node.returning) = (None, returning)
        });
    }
}

impl Node {
    /// Notes that the kernel is to have the change time and the count of links in `attributes`.
    pub(super) fn note_change(&mut self, attributes: &Attributes) {
        if self.copy.note_change_time(attributes.changed) {
            self.links_told = attributes.links;
        }
    }

    pub(super) fn note_name(&mut self, dentry: &Dentry) {
        if !self.is_directory && !self.names.contains(dentry) {
            self.names = [dentry].into_iter().chain(&self.names).take(NAMES_MAX).cloned().collect();
        }
    }
}
