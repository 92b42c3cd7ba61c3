//! Copying a volume's files into a local directory, with no FUSE.
//!
//! This is also the way to rescue a damaged volume, so it carries on past a file that it cannot
//! read or write, leaves that file out, and says so. A file gets its name only once it is whole:
//! see [`staging`].

mod bytes;
mod local;
mod staging;
mod tree;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use tarn_chunks::ReadError;
use tarn_format::Ino;
use tarn_host::HostRef;
use tarn_index::{Gap, Gaps};
use tarn_store::Store;
use tarn_upkeep::check_ancestors;

use self::staging::Staging;
use self::tree::{Node, Tree};
use crate::error::At;
use crate::head::check_same_volume;
use crate::inode::Inode;
use crate::stored_view::{Attempts, StoredView};
use crate::{OnProgress, Problem, Progress, VolumeError};

/// What an export did. It is complete if all the lists are empty.
///
/// A path that is too long for a system call is shown with `...` in place of its first names.
#[derive(Debug, Default)]
pub struct Exported {
    /// How much it copied.
    pub progress: Progress,
    /// What is wrong with the volume.
    pub problems: Vec<Problem>,
    /// The paths that were left out because of that.
    pub lost: Vec<PathBuf>,
    /// The paths that were left out because the local filesystem refused them.
    pub refused: Vec<(PathBuf, io::Error)>,
    /// The paths that have their content, but not all their attributes.
    pub unfinished: Vec<(PathBuf, io::Error)>,
}

impl Exported {
    /// Records that every name of `node` is left out.
    fn refuse<'a>(&mut self, tree: &Tree<'a>, node: &Node<'a>, error: &io::Error) {
        let copy = || io::Error::new(error.kind(), error.to_string());
        self.refused.extend(tree.paths(node).map(|path| (path, copy())));
    }
}

/// Copies the volume as it is at one moment into `target`, which must be empty or absent.
///
/// The files of a caller who is not root stay the caller's. Whatever else is left out is reported.
pub async fn export(
    host: HostRef,
    store: Store,
    target: &Path,
    on_progress: OnProgress<'_>,
) -> Result<Exported, VolumeError> {
    if fs::read_dir(target).is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(VolumeError::NotEmpty(target.to_owned()));
    }
    let mut view = StoredView::take(&host, &store).await?;
    // A fork's own files can still be rescued without its ancestors, if its index can.
    let lost = check_ancestors(&store, &view.reader, &view.head).await.err();
    let mut staging = Staging::create(target, host.random()).at(target)?;
    let mut attempts = Attempts::default();
    loop {
        let mut exported = Exported { problems: view.problems(), ..Exported::default() };
        exported.problems.extend(lost.clone().map(Problem::Ancestor));
        match linked_inodes(&view, &mut exported.problems).await {
            Ok((inodes, gaps)) => {
                for gap in &gaps {
                    exported.problems.push(Problem::of(gap.error.clone())?);
                }
                let tree = Tree::of(&inodes, &gaps, target, &mut exported);
                staging.check_privacy(&tree).at(target)?;
                staging.make_directories(&tree);
                bytes::fill(&view, &tree, &mut staging, &mut exported, on_progress).await?;
                if !attempts.should_repeat(&store, &view, &exported.problems).await? {
                    staging.publish(&tree, &mut exported).at(target)?;
                    return Ok(exported);
                }
            }
            Err(error) => {
                let problem = [Problem::of(error.clone())?];
                if !attempts.should_repeat(&store, &view, &problem).await? {
                    return Err(lost.map_or(error.into(), VolumeError::from));
                }
            }
        }
        let later = StoredView::take(&host, &store).await?;
        // The files that are kept go by numbers which mean nothing in another volume.
        check_same_volume(&view.head, &later.head)?;
        view = later;
    }
}

/// Copies the tree of `inodes`, which a view that never changes has, into `target`. Reports have `shown` in place of that.
pub(crate) async fn export_inodes(
    host: &HostRef,
    view: &StoredView,
    inodes: &BTreeMap<Ino, Inode>,
    target: &Path,
    shown: &Path,
    on_progress: OnProgress<'_>,
) -> Result<Exported, VolumeError> {
    let mut staging = Staging::create(target, host.random()).at(shown)?;
    let mut exported = Exported::default();
    let tree = Tree::of(inodes, &[], shown, &mut exported);
    staging.make_directories(&tree);
    bytes::fill(view, &tree, &mut staging, &mut exported, on_progress).await?;
    staging.publish(&tree, &mut exported).at(shown)?;
    Ok(exported)
}

/// Leaves out those that may have had keys in a damaged block, and fails if the root is one.
async fn linked_inodes(
    view: &StoredView,
    problems: &mut Vec<Problem>,
) -> Result<(BTreeMap<Ino, Inode>, Vec<Gap>), ReadError> {
    let gaps = Gaps::default();
    let (mut inodes, mut linked) = (view.salvaged_inodes(&gaps).await?, BTreeMap::new());
    while let Some(inode) = inodes.next().await? {
        problems.extend(inode.undecodable.iter().cloned().map(Problem::Undecodable));
        if inode.linked().is_some() {
            linked.insert(inode.ino, inode);
        }
    }
    let gaps = gaps.lock().clone();
    for gap in &gaps {
        if gap.inodes.contains(&Ino::ROOT) {
            return Err(gap.error.clone());
        }
        linked.retain(|ino, _| !gap.inodes.contains(ino));
    }
    Ok((linked, gaps))
}
