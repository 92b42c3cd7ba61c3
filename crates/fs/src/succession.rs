//! Carrying on from a predecessor, and making ready for an heir.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tarn_coordination::MountError;
use tarn_estate::{Estate, Section};
use tarn_format::Ino;

use crate::Handle;
use crate::batches::Batches;
use crate::context::Context;
use crate::locks::{FileLocks, Lockers};
use crate::losses::Loss;
use crate::open::{Inherited, OpenFile};
use crate::quota::Quotas;

/// Passes a mount's open files, locks and batches from one process to the next.
pub struct Succession {
    pub(crate) context: Arc<Context>,
    pub(crate) locks: Arc<FileLocks>,
    pub(crate) batches: Arc<Batches>,
    pub(crate) quotas: Arc<Quotas>,
}

/// What must be known of a predecessor before joining the volume.
pub(crate) struct Inheritance {
    handles: Inherited,
    lockers: Lockers,
}

/// A file's staged writes, between one commit and the next.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Unsaved {
    /// The file.
    pub ino: Ino,
    /// Whether a commit now might show other mounts half of a new text.
    pub is_rewrite: bool,
    round: u64,
}

impl Inheritance {
    pub(crate) fn take(estate: &Estate) -> Result<Self, MountError> {
        Ok(Self { handles: Inherited::take(estate)?, lockers: estate.take(Section::Locker)? })
    }

    pub(crate) fn has_stakes(&self) -> bool {
        self.handles.has_writer() || !self.lockers.is_empty()
    }
}

impl Succession {
    /// What this mount leaves to an heir.
    pub fn estate(&self) -> &Estate {
        &self.context.open.estate
    }

    /// How many processes have been this mount before this one.
    pub fn generation(&self) -> u64 {
        self.context.mount.generation()
    }

    /// Waits until nothing that this mount has done needs a fast log, from which an heir would have to read it back.
    pub async fn clear_fast_log(&self) -> crate::Result<()> {
        Ok(self.context.mount.clear_fast_log().await?)
    }

    /// Leaves an heir the second copies that this mount keeps for others, for as long as the result lasts.
    pub async fn bequeath_copies(&self) -> impl Send + use<> {
        self.context.mount.bequeath_copies().await
    }

    /// Fails if the volume has been replaced, rolled back or given another log, so that no heir would start.
    pub async fn require_same_volume(&self) -> Result<(), MountError> {
        self.context.mount.require_same_volume().await
    }

    /// Records all that an heir needs, in an estate that may only just have begun to be kept.
    pub fn bequeath(&self) {
        self.context.mount.bequeath();
        self.context.open.bequeath();
        self.quotas.bequeath();
        self.locks.bequeath();
        self.batches.bequeath();
    }

    pub(crate) async fn inherit(&self, left: Inheritance) -> Result<(), MountError> {
        let Context { mount, open, host, .. } = &*self.context;
        open.inherit(mount, left.handles, host.now())?;
        self.quotas.inherit()?;
        self.batches.inherit()?;
        let unread = |_| MountError::Stuck("the locks that programs hold cannot be read".into());
        self.locks.inherit(left.lockers).await.map_err(unread)?;
        // Which keys were withheld from a run's outsiders is not recorded, so none may be left. A failure ends the runs.
        if self.batches.has_run() {
            let _ = mount.store_all().await;
        }
        Ok(())
    }

    /// Call this in an heir, once it [heeds](crate::Filesystem::heed) its kernel's references and listens for alerts.
    pub fn finish_inheriting(&self) {
        let Context { mount, open, .. } = &*self.context;
        mount.finish_inheriting();
        open.marks.files().into_iter().for_each(|ino| open.marks.note_due(ino));
    }

    /// Every handle that is open.
    pub fn handles(&self) -> Vec<Handle> {
        self.context.open.handles()
    }

    /// Whether `handle` had staged writes when a predecessor was killed. Its writes, closes and syncs then fail for good.
    pub fn has_failed(&self, handle: Handle) -> bool {
        self.context.open.handle(handle).is_ok_and(|open| open.losses.lock().has_failed_for_good())
    }

    /// Has `handle` fail in the same way, since its mapping's stores have been lost.
    pub fn fail(&self, handle: Handle) {
        if let Ok(open) = self.context.open.handle(handle) {
            if self.context.mount.check_life(open.life()).is_ok() {
                self.context.stop_for_stores(open.file.ino);
            }
            open.losses.lock().fail_for_good();
            self.context.open.note_loss(open.file.ino, Loss::Discarded);
        }
    }

    /// What an heir would lose, and a commit could still save.
    pub fn unsaved(&self) -> BTreeSet<Unsaved> {
        self.context.open.files().iter().filter_map(|file| self.unsaved_in(file)).collect()
    }

    /// The same, for one file.
    pub fn unsaved_of(&self, ino: Ino) -> Option<Unsaved> {
        self.unsaved_in(&*self.context.open.file(ino)?)
    }

    /// Whether `ino` has staged writes from a handle that has been open for less than `age`.
    pub fn has_writer_younger_than(&self, ino: Ino, age: Duration) -> bool {
        let (handles, now) = (self.context.open.handles_of(ino), self.context.host.now());
        handles.iter().any(|open| now - open.opened_at < age && open.has_staged())
    }

    fn unsaved_in(&self, file: &OpenFile) -> Option<Unsaved> {
        let is_empty = file.staged.lock().is_empty();
        (!is_empty && self.context.require_writer(file.life()).is_ok()).then(|| Unsaved {
            ino: file.ino,
            is_rewrite: file.is_being_rewritten(),
            round: file.round.load(Ordering::Relaxed),
        })
    }
}
