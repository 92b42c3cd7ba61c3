//! Checking a volume from the store alone. It changes nothing, and the volume may be mounted.

mod content;
mod earlier_data;
mod history;
mod kinship;
mod objects;
mod tree;

use tarn_chunks::ReadError;
use tarn_format::{Accounts, Damaged, Ino, Key, Kind, ObjectId, Part, Usage};
use tarn_host::HostRef;
use tarn_store::Store;
use tarn_upkeep::check_ancestors;

use self::objects::References;
use self::tree::Tree;
use crate::history::reopen;
use crate::stored_view::{Attempts, StoredView, current_head};
use crate::{Problem, VolumeError};

const WRONG_SIZE: Damaged = Damaged("it is not as long as it was");

/// How much to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Depth {
    /// The head, the index and the lanes, and a listing of everything else.
    Metadata,
    /// Every file's bytes as well, in every point.
    Data,
}

/// What a check found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// What is wrong with the volume as it is now.
    pub problems: Vec<Problem>,
    /// What is wrong with its earlier points. No file that it has now depends on those.
    pub history_problems: Vec<Problem>,
    /// Objects that nothing will ever use, with their sizes. A compaction deletes them.
    pub leaks: Vec<(ObjectId, u64)>,
    /// Directories, the root included.
    pub directories: u64,
    /// All other inodes that have a name.
    pub files: u64,
    /// Inodes that have none, and are waiting for a compaction.
    pub orphans: u64,
    /// The bytes in files, not counting holes.
    pub file_bytes: u64,
    /// If it has a quota, how much more its accounts show than its files hold. Only a build that
    /// knows nothing of quotas makes those differ, and the next compaction corrects that.
    pub miscount: Usage,
    /// The stored bytes of the chunks that those files use.
    pub live_bytes: u64,
    /// The volume's objects, besides the head.
    pub objects: u64,
    /// Their size.
    pub stored_bytes: u64,
    /// The size of those that only forks and snapshots need.
    pub pinned_bytes: u64,
    /// The size of those that are kept for its history.
    pub history_bytes: u64,
    /// The volume that it was forked from.
    pub parent: Option<String>,
    /// Batches that are only in lanes so far.
    pub uncheckpointed_batches: u64,
    /// Why the fast log could not be checked, in a volume that needs nothing from it.
    pub log_trouble: Option<String>,
    /// The hint, if it is missing or cut short. Mounts do without it.
    pub lost_hint: Option<ObjectId>,
}

impl Report {
    /// Whether nothing is wrong with the volume, or with its history.
    pub fn is_sound(&self) -> bool {
        self.problems.is_empty() && self.history_problems.is_empty()
    }

    /// Many points, and many chunks, can lead to one problem.
    fn note_in_history(&mut self, problem: Problem) {
        if !self.history_problems.iter().rev().any(|noted| *noted == problem) {
            self.history_problems.push(problem);
        }
    }
}

/// Checks that every reference resolves, the tree is a tree, counts are right and checksums hold.
pub async fn fsck(host: HostRef, mut store: Store, depth: Depth) -> Result<Report, VolumeError> {
    let mut attempts = Attempts::default();
    loop {
        let view = StoredView::take(&host, &store).await?;
        let mut report = Report {
            problems: view.problems(),
            uncheckpointed_batches: view.tails.batches().count() as u64,
            ..Report::default()
        };
        let lost = check_ancestors(&store, &view.reader, &view.head).await.err();
        report.problems.extend(lost.map(Problem::Ancestor));
        match check_index(&view, depth, &mut report).await {
            Ok(references) => {
                let unused = references.check(&store, &view, &mut report).await?;
                kinship::check(&store, &view, unused, &mut report).await?;
            }
            // With part of the index unread, anything else that could be said would mislead.
            Err(Halt::Unread(error)) => report.problems.push(Problem::of(error)?),
            Err(Halt::Failed(error)) => return Err(error),
        }
        let problems = [&report.problems[..], &report.history_problems].concat();
        // A point is not pinned for this, since a check writes nothing.
        if store.is_head_fixed() && !problems.is_empty() {
            store = reopen(&store).await?;
        }
        // A detach or a deletion changes the head before it takes the pin.
        if problems.iter().any(|it| matches!(it, Problem::Unpinned(_)))
            && current_head(&store).await?.kinship != view.head.kinship
        {
            continue;
        }
        if !attempts.should_repeat(&store, &view, &problems).await? {
            return Ok(report);
        }
    }
}

/// Why a pass over the index ended early.
#[derive(Debug, thiserror::Error)]
enum Halt {
    #[error(transparent)]
    Unread(#[from] ReadError),
    #[error(transparent)]
    Failed(#[from] VolumeError),
}

async fn check_index(
    view: &StoredView,
    depth: Depth,
    report: &mut Report,
) -> Result<References, Halt> {
    let (mut tree, mut references) = (Tree::default(), References::new(depth));
    let mut inodes = view.inodes().await?;
    let (mut accounts, mut usage) = (Accounts::default(), Usage::default());
    while let Some(inode) = inodes.next().await? {
        for (name, value) in inode.xattrs.iter().filter(|_| inode.ino == Ino(0)) {
            let key = Key::new(inode.ino, Part::Xattr(name));
            report
                .problems
                .extend(accounts.read(&key, value).err().map(|_| Problem::Undecodable(key)));
        }
        report.problems.extend(inode.undecodable.iter().cloned().map(Problem::Undecodable));
        references.add(&inode)?;
        // A mount may write to an orphan that a compaction has dropped, so the rest need not be
        // whole.
        let Some(attributes) = inode.linked() else {
            report.orphans += u64::from(inode.ino != Ino(0));
            continue;
        };
        usage += Usage::of(attributes);
        let is_directory = attributes.kind == Kind::Directory;
        *if is_directory { &mut report.directories } else { &mut report.files } += 1;
        report.file_bytes = report.file_bytes.saturating_add(attributes.allocated);
        let fault = content::check(&inode, attributes).err();
        report.problems.extend(fault.map(|fault| Problem::Inode(inode.ino, fault)));
        tree.add(&inode, attributes)?;
    }
    report.problems.extend(tree.check()?);
    report.miscount = accounts.usage().unwrap_or(usage) - usage;
    Ok(references)
}
