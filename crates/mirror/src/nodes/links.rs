//! Following the names of files as they are shown, moved and removed.

use std::any::Any;
use std::sync::Arc;

use tarn_format::{Ino, Kind, Time};
use tarn_fs::Stat;
use tarn_linux::dentry::Dentry;
use tarn_linux::threads::Thread;

use super::Nodes;
use crate::links::{Overtaking, Returning, Shown};
use crate::node::Node;
use crate::timing::RETURN_TIME;

/// Held by a call that is removing one of a file's several names.
pub struct Unlinking<'a> {
    nodes: &'a Nodes,
    ino: Ino,
    /// The count of links that the kernel will be left with, if it had the true one.
    links_left: Option<u32>,
    /// The caller, and the change time for [`Returning`].
    done: Option<(Thread, Option<Time>)>,
}

impl Nodes {
    /// Notes that a rename is about to have the kernel move a name of `ino` to `dentry`.
    pub fn note_moving(&self, ino: Ino, dentry: &Dentry) {
        self.with(ino, |node| node.links.note_shown_as(dentry));
    }

    /// Whether the kernel may have `file` at `dentry`.
    pub fn may_have_at(&self, file: Ino, dentry: &Dentry) -> bool {
        self.with(file, |node| node.links.may_be_shown_as(dentry))
    }

    /// Notes that the kernel has moved a name of `ino` to `dentry`.
    pub fn note_moved(&self, ino: Ino, dentry: &Dentry) {
        self.with(ino, |node| {
            node.place.shown_in = node.place.shown_in.map(|sole| sole.map(|_| dentry.directory));
            if !node.is_directory() {
                node.place.last_name.iter_mut().for_each(|name| **name = dentry.clone());
            }
        });
        if self.settings.needs_names {
            self.with(ino, |node| (!node.is_directory()).then(|| node.links.cache_as(dentry)));
        }
    }

    /// Notes that a file has lost a name, and keeps `charge` until the kernel forgets the file.
    pub fn note_unlinked(&self, ino: Ino, charge: Option<Arc<dyn Any + Send + Sync>>) {
        self.with(ino, |node| node.links.charge = charge.or(node.links.charge.take()));
    }

    /// Notes that a call is about to remove a name of the file that has `stat`.
    pub fn begin_unlinking(&self, Stat { ino, attributes }: &Stat) -> Option<Unlinking<'_>> {
        (attributes.kind != Kind::Directory && attributes.links > 1).then(|| {
            let links_left = self.with(*ino, |Node { links, copy, .. }| {
                (links.changed_before_removal, links.returning) = (Some(attributes.changed), None);
                (copy.links_told == attributes.links).then(|| attributes.links - 1)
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
        self.with(*ino, |Node { links, copy, .. }| {
            if links.changed_before_removal.is_some_and(|before| before != attributes.changed) {
                return Some(Overtaking::AddLink);
            }
            links.returning.take_if(|it| {
                it.thread == thread
                    || self.observer.now() > it.answered_at + RETURN_TIME
                    || self.observer.is_gone(it.thread)
            });
            let is_known = links.returning.as_ref()?.changed == Some(attributes.changed)
                && copy.has(copy.changes);
            Some(if is_known { Overtaking::Discard } else { Overtaking::AddLink })
        })
    }

    /// Notes that an unseen caller has found `file` at `dentry`. Returns the record instead if that has only other names.
    pub fn show_to_unseen(&self, file: Ino, dentry: &Dentry) -> Option<Shown> {
        self.with(file, |node| {
            let first = || Box::new(Shown { names: vec![dentry.clone()], used_at: self.mark() });
            let shown = node.links.shown_to_unseen.get_or_insert_with(first);
            if !shown.names.contains(dentry) {
                return Some((**shown).clone());
            }
            shown.used_at = self.order.next();
            None
        })
    }

    /// Replaces the names, unless the record has been used since it was `before`. Returns whether it has done so.
    pub fn replace_shown(&self, file: Ino, before: &Shown, names: Vec<Dentry>) -> bool {
        self.with(file, |Node { links, .. }| {
            let shown =
                links.shown_to_unseen.as_deref_mut().filter(|it| it.used_at == before.used_at);
            shown.map(|shown| *shown = Shown { names, used_at: self.order.next() }).is_some()
        })
    }
}

impl Unlinking<'_> {
    /// The file.
    pub fn ino(&self) -> Ino {
        self.ino
    }

    /// Notes that `thread` has removed the name, which has left the file with `stat`, if that is known.
    pub fn note_done(&mut self, thread: Thread, stat: Option<Stat>) {
        let foreseen = stat.map(|it| it.attributes).filter(|it| self.links_left == Some(it.links));
        self.done = Some((thread, foreseen.as_ref().map(|it| it.changed)));
        if let Some(attributes) = foreseen {
            self.nodes.copy(self.ino, |copy| copy.tell_links(&attributes));
        }
    }
}

impl Drop for Unlinking<'_> {
    fn drop(&mut self) {
        let returning = self.done.map(|(thread, changed)| {
            Box::new(Returning { thread, changed, answered_at: self.nodes.observer.now() })
        });
        self.nodes.with(self.ino, |Node { links, .. }| {
            (links.changed_before_removal, links.returning) = (None, returning)
        });
    }
}
