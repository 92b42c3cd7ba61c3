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
    /// The caller, and the change time that the removal has given the file.
    done: Option<(Thread, Time)>,
}

/// Such a call once it has been answered. The kernel may not have taken the link off yet.
pub(super) struct Returning {
    thread: Thread,
    changed: Time,
    answered_at: Instant,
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
                (node.links_before_unlink, node.returning) = (attributes.links, None);
                (node.links_told == attributes.links).then(|| attributes.links - 1)
            });
            Unlinking { nodes: self, ino: *ino, links_left, done: None }
        })
    }

    /// Whether `stat` may show a removal that has not returned, and that leaves the file a name.
    ///
    /// The kernel must not take that count of links, since it takes one off by itself when the call returns. With
    /// none left, it would refuse to link the file.
    pub(crate) fn is_ahead_of_unlink(&self, Stat { ino, attributes }: &Stat) -> bool {
        (1..self.with(*ino, |node| node.links_before_unlink)).contains(&attributes.links)
    }

    /// Whether a reply to `thread` shows only what a removal has done that may still be returning. The kernel must
    /// discard it, or it could count that removal twice.
    pub(crate) fn may_overtake_unlink(&self, thread: Thread, stat: &Stat) -> bool {
        stat.attributes.kind != Kind::Directory
            && self.with(stat.ino, |node| {
                let is_back = |it: &Returning| it.thread == thread;
                node.returning.take_if(|it| is_back(it) || it.answered_at.elapsed() > RETURN_TIME);
                node.returning.as_ref().is_some_and(|it| it.changed == stat.attributes.changed)
                    && node.copy.has(node.copy.changes())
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

    /// Notes that `thread` has removed the name, which has left the file with `stat`.
    pub(crate) fn note_done(&mut self, thread: Thread, stat: &Stat) {
        if self.links_left == Some(stat.attributes.links) {
            self.done = Some((thread, stat.attributes.changed));
            self.nodes.with(self.ino, |node| node.note_change(&stat.attributes));
        }
    }
}

impl Drop for Unlinking<'_> {
    fn drop(&mut self) {
        let returning =
            |(thread, changed)| Returning { thread, changed, answered_at: Instant::now() };
        let returning = self.done.map(returning).map(Box::new);
        self.nodes
            .with(self.ino, |node| (node.links_before_unlink, node.returning) = (0, returning));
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
