//! Keeps the kernel from seeing one file under both names of a rename.
//!
//! For a rename, the kernel looks up the source and then the target. If another mount makes the
//! same rename in between, the kernel finds one inode twice, takes the names for hard links, and
//! reports success without sending us a RENAME. Both mounts would then have won the rename.
//!
//! So we keep *sightings*: which inode each recent lookup found under which name. If a caller may
//! be holding the inode that it finds under another name, and that name is not a hard link, its
//! lookup fails with ESTALE and the kernel restarts the call. The kernel restarts a call only once,
//! so a caller that is known to be in a rename is shown a decoy node instead. With `RENAME_NOREPLACE` the kernel
//! would answer EEXIST for that by itself, so such a caller is told that its target is absent, and the RENAME decides.
//!
//! The same goes for a directory, and for any target that is new while the source has gone. But a directory's name may be
//! cached, and then no sighting shows which lookup this is. Such a rename is refused once, and its second try uses no cache.
//!
//! An unseen caller has no sightings. Its rename must only fail, which `namespace/unseen_renames.rs` sees to.

mod trails;

use std::sync::atomic::{AtomicU64, Ordering};

use tarn_estate::{Estate, Unreadable};
use tarn_format::{Ino, Kind};
use tarn_fs::{RenameMode, Stat};
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::threads::{SystemCall, Thread};

use self::trails::Trails;
use super::Namespace;

/// What to do with a lookup whose caller may be in a rename that another mount has overtaken.
pub(crate) enum Verdict {
    Answer,
    Refuse,
    /// Show the file under this unused node id. The kernel then takes the two names for different
    /// files and sends the RENAME, which we carry out by names alone.
    Disguise(NodeId),
    /// Say that there is no such name, to the same end.
    Hide,
}

/// What the lookups just before a GETATTR suggest of its call. A change checks a directory after it has looked its names up.
pub(crate) enum Prelude {
    /// A rename of a file in the checked directory to this name, which no file has.
    FileRename(Dentry),
    /// Any other change of a name, or else the next call after a lookup that failed.
    Change,
}

pub(crate) struct Sightings {
    decoys: AtomicU64,
    trails: Trails,
}

impl Sightings {
    pub(crate) fn new(estate: Estate) -> Self {
        Self { decoys: AtomicU64::new(u64::MAX), trails: Trails::new(estate) }
    }

    pub(crate) fn bequeath(&self) {
        self.trails.bequeath();
    }

    pub(crate) fn inherit(&self) -> Result<(), Unreadable> {
        self.trails.inherit()
    }

    /// Notes the answer to a lookup, and the file that it shows.
    pub(crate) fn note(&self, thread: Thread, dentry: Dentry, found: Option<Ino>) {
        if !thread.is_unseen() {
            self.trails.note(thread, dentry, found);
        }
    }

    /// Notes a lookup that has found nothing.
    pub(crate) fn note_miss(&self, thread: Thread, dentry: Dentry) {
        self.note(thread, dentry, None);
        self.trails.note_miss(thread);
    }

    /// Notes a GETATTR, which shows that its thread is not between the two lookups of a rename.
    pub(crate) fn note_stat(&self, thread: Thread, node: NodeId) -> Option<Prelude> {
        self.trails.note_check(thread, node)
    }

    /// Notes an UNLINK or a RENAME, which is the last request of its call.
    pub(crate) fn note_removal(&self, thread: Thread) {
        self.trails.end(thread);
    }
}

impl Namespace {
    /// The file that the kernel has surely found at `dentry`, and locked, for the UNLINK or the RENAME that `thread` has sent.
    pub(crate) fn locked_file(&self, thread: Thread, dentry: &Dentry) -> Option<Ino> {
        self.sightings.trails.found_at(thread, dentry)
    }

    /// The directory that the kernel surely moves for the RENAME that `thread` has sent. It checks that last, if it gets a new parent.
    pub(crate) fn moved_directory(
        &self,
        thread: Thread,
        from: &Dentry,
        to: &Dentry,
        mode: RenameMode,
    ) -> Option<NodeId> {
        let checked = self.sightings.trails.checked_after(thread, to)?;
        let is_source = mode != RenameMode::Exchange
            && from.directory != to.directory
            && ![from.directory, to.directory].contains(&checked);
        (is_source && self.nodes.is_directory(checked)).then_some(checked)
    }

