//! What a program that has lost writes must not be shown.

use std::collections::BTreeSet;

use tarn_format::Ino;

use super::Handles;
use crate::context::Context;
use crate::{Handle, Result, Stat, inode};

impl Handles {
    /// Whether `ino` lacks writes that were accepted, no fsync has said so, and it is not being written afresh.
    pub fn lacks_writes(&self, ino: Ino) -> bool {
        let (context, file) = (&self.context, self.context.open.file(ino));
        if context.mount.is_stopped_for(ino) {
            return true;
        }
        let staged = file.and_then(|file| {
            let staged = file.staged.lock();
            (!staged.is_empty()).then_some((staged.life, staged.is_fresh_start))
        });
        match staged {
            Some(_) if context.mount.check_lease().is_err() => return true,
            Some((life, true)) if context.mount.check_life(life).is_ok() => return false,
            _ => {}
        }
        // First, since a rejoin moves such a loss to the ledger.
        let has_just_lost = context.mount.has_just_lost(ino);
        if context.mount.has_revived() {
            context.update_losses();
        }
        has_just_lost || context.open.losses.is_incomplete(ino)
    }

    /// Whether `ino` may lack writes that any mount has lost, so that it cannot replace another file. It goes by this mount's last look.
    pub fn may_lack_writes(&self, ino: Ino) -> bool {
        let is_doomed = self.commits.is_unsaved(ino) && !self.commits.may_yet_commit(ino);
        is_doomed
            || self.context.open.marks.get(ino).is_some_and(|it| it.has_loss || it.untold.is_some())
    }

    /// The attributes of `ino`, if another mount has committed to it since this one lost writes there, or has accepted their loss.
    /// They were made `over` that version, if it is known.
    pub async fn stat_if_overtaken(&self, ino: Ino, over: Option<u64>) -> Result<Option<Stat>> {
        let Context { mount, open, .. } = &*self.context;
        // A lapse enters its losses only as it ends.
        let has_entered = mount.check_lease().is_ok();
        let look = self.context.inspect(|transaction| {
            let (stat, version) =
                (self.context.stat_in(transaction, ino)?, inode::load(transaction, ino)?.version);
            let is_overtaken = match open.marks.get(ino) {
                Some(own) => own.version != version,
                None => has_entered && !open.losses.is_incomplete(ino),
            };
            // An append has no mark until its loss gets one, and the other mount's commit may have come first.
            let is_overtaken = is_overtaken || over.is_some_and(|it| it != version);
            Ok(is_overtaken.then_some(stat))
        });
        look.await
    }

    /// Those of `inodes` that lack writes, though no `syncfs` here and no fsync anywhere has said so.
    pub fn with_unreported_losses(&self, inodes: impl Iterator<Item = Ino>) -> BTreeSet<Ino> {
        self.context.update_losses();
        let open = &self.context.open;
        inodes.filter(|ino| open.losses.is_news() && open.require_complete(*ino).is_err()).collect()
    }

    /// Waits for this mount's commits to `ino`. Returns whether they are durable, and it lacks no writes.
    pub async fn await_complete(&self, ino: Ino) -> bool {
        self.context.mount.settle_own(ino).await.is_ok() && !self.lacks_writes(ino)
    }

    /// Whether `handle` has ever written, or can have stored through a mapping.
    pub fn may_have_written(&self, handle: Handle) -> bool {
        self.context.open.handle(handle).is_ok_and(|open| open.may_have_written())
    }

    /// The file that `handle` is open on.
    pub fn ino_of(&self, handle: Handle) -> Option<Ino> {
        Some(self.context.open.handle(handle).ok()?.file.ino)
    }

    /// The size of `ino` with its staged writes, if it has any, and the committed version that they are over.
    pub fn staged_size(&self, ino: Ino) -> Option<(u64, u64)> {
        let file = self.context.open.file(ino)?;
        let staged = file.staged.lock();
        let seen = *file.seen.lock();
        (!staged.is_empty()).then(|| (staged.size(seen.size), seen.version))
    }

    /// The handles on `ino`.
    pub fn on(&self, ino: Ino) -> Vec<Handle> {
        self.context.open.handles_of(ino).into_iter().map(|open| open.handle).collect()
    }

    /// Those whose writes [have been thrown away](Self::has_discarded).
    pub fn with_discarded(&self, ino: Ino) -> Vec<Handle> {
        self.on(ino).into_iter().filter(|handle| self.has_discarded(*handle)).collect()
    }

    /// Whether `handle` has lost writes for good, or has had some thrown away that no fsync through it has reported.
    pub fn has_discarded(&self, handle: Handle) -> bool {
        self.has_lost_for_good(handle)
            || self
                .context
                .open
                .handle(handle)
                .is_ok_and(|it| it.losses.lock().check_write().is_err())
    }

    /// The same, or else stores to its mapping may have been refused.
    pub fn has_lost(&self, handle: Handle) -> bool {
        self.has_lost_for_good(handle)
            || self
                .context
                .open
                .handle(handle)
                .is_ok_and(|it| it.losses.lock().check_close().is_err())
    }

    /// Whether `ino` is open, and only through such handles.
    pub fn have_all_lost(&self, ino: Ino) -> bool {
        let handles = self.context.open.handles_of(ino);
        !handles.is_empty() && handles.iter().all(|open| self.has_lost_for_good(open.handle))
    }

    /// Whether a daemon's death or a lapse has taken writes of `handle`, which then never works again.
    pub fn has_lost_for_good(&self, handle: Handle) -> bool {
        let Ok(open) = self.context.open.handle(handle) else { return false };
        let has_failed = open.losses.lock().has_failed_for_good();
        has_failed
            || open.may_have_written()
                && self.context.require_writer(open.life()).is_err()
                && (open.has_staged()
                    || self.context.mount.has_lost_since(open.file.ino, open.life())
                    || open.losses.lock().has_lost_writes())
    }
}
