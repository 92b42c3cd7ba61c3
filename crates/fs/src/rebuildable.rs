//! Rebuildable directories, such as `node_modules`, below which a close does not wait for the store.
//!
//! A mark is on a name in its parent, so it survives `rm -rf target` and the next build. Nothing is
//! recorded in the files below it. Each close finds out afresh where its file is, so a file that has
//! been moved out is durable again at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tarn_chunks::ReadError;
use tarn_coordination::Transaction;
use tarn_format::{Attributes, Entry, Ino, Key, Kind, Part, RebuildableMark, Value};

use crate::context::Context;
use crate::error::require;
use crate::limits::{ANCESTORS_MAX, MARKS, MARKS_MAX};
use crate::{Errno, Result, inode};

const RECENT_NAMES: u64 = 1024;

/// The names by which files were last found. A file does not record its own, and a close names none.
///
/// These are only hints, which each close checks. A file that has been crowded out closes durably.
/// Each slot has its own lock, since lookups on every thread come here.
struct RecentNames(Box<[Slot]>);

type Slot = Mutex<Option<(Ino, Key)>>;

impl Default for RecentNames {
    fn default() -> Self {
        Self((0..RECENT_NAMES).map(|_| Slot::default()).collect())
    }
}

impl RecentNames {
    fn note(&self, entry: Entry, name: &Key) {
        if entry.kind == Kind::File {
            *self.slot(entry.ino).lock() = Some((entry.ino, name.clone()));
        }
    }

    fn of(&self, file: Ino) -> Option<Key> {
        self.slot(file).lock().clone().filter(|(ino, _)| *ino == file).map(|(_, name)| name)
    }

    fn slot(&self, file: Ino) -> &Slot {
        &self.0[(file.0 % RECENT_NAMES) as usize]
    }
}

/// The marks on rebuildable directories.
pub struct Rebuildable {
    context: Arc<Context>,
    recent_names: RecentNames,
}

impl Rebuildable {
    pub(crate) fn new(context: Arc<Context>) -> Self {
        Self { context, recent_names: RecentNames::default() }
    }

    /// Marks the directory `name` in `parent` as rebuildable, if the caller `may_act_as` its owner.
    ///
    /// The mark also covers any later directory of that name that has the same owner.
    pub async fn mark(
        &self,
        parent: Ino,
        name: &[u8],
        may_act_as: impl Fn(u32) -> bool + Sync,
    ) -> Result<()> {
        let entry = inode::entry_key(parent, name)?;
        let key = RebuildableMark { parent, name }.key();
        self.context
            .change(|transaction, _| {
                let entry: Entry = transaction.get(&entry)?.ok_or(Errno(libc::ENOENT))?;
                let owner = inode::load_directory(transaction, entry.ino)?.uid;
                require(may_act_as(owner), libc::EPERM)?;
                make_room_for(transaction, &key, owner.into())?;
                transaction.put(key.clone(), &u64::from(owner));
                inode::touch_root(transaction)
            })
            .await
    }

    /// Removes a mark, if the caller `may_act_as` the owner that it names. ENODATA if there is none.
    pub async fn unmark(
        &self,
        parent: Ino,
        name: &[u8],
        may_act_as: impl Fn(u32) -> bool + Sync,
    ) -> Result<()> {
        inode::entry_key(parent, name)?;
        let key = RebuildableMark { parent, name }.key();
        self.context
            .change(|transaction, _| {
                let owner: u64 = transaction.get(&key)?.ok_or(Errno(libc::ENODATA))?;
                require(may_act_as(owner as u32), libc::EPERM)?;
                transaction.delete(key.clone());
                inode::touch_root(transaction)
            })
            .await
    }

