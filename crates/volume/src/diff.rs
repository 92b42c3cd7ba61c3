//! The paths that differ between two states of a volume.
//!
//! It compares the inodes that may have changed, finds the directories above those that have, and walks both trees
//! down through those directories alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use bytes::Bytes;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use tarn_chunks::ReadError;
use tarn_format::{
    Attributes, Entry, Ino, InodeRanges, Key, KeyRange, Kind, Part, RebuildableMark, Value,
};
use tarn_index::Merge;
use tarn_store::Store;
use tarn_upkeep::history_of;

use crate::history::reopen;
use crate::inode::Inode;
use crate::lookup::{LOOKUPS_AT_ONCE, Lookup};
use crate::stored_view::{Attempts, StoredView};
use crate::{Points, VolumeError};

/// One path that differs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    /// From the volume's root, whose own path is empty.
    pub path: PathBuf,
    /// What has happened to it.
    pub change: Change,
    /// What it is, or was if it has been deleted.
    pub kind: Kind,
}

/// How a path differs. One that has changed its kind has been deleted and added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Change {
    /// Only the first state has it.
    Deleted,
    /// Only the second has it.
    Added,
    /// It has another owner, mode or extended attributes. Or it is no directory, and has been written or replaced.
    Modified,
}

/// Compares `from` and `to`, each of which is `volume` itself, or one of its points or snapshots. The paths are in order.
pub async fn diff(
    volume: &Store,
    from: &Store,
    to: &Store,
) -> Result<Vec<Difference>, VolumeError> {
    let (mut stores, mut attempts) = ([from.clone(), to.clone()], Attempts::default());
    loop {
        let [from, to] = stores.each_ref().map(StoredView::take_whole);
        let (from, to) = try_join(from, to).await?;
        // Nothing is pinned, so cleanup may have deleted a part of either.
        match compare(volume, &from, &to).await {
            Err(VolumeError::Read(ReadError::Missing(object))) if attempts.is_news(object)? => {}
            outcome => return outcome,
        }
        for point in stores.iter_mut().filter(|store| store.is_head_fixed()) {
            *point = reopen(point).await?;
        }
    }
}

async fn compare(
    volume: &Store,
    from: &StoredView,
    to: &StoredView,
) -> Result<Vec<Difference>, VolumeError> {
    let suspects = suspects(volume, from, to).await?;
    let (from, to) = (&Lookup::of(from), &Lookup::of(to));
    let in_lanes: InodeRanges =
        from.changes.keys().chain(to.changes.keys()).map(Key::ino).collect();
    let suspects: InodeRanges = suspects.iter().chain(in_lanes.iter()).collect();
    let keys =
        suspects.iter().map(|range| Key::first_of(Ino(range.start))..Key::first_of(Ino(range.end)));
    let changed = each(keys, |keys| changed_in(from, to, keys)).await?;
    let unseen =
        each(changed.into_iter().flatten(), |ino| unless_shown_by_parent(from, to, ino)).await?;
    let marked = &with_ancestors(to, unseen.into_iter().flatten().collect()).await?;

    let root = Some(Entry { ino: Ino::ROOT, kind: Kind::Directory });
    let (mut pending, mut differences) = (vec![(PathBuf::new(), [root, root])], Vec::new());
    while !pending.is_empty() {
        let visited =
            each(std::mem::take(&mut pending), |name| visit([from, to], marked, name)).await?;
        for (difference, children) in visited {
            differences.extend(difference);
            pending.extend(children);
        }
    }
    differences.sort_by(|one, other| (&one.path, one.change).cmp(&(&other.path, other.change)));
    Ok(differences)
}

async fn each<I, T, E, F: Future<Output = Result<T, E>>>(
    items: impl IntoIterator<Item = I>,
    work: impl FnMut(I) -> F,
) -> Result<Vec<T>, E> {
    stream::iter(items).map(work).buffer_unordered(LOOKUPS_AT_ONCE).try_collect().await
}

/// The inodes in which two indexes may differ. Where no history tells, they are those of the runs that only one has.
async fn suspects(
    volume: &Store,
    from: &StoredView,
    to: &StoredView,
) -> Result<InodeRanges, VolumeError> {
    if from.head.fork_id() == to.head.fork_id() {
        let (one, other) = (history_of(&from.head).number, history_of(&to.head).number);
        if let Some(inodes) = Points::read(volume).await?.timeline.changes_between(one, other) {
            return Ok(inodes);
        }
    }
    let unshared = async |view: &StoredView, other: &StoredView| {
        let mut runs = view.head.manifest.runs.clone();
        runs.retain(|run| !other.head.manifest.runs.contains(run));
        let (mut merge, mut inodes) =
            (Merge::open(&view.reader, &runs, BTreeMap::new()).await?, BTreeSet::new());
        while let Some((key, _)) = merge.next_change().await? {
            inodes.insert(key.ino());
        }
        Ok::<_, ReadError>(inodes)
    };
    let (one, other) = try_join(unshared(from, to), unshared(to, from)).await?;
    Ok(one.into_iter().chain(other).collect())
}

