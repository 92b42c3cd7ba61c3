//! Finding the files that have lost writes, by their marks.

use std::collections::{BTreeMap, BTreeSet};

use tarn_chunks::ReadError;
use tarn_format::{Head, Ino, Kind, UnsavedMark};
use tarn_store::Store;

use crate::VolumeError;
use crate::stored_view::{Attempts, StoredView};

/// Every path of each such file, relative to the root. It writes nothing, and the volume may be mounted.
///
/// A writer that has died counts only once the head has ceased to list it.
pub async fn list_losses(store: &Store) -> Result<BTreeSet<Vec<u8>>, VolumeError> {
    let mut attempts = Attempts::default();
    loop {
        let view = StoredView::take(store.host(), store).await?;
        // Nothing is pinned, so cleanup may have deleted a part of it.
        match losses_in(&view).await {
            Err(ReadError::Missing(object)) if attempts.is_news(object)? => {}
            outcome => return Ok(outcome?),
        }
    }
}

async fn losses_in(view: &StoredView) -> Result<BTreeSet<Vec<u8>>, ReadError> {
    let (mut inodes, mut files) = (view.inodes().await?, BTreeSet::new());
    while let Some(inode) = inodes.next().await? {
        if inode.is_file() && inode.marks.iter().any(|mark| is_loss(&view.head, mark)) {
            files.insert(inode.ino);
        }
    }
    if files.is_empty() { Ok(BTreeSet::new()) } else { paths_of(view, &files).await }
}

fn is_loss(head: &Head, mark: &UnsavedMark) -> bool {
    let mut members = head.members.iter().filter(|it| it.end.is_none_or(|end| end.sealed));
    mark.is_lost || !members.any(|member| member.writer == mark.writer)
}

async fn paths_of(
    view: &StoredView,
    files: &BTreeSet<Ino>,
) -> Result<BTreeSet<Vec<u8>>, ReadError> {
    let (mut inodes, mut directories, mut names) = (view.inodes().await?, BTreeMap::new(), vec![]);
    while let Some(inode) = inodes.next().await? {
        for (name, entry) in inode.entries {
            if entry.kind == Kind::Directory {
                directories.insert(entry.ino, (inode.ino, name));
            } else if files.contains(&entry.ino) {
                names.push((inode.ino, name));
            }
        }
    }
    let path = |last| {
        // The bound ends a loop, which only a damaged volume has.
        let upwards = std::iter::successors(Some(last), |it: &&(Ino, _)| directories.get(&it.0));
        let mut steps = Vec::from_iter(upwards.take(directories.len() + 1).map(|it| &it.1[..]));
        steps.reverse();
        steps.join(&b'/')
    };
    Ok(names.iter().map(path).collect())
}