    /// The marked paths, relative to the root, as this mount last heard of them. It takes no lease.
    ///
    /// With each comes whether its mark is in force, which it is not for another owner's directory.
    pub async fn paths(&self) -> Result<Vec<(Vec<u8>, bool)>, ReadError> {
        let (mut keys, _) = self.context.mount.follow().await?;
        let (mut marks, mut directories) = (BTreeMap::new(), BTreeMap::new());
        let mut owners = BTreeMap::new();
        // The marks come first. Only if there are any are the names of all the directories needed.
        while let Some((key, value)) = keys.next_live().await?
            && (!marks.is_empty() || key < RebuildableMark::all().end)
        {
            if let Some(mark) = RebuildableMark::from_key(&key) {
                marks.insert(mark.entry(), u64::decode(&value).ok());
            }
            if let Some(Part::Attributes) = key.part()
                && let Ok(Attributes { kind: Kind::Directory, uid, .. }) =
                    Attributes::decode(&value)
            {
                owners.insert(key.ino(), u64::from(uid));
            }
            if let Some(Part::Entry(_)) = key.part()
                && let Ok(Entry { ino, kind: Kind::Directory }) = Entry::decode(&value)
            {
                directories.insert(ino, key);
            }
        }
        let is_taken_over = |(ino, entry): &(&Ino, &Key)| {
            marks.get(*entry).is_some_and(|owner| owner.as_ref() != owners.get(*ino))
        };
        let inert: Vec<_> = directories.iter().filter(is_taken_over).map(|(_, it)| it).collect();
        let describe = |entry| Some((path_of(entry, &directories)?, !inert.contains(&entry)));
        let mut paths: Vec<_> = marks.keys().filter_map(describe).collect();
        paths.sort();
        Ok(paths)
    }

    /// Remembers the name by which a file was found, for when it is closed.
    pub(crate) fn note_name(&self, entry: Entry, name: &Key) {
        self.recent_names.note(entry, name);
    }

    /// Whether `file` has unsaved changes, and its only name is surely below a marked directory.
    ///
    /// This future may be dropped.
    pub(crate) async fn is_unsaved_and_rebuildable(&self, file: Ino) -> bool {
        let is_rebuildable = self.context.inspect(|transaction| {
            if transaction.is_saved(file) {
                return Ok(false);
            }
            let Some(name) = self.recent_names.of(file) else { return Ok(false) };
            Ok(!transaction.scan(&RebuildableMark::all(), 1)?.is_empty()
                && transaction.get::<Entry>(&name)?.is_some_and(|entry| entry.ino == file)
                && inode::load(transaction, file)?.links == 1
                && is_within_mark(transaction, name.ino())?)
        });
        is_rebuildable.await == Ok(true)
    }
}

fn is_within_mark(transaction: &mut Transaction<'_>, mut directory: Ino) -> Result<bool> {
    for _ in 0..ANCESTORS_MAX {
        if directory == Ino::ROOT {
            break;
        }
        let Attributes { parent, uid, .. } = inode::load(transaction, directory)?;
        for (key, owner) in transaction.scan(&RebuildableMark::all_in(parent), MARKS_MAX)? {
            if let Some(mark) = RebuildableMark::from_key(&key)
                && transaction.decode::<u64>(&key, &owner)? == u64::from(uid)
                && transaction.get::<Entry>(&mark.entry())?.is_some_and(|it| it.ino == directory)
            {
                return Ok(true);
            }
        }
        directory = parent;
    }
    Ok(false)
}

/// If `owner` has all the marks that they may, drops those whose parent has been removed.
fn make_room_for(transaction: &mut Transaction<'_>, new: &Key, owner: u64) -> Result<()> {
    let (marks, owner) = (transaction.scan(&RebuildableMark::all(), MARKS_MAX)?, owner.encode());
    let has_room = |marks: &[(Key, Bytes)]| {
        MARKS.admits(marks.len(), || marks.iter().filter(|(_, it)| *it == owner).count())
    };
    if has_room(&marks) || marks.iter().any(|(key, _)| key == new) {
        return Ok(());
    }
    let mut kept = Vec::new();
    for (key, value) in marks {
        let parent = RebuildableMark::from_key(&key).map_or(Ino(0), |mark| mark.parent);
        match transaction.get::<Attributes>(&Key::first_of(parent))? {
            Some(Attributes { links: 1.., .. }) => kept.push((key, value)),
            _ => transaction.delete(key),
        }
    }
    require(has_room(&kept), libc::ENOSPC)
}

/// `None` if the entry's directory has been removed, or is too deep for a mark to count.
fn path_of<'a>(mut entry: &'a Key, directories: &'a BTreeMap<Ino, Key>) -> Option<Vec<u8>> {
    let mut names = Vec::new();
    while names.len() < ANCESTORS_MAX {
        let Some(Part::Entry(name)) = entry.part() else { break };
        names.push(name);
        if entry.ino() == Ino::ROOT {
            names.reverse();
            return Some(names.join(&b'/'));
        }
        entry = directories.get(&entry.ino())?;
    }
    None
}
