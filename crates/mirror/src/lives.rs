//! The record of what the kernel of a cached mount may use without asking. `mirror/lives.rs` has the rules.
//!
//! The mount tells it of changes with its own state locked. So nothing here waits, or takes another lock.

mod attributes;
mod names;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Included, Unbounded};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use parking_lot::Mutex;
use tarn_format::{Ino, Key, KeyRange, Part};
use tarn_linux::dentry::NodeId;

use self::attributes::AttributeLife;
pub(crate) use self::names::{Name, Names};
use crate::driver::Observer;
use crate::expiry::TimedDelivery;
use crate::timing::CONTENTION_TIME;

/// How many records on each side of a recall are searched for one that is worth sparing.
const NEIGHBOURS_MAX: usize = 64;

pub(crate) struct Lives {
    /// In the order of the keys, since leases are given up by range. Notifications are sent under this lock, so
    /// whoever has had it knows that they are over.
    pub(crate) records: Mutex<Records>,
    /// The replies whose lives a notification has failed to end (`mirror/first_lookups.rs`). Lock it after the records.
    pub(crate) late: Mutex<Vec<Late>>,
    /// It spares the other replies that lock.
    pub(crate) has_late: AtomicBool,
    /// The directories that have doubtful names.
    doubts: UnboundedSender<(Ino, NodeId)>,
    pub(crate) unheeded_doubts: Mutex<Option<UnboundedReceiver<(Ino, NodeId)>>>,
    /// The same directories, and some that have none left. It is locked after `records`.
    doubted: Mutex<BTreeSet<(Ino, NodeId)>>,
    /// Whether there are any of those. It spares every lookup both locks.
    has_doubted: AtomicBool,
}

#[derive(Default)]
pub(crate) struct Records {
    pub(crate) by_node: BTreeMap<(Ino, NodeId), Record>,
    /// Whether any attributes have been given a life since all were last invalidated.
    pub(crate) may_have_attributes: bool,
    /// How many names have ever been recorded, and how many of those before all were last doubted.
    pub(crate) names_recorded: u64,
    pub(crate) names_doubted: u64,
}

#[derive(Default)]
pub(crate) struct Record {
    pub(crate) attributes: Option<AttributeLife>,
    pub(crate) names: Option<Box<Names>>,
}

#[derive(Clone)]
pub(crate) struct Late {
    pub(crate) node: NodeId,
    pub(crate) reply: Arc<TimedDelivery>,
}

/// The means of acting on what a change does to the records.
#[derive(Clone, Copy)]
pub(crate) struct Ender<'a> {
    pub(crate) lives: &'a Lives,
    pub(crate) observer: &'a dyn Observer,
    pub(crate) invalidate: &'a dyn Fn(NodeId) -> bool,
}

impl Default for Lives {
    fn default() -> Self {
        let (doubts, receiver) = unbounded();
        let (records, doubted, has_doubted, late, has_late) = Default::default();
        Self {
            records,
            doubted,
            has_doubted,
            late,
            has_late,
            doubts,
            unheeded_doubts: Mutex::new(Some(receiver)),
        }
    }
}

impl Lives {
    /// Runs `action` on the names of a directory, if any are recorded.
    pub(crate) fn names<T: Default>(
        &self,
        directory: (Ino, NodeId),
        action: impl FnOnce(&mut Names) -> T,
    ) -> T {
        let mut records = self.records.lock();
        let names = records.by_node.get_mut(&directory).and_then(|it| it.names.as_deref_mut());
        names.map(action).unwrap_or_default()
    }

    /// Notes that `reply` can leave the kernel with no life.
    pub(crate) fn forget_late(&self, reply: &Arc<TimedDelivery>) {
        let mut late = self.late.lock();
        late.retain(|it| !Arc::ptr_eq(&it.reply, reply));
        self.has_late.store(!late.is_empty(), SeqCst);
    }

