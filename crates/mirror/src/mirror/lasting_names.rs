//! Lets the kernel of a cached mount keep names, and absent names, for as long as this mount has their leases.
//!
//! The kernel checks a directory's attributes before it uses a name in it. So when a name becomes *doubtful*, those are
//! invalidated, which takes no lock, and the lease can go at once. **The directory's GETATTR then waits until its doubtful
//! names have been withdrawn** (`withdrawal.rs`).

use std::sync::Arc;

use minicbor::bytes::ByteVec;
use tarn_estate::{Id, Section, Unreadable};
use tarn_format::Ino;
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::threads::Thread;

use super::Mirror;
use super::lives::Life;
use crate::driver::Driver;
use crate::expiry::TimedDelivery;
use crate::lives::{Name, Names};
use crate::timing::{CONTENTION_TIME, LASTING_NAME_LIFE};

/// Nothing says when the kernel drops a name, so all are withdrawn after this many. Their records take about 40 MB.
const NAMES_MAX: u64 = 250_000;
/// A name whose lookups keep coming without receipts gets no further life.
const REPLIES_MAX: usize = 8;
const EVERY_INODE: std::ops::RangeInclusive<Ino> = Ino(0)..=Ino(u64::MAX);

/// A request whose caller has a directory's lock, in order to change its names.
#[must_use]
pub struct NameChange<'a, D: Driver> {
    mirror: &'a Mirror<D>,
    directory: (Ino, NodeId),
    has_succeeded: bool,
}

impl<D: Driver> Mirror<D> {
    /// The life of `dentry` in the reply to a program's LOOKUP, which shows `node` there, or nothing.
    pub fn give_name_life(
        &self,
        thread: Thread,
        dentry: &Dentry,
        node: Option<NodeId>,
    ) -> Option<Life> {
        let observer = &*self.nodes.observer;
        if self.nodes.lives.is_none() || !observer.can_see(thread) || !self.may_last(dentry, node) {
            return None;
        }
        // The kernel takes an absent name under the directory's lock, so a withdrawal cannot overtake that.
        let (reply, unsent) = node.map(|_| self.owed.expect(thread, observer)).unzip();
        let has_room = |names: &Names| {
            names.live.get(&*dentry.name).is_none_or(|it| {
                it.replies.iter().filter(|it| !it.has_receipt()).count() < REPLIES_MAX
            })
        };
        let is_open = |names: &Names| {
            names.changers == 0
                && !names.has_doubts()
                && names.contended_until <= observer.now()
                && has_room(names)
        };
        let is_kept = self.keep_name(dentry, node, Vec::from_iter(reply), is_open);
        is_kept.then_some(Life(LASTING_NAME_LIFE, unsent))
    }

