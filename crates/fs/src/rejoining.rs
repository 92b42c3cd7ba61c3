//! Going on after a lapse, as a new writer.
//!
//! Every handle from before a lapse fails, until [`Rejoining::resume`] finds that its file has lost nothing.

use std::sync::Arc;

use tarn_coordination::{Call, Life, Stake};
use tarn_format::Ino;

use crate::Handle;
use crate::context::Context;
use crate::error::require;
use crate::locks::FileLocks;
use crate::open::OpenHandle;
use crate::{Cause, Error, Result, inode, orphans};

/// Ends a lapse, and lets the handles that it has spared work again.
pub struct Rejoining {
    context: Arc<Context>,
    locks: Arc<FileLocks>,
}

impl Rejoining {
    pub(crate) fn new(context: Arc<Context>, locks: Arc<FileLocks>) -> Self {
        Self { context, locks }
    }

    /// Has this mount write again if it has lapsed, and returns whether it had. A later lapse is as lasting as
    /// before. If the volume is out of reach this fails, and a lapse that was known ends when it is back.
    ///
    /// A read-only mount lapses too, since it takes locks.
    pub async fn rejoin(&self) -> Result<bool> {
        let mount = &self.context.mount;
        // A mount that has been cut off learns of its lapse only from a steward.
        let confirmed = mount.confirm_lease().await;
        if !mount.allow_one_revival() {
            return Ok(confirmed.map(|()| false)?);
        }
        mount.await_revival(false).await?;
        // Its programs may now tell other mounts to go on, so those must know first.
        self.context.update_losses();
        self.context.update_all_marks().await;
        Ok(true)
    }

    /// To be taken before a call that changes anything is let pass, and kept until it is answered.
    pub fn begin_call(&self) -> Call {
        self.context.mount.begin_call()
    }

    /// Whether this mount has outlived lost writes, and must refuse every change, lock and fsync until it rejoins.
    pub fn is_stopped(&self) -> bool {
        self.context.mount.is_stopped()
    }

    /// Whether it has stopped, and still takes stores to the mappings from before.
    pub fn takes_old_stores(&self) -> bool {
        self.is_stopped() && self.context.mount.has_misled().is_none()
    }

    /// Refuses those until it rejoins. Call it before a program is let take lost writes to be saved, which it could record there.
    pub fn refuse_old_stores(&self) {
        self.context.mount.note_misled();
    }

    /// Whether nobody may read `ino` until then, since it has lost writes, or a lapse has taken their commit.
    pub fn is_hiding(&self, ino: Ino) -> bool {
        self.context.mount.is_hiding(ino)
    }

    /// Whether this mount has ever rejoined.
    pub fn has_rejoined(&self) -> bool {
        self.context.mount.has_revived()
    }

    /// Whether `handle` was opened before a lapse, and so before this mount lost its locks.
    pub fn is_from_before_lapse(&self, handle: Handle) -> bool {
        let Context { open, mount, .. } = &*self.context;
        open.handle(handle).is_ok_and(|open| mount.has_lapsed_since(open.opened_in))
    }

    /// Whether a handle that is open on `ino` was opened before a lapse.
    pub fn was_open_at_lapse(&self, ino: Ino) -> bool {
        self.has_lapsed_since(ino, |open| open.opened_in)
    }

    /// The same, unless it has been resumed since.
    pub fn has_lapsed_handle(&self, ino: Ino) -> bool {
        self.has_lapsed_since(ino, OpenHandle::life)
    }

    fn has_lapsed_since(&self, ino: Ino, life_of: impl Fn(&OpenHandle) -> Life) -> bool {
        let oldest = self.context.open.handles_of(ino).iter().map(|open| life_of(open)).min();
        oldest.is_some_and(|life| self.context.require_writer(life).is_err())
    }

    /// Waits until a mount that has lapsed writes again, if it is going to, unless `ino` has lost writes. A program
    /// that writes just as its machine wakes up would otherwise fail for nothing.
    pub async fn await_rejoin(&self, ino: Ino) {
        if !self.context.open.has_staged(ino) {
            let _ = self.context.mount.await_revival(true).await;
        }
    }

    /// Lets the handles that were open on `ino` at a lapse work again, if it has lost neither a change nor a lock.
    /// Its writers all do or none does, since they share its staged writes and its pages.
    ///
    /// Whoever then writes through them may have lost a lock on another file. The caller must refuse those.
    pub async fn resume(&self, ino: Ino) -> Result<()> {
        let Context { mount, open: files, .. } = &*self.context;
        mount.check_lease()?;
        let mut old = files.handles_of(ino);
        // The fsync of a directory vouches for all of its mount's changes.
        old.retain(|open| !open.is_directory && mount.check_life(open.life()).is_err());
        let Some(file) = old.first().map(|open| open.file.clone()) else { return Ok(()) };
        require(!files.has_staged(ino) || mount.check_life(file.life()).is_ok(), Cause::Lapsed)?;
        require(old.iter().all(|open| !open.is_writable() || self.is_spared(open)), Cause::Lapsed)?;
        let (life, stake) = self.reopen(ino, old.iter().any(|open| open.is_writable())).await?;
        // That may have waited through another lapse.
        let (spared, others): (Vec<_>, _) = old.into_iter().partition(|open| self.is_spared(open));
        require(!others.iter().any(|open| open.is_writable()), Cause::Lapsed)?;
        require(stake.is_none() || file.carry_into(life), Cause::Lapsed)?;
        spared.iter().for_each(|open| open.resume(life, stake.clone()));
        Ok(())
    }

    fn is_spared(&self, open: &OpenHandle) -> bool {
        let mount = &self.context.mount;
        // Stores to a mapping name no caller, so those of a program that has lost a lock could not be refused.
        let is_mappable = open.mappable_after.get().is_some();
        !mount.has_lost_since(open.file.ino, open.life())
            && open.losses.lock().is_empty()
            && open.read_unsaved.lock().is_none()
            && !open.may_have_stored()
            && (!is_mappable || mount.lost_locks().is_empty())
    }

    /// Makes the checks of an open, since the file may have been removed and reclaimed meanwhile.
    async fn reopen(&self, ino: Ino, writes: bool) -> Result<(Life, Option<Arc<Stake>>)> {
        let reopened = self.context.inspect(|transaction| {
            require(!self.locks.any_lost(transaction, ino), Cause::LostLock)?;
            let links = inode::load(transaction, ino)?.links;
            let stake = writes.then(|| transaction.confirm_with_stake()).transpose()?;
            Ok::<_, Error>((links, transaction.life(), stake))
        });
        let (links, life, stake) = reopened.await?;
        if links == 0 {
            Box::pin(orphans::require_not_reclaimed(&self.context, ino)).await?;
        }
        Ok((life, stake.map(Arc::new)))
    }
}