    /// Every name, with its directory.
    pub(crate) fn all_names(&self) -> Vec<(NodeId, Name)> {
        let mut all = Vec::new();
        for ((_, id), record) in &self.records.lock().by_node {
            all.extend(record.names.iter().flat_map(|it| it.all()).map(|it| (*id, it.clone())));
        }
        all
    }

    /// Whether any directory has doubtful names.
    pub(crate) fn has_doubts(&self) -> bool {
        if !self.has_doubted.load(SeqCst) {
            return false;
        }
        let (records, mut doubted) = (self.records.lock(), self.doubted.lock());
        while let Some(first) = doubted.first() {
            if records.by_node.get(first).is_some_and(Record::has_doubts) {
                return true;
            }
            doubted.pop_first();
        }
        self.has_doubted.store(false, SeqCst);
        false
    }

    /// The doubtful names that are `chosen`, each with its directory.
    pub(crate) fn doubtful_names(&self, chosen: impl Fn(&Name) -> bool) -> Vec<(NodeId, Name)> {
        let (records, mut all) = (self.records.lock(), Vec::new());
        for directory in &*self.doubted.lock() {
            let names = records.by_node.get(directory).and_then(|it| it.names.as_deref());
            let names = names.into_iter().flat_map(Names::doubted).filter(|it| chosen(it));
            all.extend(names.map(|it| (directory.1, it.clone())));
        }
        all
    }

    /// Returns the names that were recorded in a node which the kernel has forgotten.
    pub(crate) fn forget(&self, node: (Ino, NodeId)) -> Vec<Name> {
        let record = self.records.lock().by_node.remove(&node);
        record.and_then(|it| it.names).map(|it| it.all().cloned().collect()).unwrap_or_default()
    }

    /// The widest range around `range` that takes in nothing more of what the kernel has.
    pub(crate) fn gap_around(&self, range: &KeyRange) -> KeyRange {
        let (records, all) = (self.records.lock(), Key::everything());
        let is_in_use = |(_, record): &(_, &Record)| record.is_in_use();
        let below = (Unbounded, Included((range.start.ino(), NodeId(u64::MAX))));
        let below = records.by_node.range(below).rev().take(NEIGHBOURS_MAX).find(is_in_use);
        let above = records.by_node.range((range.end.ino(), NodeId(0))..);
        let above = above.take(NEIGHBOURS_MAX).find(is_in_use);
        let start = below.map_or(all.start, |((ino, _), _)| Key::all_of(*ino).end);
        let end = above.map_or(all.end, |((ino, _), _)| Key::first_of(*ino));
        start.min(range.start.clone())..end.max(range.end.clone())
    }
}

impl Record {
    pub(crate) fn has_doubts(&self) -> bool {
        self.names.as_ref().is_some_and(|names| names.has_doubts())
    }

    fn is_in_use(&self) -> bool {
        self.attributes.is_some()
            || self.names.as_ref().is_some_and(|it| !it.live.is_empty() || it.listing.is_unchanged)
    }
}

