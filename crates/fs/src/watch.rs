//! Turning the batches of every mount into the paths that they change.
//!
//! A batch names inodes, and a file does not know its names. So a watcher reads all the names
//! once, and keeps them up to date from the very batches that it reports.

pub(crate) mod entries;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use tarn_chunks::ReadError;
use tarn_coordination::{Feed, InUse};
use tarn_format::{Batch, Entry, Ino, Key, Kind, Part, Value};

use crate::context::Context;

/// The paths of one batch may take this much to spell out. Deep directories and hard links can make
/// that far more than the batch itself, and a watcher then misses the batch.
const REPORT_BYTES_MAX: usize = 64 << 20;
/// What each step of a path is charged besides its name, for the work of finding it.
const STEP_BYTES: usize = 64;

/// Follows the changes to a volume.
pub struct Watcher {
    names: NameTable,
    /// `None` once a batch was too much to report.
    feed: Option<Feed>,
    /// Keeps the mount awake.
    _root: Option<InUse>,
}

/// Something that has happened to a path, and is durable.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PathChange {
    /// What happened.
    pub event: PathEvent,
    /// Relative to the root, whose own path is empty.
    pub path: Vec<u8>,
    /// Whether it is, or was, a directory. If so, what is under it came or went too.
    pub is_directory: bool,
}

/// What can happen to a path, in the order in which a batch's changes are reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PathEvent {
    /// It was unlinked, or renamed away.
    Removed,
    /// It was made, linked or renamed into place, perhaps over something else.
    Created,
    /// Its bytes, attributes or extended attributes changed.
    Modified,
}

/// Every directory entry, both ways round.
#[derive(Default)]
struct NameTable {
    entries: BTreeMap<Key, Entry>,
    links: BTreeSet<(Ino, Key)>,
    /// What the paths of the present batch have cost so far.
    spent: Cell<usize>,
}

/// Follows what every mount changes.
pub struct Changes {
    context: Arc<Context>,
}

impl Changes {
    pub(crate) fn new(context: Arc<Context>) -> Self {
        Self { context }
    }

    /// Starts watching. Whatever is changed after this returns will be reported.
    pub async fn watch(&self) -> Result<Watcher, ReadError> {
        let _root = self.context.mount.keep(Ino::ROOT);
        let (mut keys, feed) = self.context.mount.follow_openly().await?;
        let mut names = NameTable::default();
        while let Some((key, value)) = keys.next_live().await? {
            if is_name(&key) {
                names.set(&key, Some(&value));
            }
        }
        Ok(Watcher { names, feed: Some(feed), _root })
    }

    /// The paths whose changes had returned, and may have gone with the last lapse. A lost directory stands for all below it.
    pub async fn lost_paths(&self) -> Result<BTreeSet<Vec<u8>>, ReadError> {
        let lost = self.context.mount.lost_changes();
        if lost.is_empty() {
            return Ok(BTreeSet::new());
        }
        let names = self.watch().await?.names;
        let (entries, inodes): (Vec<_>, Vec<_>) = lost.iter().partition(|key| is_name(key));
        let links = inodes.iter().flat_map(|key| names.links_to(key.ino()));
        let changes = links.chain(entries).filter_map(|it| names.change(PathEvent::Modified, it));
        let root = lost.contains(&Key::first_of(Ino::ROOT)).then(|| b".".to_vec());
        Ok(changes.map(|change| change.path).chain(root).collect())
    }
}

impl Watcher {
    /// What the next batch changed; `None` once some have been missed, and for ever after.
    pub async fn next(&mut self) -> Option<Vec<PathChange>> {
        let batch = self.feed.as_mut()?.next().await?;
        let changes = self.names.apply(&batch);
        if self.names.spent.take() > REPORT_BYTES_MAX {
            self.feed = None;
        }
        self.feed.as_ref().map(|_| changes)
    }
}

impl NameTable {
    fn apply(&mut self, batch: &Batch) -> Vec<PathChange> {
        let renamed = || batch.changes.iter().filter(|(key, _)| is_name(key));
        // Even a name that came and went within the batch: somebody may have seen it meanwhile.
        let removed = renamed().filter(|(_, value)| value.is_none());
        let mut changes: Vec<_> =
            removed.filter_map(|(key, _)| self.change(PathEvent::Removed, key)).collect();
        renamed().for_each(|(key, value)| self.set(key, value.as_ref()));

        let created: BTreeSet<_> =
            renamed().filter(|(_, value)| value.is_some()).map(|(key, _)| key).collect();
        changes.extend(created.iter().filter_map(|key| self.change(PathEvent::Created, key)));
        for (key, _) in batch.changes.iter().filter(|(key, _)| key.part() == Some(Part::Attributes))
        {
            let event = PathEvent::Modified;
            if key.ino() == Ino::ROOT {
                changes.push(PathChange { event, path: Vec::new(), is_directory: true });
            }
            let older = self.links_to(key.ino()).filter(|name| !created.contains(name));
            changes.extend(older.filter_map(|name| self.change(event, name)));
        }
        changes.sort();
        changes
    }

    fn set(&mut self, name: &Key, value: Option<&Bytes>) {
        if let Some(old) = self.entries.remove(name) {
            self.links.remove(&(old.ino, name.clone()));
        }
        if let Some(entry) = value.and_then(|value| Entry::decode(value).ok()) {
            self.entries.insert(name.clone(), entry);
            self.links.insert((entry.ino, name.clone()));
        }
    }

    fn links_to(&self, ino: Ino) -> impl Iterator<Item = &Key> {
        let links = self.links.range((ino, Key::from_bytes(&[]))..);
        links.take_while(move |(linked, _)| *linked == ino).map(|(_, name)| name)
    }

    /// Nothing if the name's directory is not in the tree: then that came or went as a whole.
    fn change(&self, event: PathEvent, name: &Key) -> Option<PathChange> {
        let is_directory = self.entries.get(name).is_some_and(|it| it.kind == Kind::Directory);
        let (mut parts, mut link) = (Vec::new(), name);
        // A batch that the first reading had already taken in can make a loop for a moment.
        while let (Some(Part::Entry(part)), true) = (link.part(), parts.len() <= self.links.len()) {
            self.spent.set(self.spent.get() + part.len() + STEP_BYTES);
            if self.spent.get() > REPORT_BYTES_MAX {
                break;
            }
            parts.push(part);
            if link.ino() == Ino::ROOT {
                parts.reverse();
                return Some(PathChange { event, path: parts.join(&b'/'), is_directory });
            }
            link = self.links_to(link.ino()).next()?;
        }
        None
    }
}

fn is_name(key: &Key) -> bool {
    matches!(key.part(), Some(Part::Entry(_)))
}
