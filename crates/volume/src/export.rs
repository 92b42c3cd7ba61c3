//! Copying a volume's files into a local directory, with no FUSE.
//!
//! This is also the way to rescue a damaged volume, so it carries on past a file that it cannot
//! read or write, leaves that file out, and says so. A file gets its name only once it is whole:
//! see [`staging`].

mod bytes;
mod local;
mod staging;
mod tree;

use std::path::{Path, PathBuf};
use std::{fs, io};

use tarn_chunks::ReadError;
use tarn_format::Ino;
use tarn_host::HostRef;
use tarn_index::Gaps;
use tarn_store::Store;
use tarn_upkeep::check_ancestors;

pub(crate) use self::local::timespec;
use self::staging::Staging;
use self::tree::{Node, Survey, Tree};
use crate::error::At;
use crate::head::check_same_volume;
use crate::inode::Inode;
use crate::scratch::ScratchError;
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
    fn refuse(&mut self, tree: &Tree, node: &Node, error: &io::Error) {
        let copy = || io::Error::new(error.kind(), error.to_string());
        self.refused.extend(tree.paths(node).map(|path| (path, copy())));
    }
}

/// What the copy is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    /// Whatever can be had is worth having.
    Export,
    /// It may replace the original, and so must be as like it as the caller can make it.
    Restore,
}

/// Why an attempt has ended early.
enum Halt {
    Read(ReadError),
    Local(io::Error),
}

impl From<ReadError> for Halt {
    fn from(error: ReadError) -> Self {
        Self::Read(error)
    }
}

impl From<ScratchError> for Halt {
    fn from(ScratchError(error): ScratchError) -> Self {
        Self::Local(error)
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
    let mut view = StoredView::take_moment(&host, &store).await?;
    // A fork's own files can still be rescued without its ancestors, if its index can.
    let lost = check_ancestors(&store, &view.reader, &view.head).await.err();
    let mut staging = Staging::create(target, host.random(), Purpose::Export).at(target)?;
    let mut attempts = Attempts::default();
    loop {
        let mut exported = Exported { problems: view.problems(), ..Exported::default() };
        exported.problems.extend(lost.clone().map(Problem::Ancestor));
        match stage(&view, target, &mut staging, &mut exported, on_progress).await {
            Ok(()) if attempts.should_repeat(&store, &view, &exported.problems).await? => {}
            Ok(()) => {
                staging.publish(&mut exported).map_err(|ScratchError(error)| error).at(target)?;
                return Ok(exported);
            }
            Err(Halt::Local(error)) => return Err(error).at(target),
            Err(Halt::Read(error)) => {
                let problem = [Problem::of(error.clone())?];
                if !attempts.should_repeat(&store, &view, &problem).await? {
                    return Err(lost.map_or(error.into(), VolumeError::from));
                }
            }
        }
        let later = StoredView::take_moment(&host, &store).await?;
        // The files that are kept go by numbers which mean nothing in another volume.
        check_same_volume(&view.head, &later.head)?;
        view = later;
    }
}

/// Copies the tree of `inodes`, from a view that never changes, into `target`. Reports have `shown` in place of that.
pub(crate) async fn export_inodes(
    host: &HostRef,
    view: &StoredView,
    mut inodes: impl Iterator<Item = Inode>,
    target: &Path,
    shown: &Path,
    on_progress: OnProgress<'_>,
) -> Result<Exported, VolumeError> {
    let (mut staging, mut exported) =
        (Staging::create(target, host.random(), Purpose::Restore).at(shown)?, Exported::default());
    let copy = async {
        let mut survey = Survey::begin(&staging.path())?;
        inodes.try_for_each(|inode| survey.add(&inode))?;
        let tree = survey.finish(&[], shown, &mut exported)?;
        fill(view, tree, &mut staging, &mut exported, on_progress).await?;
        Ok(staging.publish(&mut exported)?)
    };
    match copy.await {
        Ok(()) => Ok(exported),
        Err(Halt::Local(error)) => Err(error).at(shown),
        Err(Halt::Read(error)) => Err(error.into()),
    }
}

/// Makes one attempt. It leaves out the inodes that may have had keys in a damaged block, and fails if the root is one.
async fn stage(
    view: &StoredView,
    target: &Path,
    staging: &mut Staging,
    exported: &mut Exported,
    on_progress: OnProgress<'_>,
) -> Result<(), Halt> {
    let gaps = Gaps::default();
    let (mut inodes, mut survey) =
        (view.salvaged_inodes(&gaps).await?, Survey::begin(&staging.path())?);
    while let Some(inode) = inodes.next().await? {
        exported.problems.extend(inode.undecodable.iter().cloned().map(Problem::Undecodable));
        if inode.linked().is_some() {
            survey.add(&inode)?;
        }
    }
    drop(inodes);
    let gaps = gaps.lock().clone();
    if let Some(gap) = gaps.iter().find(|gap| gap.inodes.contains(&Ino::ROOT)) {
        return Err(gap.error.clone().into());
    }
    for gap in &gaps {
        exported.problems.push(problem(gap.error.clone())?);
    }
    fill(view, survey.finish(&gaps, target, exported)?, staging, exported, on_progress).await
}

async fn fill(
    view: &StoredView,
    tree: Tree,
    staging: &mut Staging,
    exported: &mut Exported,
    on_progress: OnProgress<'_>,
) -> Result<(), Halt> {
    staging.prepare(&tree)?;
    let unfilled = bytes::fill(view, &tree, staging, exported, on_progress).await?;
    staging.note_filled(tree, unfilled);
    Ok(())
}

/// What `error` says about the volume, unless the store has failed.
fn problem(error: ReadError) -> Result<Problem, Halt> {
    Problem::of(error.clone()).or(Err(Halt::Read(error)))
}