impl Ender<'_> {
    /// The value of `key` is changing.
    pub(crate) fn void_key(self, key: &Key) {
        let (ino, part) = (key.ino(), key.part());
        match part {
            Some(Part::Attributes) => self.each(ino..=ino, |(_, id), record| {
                self.end(id, record);
                // It shows the directory's parent.
                record.names.iter_mut().for_each(|names| names.listing.doubt());
            }),
            Some(Part::Tally(_) | Part::Entry(_)) => self.each(ino..=ino, |node, record| {
                let Some(names) = &mut record.names else { return self.end(node.1, record) };
                if let Some(Part::Entry(name)) = part {
                    names.changed.extend(names.live.remove(name));
                }
                (names.has_changed, names.listing.is_unchanged) = (true, false);
                // The kernel ends these lives itself as the call returns, but a late reply would begin another.
                if names.changers == 0 {
                    names.listing.doubt();
                    self.doubt_changes(node, record);
                } else if !record.attributes.as_ref().is_some_and(AttributeLife::is_taken) {
                    self.end(node.1, record);
                }
            }),
            _ => {}
        }
    }

    /// Other mounts may change the keys in `range` from now on.
    pub(crate) fn void_range(self, range: &KeyRange) {
        self.each(range.start.ino()..=range.end.ino(), |node @ (ino, id), record| {
            // A directory's times and its count of links change with any of its names.
            let has_names = overlaps_names(range, ino);
            if has_names || range.contains(&Key::first_of(ino)) {
                self.end(id, record);
                record.names.iter_mut().for_each(|names| names.listing.doubt());
            }
            if let Some(names) = record.names.as_mut().filter(|_| has_names) {
                names.contended_until = self.observer.now() + CONTENTION_TIME;
                let is_lost = |name: &[u8]| range.contains(&Key::new(ino, Part::Entry(name)));
                names.changed.extend(names.live.extract_if(.., |it, _| is_lost(it)).map(|it| it.1));
                self.doubt_changes(node, record);
            }
        });
    }

    /// Other mounts may see what this one has done to the keys in `range`, perhaps before its own kernel does.
    pub(crate) fn share_range(self, range: &KeyRange) {
        self.each(range.start.ino()..=range.end.ino(), |node, record| {
            if record.names.as_ref().is_some_and(|it| it.has_changed)
                && overlaps_names(range, node.0)
            {
                self.doubt_changes(node, record);
            }
        });
    }

    /// Doubts the names in `directories` that are `chosen`.
    pub(crate) fn doubt(
        self,
        directories: RangeInclusive<Ino>,
        chosen: impl Fn(NodeId, &[u8]) -> bool,
    ) {
        self.each(directories, |node, record| {
            let Some(names) = &mut record.names else { return };
            let doubted = names.live.extract_if(.., |name, _| chosen(node.1, name));
            names.changed.extend(doubted.map(|it| it.1));
            if !names.changed.is_empty() {
                self.doubt_changes(node, record);
            }
        });
    }

    /// Invalidates all attributes, which leaves the kernel no way to a name.
    pub(crate) fn end_all(self) {
        let mut records = self.lives.records.lock();
        if std::mem::take(&mut records.may_have_attributes) {
            records.by_node.iter_mut().for_each(|((_, id), record)| self.end(*id, record));
        }
    }

    /// Stops relying on the kernel to apply the changes in a directory by itself.
    pub(crate) fn doubt_changes(self, node: (Ino, NodeId), record: &mut Record) {
        // Before any notification, whose effect a lookup could follow.
        self.lives.has_doubted.store(true, SeqCst);
        self.end(node.1, record);
        let Some(names) = &mut record.names else { return };
        names.has_changed = false;
        if !names.changed.is_empty() {
            names.doubtful.append(&mut names.changed);
            self.lives.doubted.lock().insert(node);
            let _ = self.lives.doubts.unbounded_send(node);
        }
    }

    pub(crate) fn end(self, id: NodeId, record: &mut Record) {
        let Some(life) = record.attributes.take().filter(|it| !it.is_over(self.observer)) else {
            return;
        };
        let untaken = life.first.filter(|reply| !reply.has_receipt());
        if let (false, Some(reply)) = ((self.invalidate)(id), untaken) {
            let mut late = self.lives.late.lock();
            late.push(Late { node: id, reply });
            self.lives.has_late.store(true, SeqCst);
        }
    }

    pub(crate) fn each(
        self,
        inodes: RangeInclusive<Ino>,
        mut action: impl FnMut((Ino, NodeId), &mut Record),
    ) {
        let nodes = (*inodes.start(), NodeId(0))..=(*inodes.end(), NodeId(u64::MAX));
        let is_empty = |node: &_, record: &mut Record| {
            action(*node, record);
            record.attributes.is_none() && record.names.is_none()
        };
        self.lives.records.lock().by_node.extract_if(nodes, is_empty).for_each(drop);
    }
}

fn overlaps_names(range: &KeyRange, directory: Ino) -> bool {
    let names = Key::family(directory, Part::Entry(b""));
    range.start < names.end && names.start < range.end
}