/// The inodes that differ in any of `keys`, except in their locks, their marks and in where their chunks lie.
async fn changed_in(
    from: &Lookup,
    to: &Lookup,
    mut keys: KeyRange,
) -> Result<BTreeSet<Ino>, ReadError> {
    let mut changed = BTreeSet::new();
    while !keys.is_empty() {
        let ((old, old_end), (new, new_end)) = try_join(from.page(&keys), to.page(&keys)).await?;
        keys.start = old_end.min(new_end);
        for (one, other) in [(&old, &new), (&new, &old)] {
            let differs = |(key, value): &(&Key, &Bytes)| {
                !matches!(key.part(), Some(Part::Chunk(_) | Part::Locks | Part::Unsaved))
                    && other.get(key) != Some(value)
            };
            changed.extend(one.range(..&keys.start).filter(differs).map(|(key, _)| key.ino()));
        }
    }
    Ok(changed)
}

/// Gives `ino` back, unless it has only gained or lost names. Their directories have then changed too.
async fn unless_shown_by_parent(
    from: &Lookup,
    to: &Lookup,
    ino: Ino,
) -> Result<Option<Ino>, VolumeError> {
    let (old, new) = try_join(from.outline(ino), to.outline(ino)).await?;
    let in_both = old.linked().and(new.linked());
    Ok(in_both.filter(|it| it.kind == Kind::Directory || is_modified(&old, &new)).map(|_| ino))
}

/// Adds to `marked` every directory that is above one of them.
async fn with_ancestors(
    tree: &Lookup,
    mut marked: BTreeSet<Ino>,
) -> Result<BTreeSet<Ino>, VolumeError> {
    let mut pending = marked.clone();
    while !pending.is_empty() {
        let (mut parents, mut hinted, mut unfound) =
            (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
        let linked = async |ino| {
            Ok::<_, VolumeError>(
                tree.outline(ino).await?.linked().map(|it| (ino, it.kind, it.parent, it.links)),
            )
        };
        for (ino, kind, parent, links) in each(pending, linked).await?.into_iter().flatten() {
            if kind == Kind::Directory {
                parents.insert(parent);
            } else {
                hinted.insert(parent);
                unfound.insert(ino, links);
            }
        }
        let found =
            each(hinted, |hint| names_in(tree, Key::all_of(hint), &unfound)).await?.concat();
        for (directory, ino) in found {
            parents.insert(directory);
            unfound.entry(ino).and_modify(|links| *links = links.saturating_sub(1));
        }
        // Nothing leads from a file to its links in other directories.
        unfound.retain(|_, links| *links > 0);
        if !unfound.is_empty() {
            parents.extend(
                names_in(tree, Key::everything(), &unfound).await?.iter().map(|name| name.0),
            );
        }
        pending = &parents - &marked;
        marked.extend(parents);
    }
    Ok(marked)
}

/// The directory and the inode of each entry among `keys` that names one of `wanted`.
async fn names_in(
    tree: &Lookup,
    mut keys: KeyRange,
    wanted: &BTreeMap<Ino, u32>,
) -> Result<Vec<(Ino, Ino)>, ReadError> {
    let mut names = Vec::new();
    while !keys.is_empty() {
        let (page, end) = tree.page(&keys).await?;
        for (key, value) in
            page.iter().filter(|(key, _)| matches!(key.part(), Some(Part::Entry(_))))
        {
            let entry = Entry::decode(value).ok().filter(|entry| wanted.contains_key(&entry.ino));
            names.extend(entry.map(|entry| (key.ino(), entry.ino)));
        }
        keys.start = end;
    }
    Ok(names)
}

/// A path, and what it names in each tree. If both have it, it is of one kind.
type Name = (PathBuf, [Option<Entry>; 2]);

/// Compares one path, and gives the paths right below it that may differ or lead to some that do.
async fn visit(
    trees: [&Lookup; 2],
    marked: &BTreeSet<Ino>,
    (path, entries): Name,
) -> Result<(Option<Difference>, Vec<Name>), VolumeError> {
    let kind = entries[0].or(entries[1]).expect("one tree has it").kind;
    let read = async |side: usize| match entries[side] {
        Some(entry) if kind == Kind::Directory => trees[side].inode(entry.ino).await,
        Some(entry) if entries[0] == entries[1] => trees[side].outline(entry.ino).await,
        _ => Ok(Inode::default()),
    };
    let (old, new) = try_join(read(0), read(1)).await?;
    let change = match entries {
        [None, _] => Some(Change::Added),
        [_, None] => Some(Change::Deleted),
        [one, other] if one != other && kind != Kind::Directory => Some(Change::Modified),
        _ => is_modified(&old, &new).then_some(Change::Modified),
    };
    let mut children = BTreeMap::<_, [Option<Entry>; 2]>::new();
    for (side, directory) in [old, new].into_iter().enumerate() {
        for (name, entry) in directory.entries {
            children.entry((name, entry.kind as u8)).or_default()[side] = Some(entry);
        }
    }
    children.retain(|_, [old, new]| old != new || new.is_some_and(|it| marked.contains(&it.ino)));
    let child =
        |((name, _), entries): ((Vec<u8>, _), _)| (path.join(OsStr::from_bytes(&name)), entries);
    let children = children.into_iter().map(child).collect();
    Ok((change.map(|change| Difference { path, change, kind }), children))
}

fn is_modified(old: &Inode, new: &Inode) -> bool {
    let essence = |it: &Attributes| {
        (
            it.mode,
            it.uid,
            it.gid,
            (it.kind != Kind::Directory).then_some((it.size, it.version, it.modified)),
        )
    };
    let is_visible = |(name, _): &&(Vec<u8>, Bytes)| RebuildableMark::from_xattr(name).is_none();
    old.linked().map(essence) != new.linked().map(essence)
        || old.xattrs.iter().filter(is_visible).ne(new.xattrs.iter().filter(is_visible))
}