    /// Judges the lookup of `dentry` by `thread`, which has `found` an inode there.
    pub(super) async fn judge(&self, thread: Thread, dentry: &Dentry, found: &Stat) -> Verdict {
        match self.sightings.trails.earlier(thread, dentry) {
            Some(source) => {
                self.second_tries.note_end_of_path(thread);
                Box::pin(self.judge_target(thread, source, dentry, found)).await
            }
            None if self.has_moved_to(dentry, found) => {
                Box::pin(self.judge_moved_directory(thread, dentry)).await
            }
            None => Verdict::Answer,
        }
    }

    /// Judges a lookup that follows that of `source` at once, as only a rename's does.
    async fn judge_target(
        &self,
        thread: Thread,
        (source, file): (Dentry, Option<Ino>),
        target: &Dentry,
        found: &Stat,
    ) -> Verdict {
        let is_found = |node| self.nodes.ino(node) == found.ino;
        let is_same_file = file == Some(found.ino);
        let is_overtaken = if is_same_file {
            found.attributes.links <= 1
                || !self.find(&source).await.is_ok_and(|it| it.ino == found.ino)
        } else if self.nodes.directory_at(&source).is_some_and(is_found) {
            true
        } else {
            // To hide a name makes the kernel drop it, and one that it has was there before the source went.
            let is_old = match found.attributes.kind {
                Kind::Directory => self.nodes.directory_at(target).is_some_and(is_found),
                _ => self.nodes.may_have_at(found.ino, target),
            };
            let directory = self.nodes.ino(source.directory);
            !is_old && self.filesystem.names.resolve(directory, &source.name).await == Ok(None)
        };
        if !is_overtaken {
            return Verdict::Answer;
        }
        let call = thread.waiting_call().await;
        let names = self.names_of_exclusive_rename(thread, call).await;
        if names.is_some_and(|[from, to]| from == source.name && to == target.name) {
            // This may be the lookup of a later call's source, which must not be hidden.
            let is_in_doubt =
                source.name == target.name && self.sightings.trails.is_inherited(thread);
            return if is_in_doubt { Verdict::Refuse } else { Verdict::Hide };
        }
        match call {
            _ if !is_same_file => Verdict::Answer,
            // The kernel would not restart some of these after ESTALE.
            Some(call) if call.is_surely_no_rename() => Verdict::Answer,
            Some(call) if call.renames() => {
                Verdict::Disguise(NodeId(self.sightings.decoys.fetch_sub(1, Ordering::Relaxed)))
            }
            _ => Verdict::Refuse,
        }
    }

    /// Whether `found` is a directory that programs know at another place than `dentry`.
    fn has_moved_to(&self, dentry: &Dentry, found: &Stat) -> bool {
        found.attributes.kind == Kind::Directory
            && !self.nodes.is_at(found.ino.into(), dentry)
            && self.nodes.main_node(found.ino).is_some_and(|main| !self.nodes.is_at(main, dentry))
    }

    async fn judge_moved_directory(&self, thread: Thread, dentry: &Dentry) -> Verdict {
        let names = self.names_of_exclusive_rename(thread, thread.waiting_call().await).await;
        let may_be_target = names.is_some_and(|[_, to]| to == dentry.name);
        match may_be_target && !self.second_tries.has_had_turn(thread).await {
            true => Verdict::Refuse,
            false => Verdict::Answer,
        }
    }

    /// How the two paths of `call` end, if it is a rename with `RENAME_NOREPLACE`.
    async fn names_of_exclusive_rename(
        &self,
        thread: Thread,
        call: Option<SystemCall>,
    ) -> Option<[Vec<u8>; 2]> {
        let [source, target] = call?.paths_of_exclusive_rename()?;
        let read = move || Some([thread.names_at(source)?.pop()?, thread.names_at(target)?.pop()?]);
        self.cache.looks().at(thread, read).await
    }
}
