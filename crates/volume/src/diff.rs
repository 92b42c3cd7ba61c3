//! The paths that differ between two states of a volume, or of two relatives.
//!
//! It compares the inodes that may have changed, finds the directories above those that have, and walks both trees
//! down through those directories alone.

mod suspects;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use bytes::Bytes;
use futures::future::try_join;
use tarn_chunks::ReadError;
use tarn_format::{
    Attributes, Entry, Ino, InodeRanges, Key, KeyRange, Kind, Part, RebuildableMark, Value,
};
use tarn_store::Store;

use self::suspects::suspects;
use crate::VolumeError;
use crate::content::are_alike;
use crate::history::reopen;
use crate::inode::Inode;
use crate::lineage::Common;
use crate::lookup::{Lookup, each};
use crate::state::State;
use crate::stored_view::Attempts;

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
    /// It has another owner, mode or extended attributes, or is no directory and differs by the [`Measure`].
    Modified,
}

/// When a file that both states have counts as modified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measure {
    /// If it has been written or replaced. That reads no bytes, but suits only the states of one volume.
    Writes,
    /// If it holds something else.
    Content,
}

/// Compares `from` and `to`, which are volumes, points or snapshots with an ancestor in common. The paths are in order.
pub async fn diff(
    from: &Store,
    to: &Store,
    measure: Measure,
) -> Result<Vec<Difference>, VolumeError> {
    let (mut stores, mut attempts) = ([from.clone(), to.clone()], Attempts::default());
    loop {
        let [from, to] = stores.each_ref().map(State::take);
        let (from, to) = try_join(from, to).await?;
        match compare([&from, &to], measure).await {
            Err(VolumeError::Read(ReadError::Missing(object))) if attempts.is_news(object)? => {}
            outcome => return outcome,
        }
        for point in stores.iter_mut().filter(|store| store.is_head_fixed()) {
            *point = reopen(point).await?;
        }
    }
}

async fn compare(states: [&State; 2], measure: Measure) -> Result<Vec<Difference>, VolumeError> {
    let common = states[0].lineage.common(&states[1].lineage)?;
    let judge = async |(path, entries): Name| {
        let kind = entries[0].or(entries[1]).expect("one state has it").kind;
        let change = match entries {
            [None, _] => Some(Change::Added),
            [_, None] => Some(Change::Deleted),
            [Some(old), Some(new)] => {
                differs(states, [old, new], common, measure).await?.then_some(Change::Modified)
            }
        };
        Ok::<_, VolumeError>(change.map(|change| Difference { path, change, kind }))
    };
    let judged = each(names_to_compare(states, common, measure).await?, judge).await?;
    let mut differences = Vec::from_iter(judged.into_iter().flatten());
    differences.sort_by(|one, other| (&one.path, one.change).cmp(&(&other.path, other.change)));
    Ok(differences)
}

async fn differs(
    [from, to]: [&State; 2],
    [old, new]: [Entry; 2],
    common: Common,
    measure: Measure,
) -> Result<bool, VolumeError> {
    match measure {
        Measure::Writes if old != new && old.kind != Kind::Directory => Ok(true),
        Measure::Writes => {
            let outlines = try_join(from.lookup.outline(old.ino), to.lookup.outline(new.ino));
            outlines.await.map(|(old, new)| is_modified(&old, &new))
        }
        Measure::Content => {
            let (old, new) = try_join(from.lookup.bare(old.ino), to.lookup.bare(new.ino)).await?;
            Ok(!are_alike([(&from.view, &old), (&to.view, &new)], common).await?)
        }
    }
}

/// A path, and what it names in each state. If both have it, it is of one kind.
pub(crate) type Name = (PathBuf, [Option<Entry>; 2]);

/// Every path that may differ, and the directories above those. By content, that includes all the names of a file that
/// has gained one.
pub(crate) async fn names_to_compare(
    [from, to]: [&State; 2],
    common: Common,
    measure: Measure,
) -> Result<Vec<Name>, VolumeError> {
    let suspects = suspects(from, to).await?;
    let (from, to) = (&from.lookup, &to.lookup);
    let in_lanes: InodeRanges =
        from.changes.keys().chain(to.changes.keys()).map(Key::ino).collect();
    let suspects: InodeRanges = suspects.iter().chain(in_lanes.iter()).collect();
    let keys =
        suspects.iter().map(|range| Key::first_of(Ino(range.start))..Key::first_of(Ino(range.end)));
    let changed = each(keys, |keys| changed_in(from, to, keys)).await?;
    let changed = changed.into_iter().flatten().filter(|ino| common.has_inode(*ino));
    let unseen = each(changed, |ino| unless_shown_by_parent(from, to, ino, measure)).await?;
    let marked = &with_ancestors(to, unseen.into_iter().flatten().collect()).await?;
    let may_differ = |[old, new]: &[Option<Entry>; 2]| {
        old != new || new.is_some_and(|it| marked.contains(&it.ino) || !common.has_inode(it.ino))
    };

    let root = Some(Entry { ino: Ino::ROOT, kind: Kind::Directory });
    let (mut names, mut visited) = (vec![(PathBuf::new(), [root, root])], 0);
    while visited < names.len() {
        let below = each(&names[visited..], |name| children([from, to], name, &may_differ)).await?;
        visited = names.len();
        names.extend(below.into_iter().flatten());
    }
    Ok(names)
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

/// Gives `ino` back, unless its directories show all that matters of its change.
async fn unless_shown_by_parent(
    from: &Lookup,
    to: &Lookup,
    ino: Ino,
    measure: Measure,
) -> Result<Option<Ino>, VolumeError> {
    let (old, new) = try_join(from.outline(ino), to.outline(ino)).await?;
    let in_both = old.linked().and(new.linked());
    // Two relatives' versions of a file can be equal by chance.
    let is_wanted = |it: &&Attributes| {
        measure == Measure::Content || it.kind == Kind::Directory || is_modified(&old, &new)
    };
    Ok(in_both.filter(is_wanted).map(|_| ino))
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

/// The paths right below one that `may_differ`.
async fn children(
    trees: [&Lookup; 2],
    (path, entries): &Name,
    may_differ: impl Fn(&[Option<Entry>; 2]) -> bool,
) -> Result<Vec<Name>, VolumeError> {
    let read = async |side: usize| match entries[side] {
        Some(Entry { ino, kind: Kind::Directory }) => trees[side].inode(ino).await,
        _ => Ok(Inode::default()),
    };
    let (old, new) = try_join(read(0), read(1)).await?;
    let mut children = BTreeMap::<_, [Option<Entry>; 2]>::new();
    for (side, directory) in [old, new].into_iter().enumerate() {
        for (name, entry) in directory.entries {
            children.entry((name, entry.kind as u8)).or_default()[side] = Some(entry);
        }
    }
    children.retain(|_, entries| may_differ(entries));
    let child =
        |((name, _), entries): ((Vec<u8>, _), _)| (path.join(OsStr::from_bytes(&name)), entries);
    Ok(children.into_iter().map(child).collect())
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