    /// Call this first for a request by `thread` that changes names in `directory`.
    pub fn begin_name_change(&self, thread: Thread, directory: NodeId) -> NameChange<'_, D> {
        let mut change =
            NameChange { mirror: self, directory: Default::default(), has_succeeded: false };
        let Some(lives) = &self.nodes.lives else { return change };
        change.directory = (self.nodes.ino(directory), directory);
        self.owed.note_request(thread, &*self.nodes.observer);
        let applied = {
            let mut records = lives.records.lock();
            let record = records.by_node.entry(change.directory).or_default();
            let names = record.names.get_or_insert_default();
            names.changers += 1;
            // The lock has changed hands, so the kernel has applied the last change.
            names.has_changed = false;
            std::mem::take(&mut names.changed)
        };
        self.nodes.erase_names(directory, &applied);
        change
    }

    /// Follows a rename, after which the kernel moves each name in `moves` together with the rest of its life.
    pub(super) fn carry_lives(&self, moves: &[(&Dentry, Option<&Dentry>)]) {
        let Some(lives) = &self.nodes.lives else { return };
        let carried = Vec::from_iter(moves.iter().filter_map(|&(from, to)| {
            let directory = (self.nodes.ino(from.directory), from.directory);
            Some((lives.names(directory, |names| names.at(&from.name)), to?))
        }));
        for (names, to) in carried {
            for Name { node, replies, .. } in names.into_iter().filter(|it| it.node.is_some()) {
                if !self.keep_name(to, node, replies, |_| true) {
                    // A call that has passed the directory already then stops at the inode.
                    node.inspect(|node| self.end_life(*node));
                }
            }
        }
    }

    /// Records that the kernel may have `node` at `dentry`, if its directory `is_open` to that. Returns whether the
    /// name may last. If it may not, and has been recorded, it is doubtful.
    pub(super) fn keep_name(
        &self,
        dentry: &Dentry,
        node: Option<NodeId>,
        replies: Vec<Arc<TimedDelivery>>,
        is_open: impl FnOnce(&Names) -> bool,
    ) -> bool {
        let Some(lives) = &self.nodes.lives else { return false };
        let directory = (self.nodes.ino(dentry.directory), dentry.directory);
        let (number, is_full, earlier) = {
            let records = &mut *lives.records.lock();
            let names = records.by_node.entry(directory).or_default().names.get_or_insert_default();
            if !is_open(names) {
                return false;
            }
            records.names_recorded += 1;
            let number = records.names_recorded;
            let is_full = number - records.names_doubted >= NAMES_MAX;
            if is_full {
                records.names_doubted = number;
            }
            (
                number,
                is_full,
                names.add(Name { number, name: dentry.name[..].into(), node, replies }),
            )
        };
        self.nodes.record_name(dentry.directory, number, &dentry.name, node);
        self.nodes.erase_names(dentry.directory, earlier.as_slice());
        let may_last = self.may_last(dentry, node);
        if !may_last {
            self.doubt_name(dentry);
        }
        if is_full {
            self.doubt_all_names();
        }
        may_last
    }

    /// Has the kernel look `dentry` up again, once the GETATTR of its directory has been answered. It never waits.
    pub fn doubt_name(&self, Dentry { directory, name }: &Dentry) {
        self.end_with(|ender| {
            let ino = self.nodes.ino(*directory);
            ender.doubt(ino..=ino, |id, it| id == *directory && it == name);
        });
    }

    /// The same, and for a while no lookup gives it a new life.
    pub fn bar_lasting_name(&self, dentry: &Dentry) {
        let Some(lives) = &self.nodes.lives else { return };
        let until = self.nodes.observer.now() + CONTENTION_TIME;
        let directory = (self.nodes.ino(dentry.directory), dentry.directory);
        lives.names(directory, |names| names.contended_until = until);
        self.doubt_name(dentry);
    }

    /// Doubts all names.
    pub(super) fn doubt_all_names(&self) {
        self.end_with(|ender| ender.doubt(EVERY_INODE, |_, _| true));
    }

    /// Whether any name is doubtful.
    pub fn has_any_doubts(&self) -> bool {
        self.nodes.lives.as_ref().is_some_and(|lives| lives.has_doubts())
    }

    /// Whether the kernel may have anything at `dentry` that it need not look up.
    pub fn has_lasting_name(&self, dentry: &Dentry) -> bool {
        let Some(lives) = &self.nodes.lives else { return false };
        let directory = (self.nodes.ino(dentry.directory), dentry.directory);
        lives.names(directory, |names| names.at(&dentry.name).iter().any(|it| it.node.is_some()))
    }

    /// The doubtful names that lead to `ino` or are called `name`, each with the node that the kernel has there.
    pub fn doubtful_names(&self, ino: Ino, name: Option<&[u8]>) -> Vec<(Dentry, NodeId)> {
        let Some(lives) = &self.nodes.lives else { return Vec::new() };
        let names =
            lives.doubtful_names(|it| it.node == Some(ino.into()) || Some(&*it.name) == name);
        let present = |(directory, it): (_, Name)| {
            Some((Dentry { directory, name: it.name.to_vec() }, it.node?))
        };
        names.into_iter().filter_map(present).collect()
    }

    /// The file that the kernel surely has at `dentry`, whose directory's lock a call holds exclusively.
    ///
    /// That call's thread has `seen` this file there of late. But the kernel looks no lasting name up, so that may have been in an earlier call.
    pub fn file_at(&self, dentry: &Dentry, seen: Option<Ino>) -> Option<Ino> {
        let Some(lives) = &self.nodes.lives else { return seen };
        let (directory, seen) =
            ((self.nodes.ino(dentry.directory), dentry.directory), seen.map(NodeId::from));
        let node = lives.names(directory, |names| {
            if let Some(live) = names.live.get(&*dentry.name) {
                return Some(live.node);
            }
            let doubted = names.doubted().filter(|it| *it.name == *dentry.name);
            let mut candidates = doubted.filter_map(|it| it.node).chain(seen);
            Some(candidates.next().filter(|first| candidates.all(|it| it == *first)))
        });
        node.unwrap_or(seen).filter(|it| !self.nodes.is_directory(*it)).map(|it| Ino(it.0))
    }

    fn may_last(&self, dentry: &Dentry, node: Option<NodeId>) -> bool {
        let Self { nodes, driver, .. } = self;
        node.is_none_or(|node| !nodes.is_directory(node) || nodes.is_at(node, dentry))
            && !nodes.is_in_layer(dentry.directory)
            && !self.barred.lock().contains(dentry)
            && driver.has_lease_on_name(
                nodes.ino(dentry.directory),
                &dentry.name,
                node.map(|node| nodes.ino(node)),
            )
    }

    /// Ends all the lives that a predecessor has given. Call it once the nodes have been taken over.
    pub fn inherit_lives(&self) -> Result<(), Unreadable> {
        let Some(lives) = &self.nodes.lives else { return Ok(()) };
        let left = self.nodes.estate().take::<(ByteVec, Option<u64>)>(Section::LastingName)?;
        for (Id(directory, number), (name, node)) in left {
            let directory = (self.nodes.ino(NodeId(directory)), NodeId(directory));
            let name =
                Name { number, name: name[..].into(), node: node.map(NodeId), replies: Vec::new() };
            let records = &mut *lives.records.lock();
            records.names_recorded = records.names_recorded.max(number);
            records.names_doubted = records.names_recorded;
            let record = records.by_node.entry(directory).or_default();
            record.names.get_or_insert_default().changed.push(name);
        }
        self.doubt_all_names();
        // Its last replies may have been taken only since they were first invalidated.
        self.nodes.all().into_iter().for_each(|node| self.driver.void_replies(node));
        Ok(())
    }
}

impl<D: Driver> NameChange<'_, D> {
    /// Notes that the reply will report success, so that the kernel applies the change to what it has.
    pub fn succeed(&mut self) {
        self.has_succeeded = true;
    }
}

impl<D: Driver> Drop for NameChange<'_, D> {
    fn drop(&mut self) {
        let directory = self.directory;
        self.mirror.end_with(|ender| {
            let mut records = ender.lives.records.lock();
            let Some(record) = records.by_node.get_mut(&directory) else { return };
            let Some(names) = &mut record.names else { return };
            names.changers -= 1;
            if names.has_changed && !self.has_succeeded {
                names.listing.doubt();
                ender.doubt_changes(directory, record);
            }
        });
    }
}
