//! Having the other mounts commit what they have staged in a file.
//!
//! A call that does so may bring bytes that its caller has never seen. Set-id bits and
//! capabilities were meant for the old ones, so they are [lost](crate::privileges), as at any write. So are those of
//! the calls that follow it unawares, as `chmod u+s` follows `chown root`.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use tarn_coordination::Transaction;
use tarn_format::Ino;
use tarn_host::Moment;

use super::Commits;
use crate::errno::require;
use crate::open::{OpenFile, OpenHandle};
use crate::{Errno, Result, inode};

/// A grant that comes this much later is taken to be meant for whatever the file then holds.
const UNSEEN_FOR: Duration = Duration::from_secs(30);

/// The files whose bytes a recall has changed and that root has not opened here since, each with the time.
#[derive(Default)]
pub(super) struct Unseen(Mutex<BTreeMap<Ino, Moment>>);

/// What [`Commits::collect_in`] keeps from one attempt to the next.
#[derive(Default)]
pub(crate) struct Collected {
    recalled: Vec<Ino>,
    /// Each file's version before its recall.
    seen: BTreeMap<Ino, u64>,
    /// The files whose [holders](tarn_coordination::Registration::holders) have been asked.
    asked: Vec<Ino>,
    /// The one for which the last attempt has failed, since they have not.
    unasked: Option<Ino>,
}

impl Commits {
    /// Fails if `ino` will still lack another mount's writes. The caller must not have the file's turn, since another
    /// mount may be waiting for this one in the same way.
    pub(crate) async fn collect(&self, ino: Ino) -> Result<()> {
        self.recall(ino).await?;
        self.ask(ino, true).await?;
        self.require_none_lost(ino, self.version_of(ino).await?)
    }

    /// Collects only what is staged under a token, on the same terms.
    pub(crate) async fn recall(&self, ino: Ino) -> Result<()> {
        // Or a commit of this mount's own could be taken for another's.
        if !self.may_have_other_writers(ino).await? {
            return Ok(());
        }
        self.collect_since(ino, self.version_of(ino).await?).await
    }

    /// The same for an fsync, whose caller has seen no more of the file than this mount has.
    pub(crate) async fn collect_for_sync(&self, open: &OpenHandle) -> Result<()> {
        let (ino, before) = (open.file.ino, open.file.seen.lock().version);
        // A mount that may change nothing must not have a rewrite published half done.
        if self.context.options.read_only {
            return Ok(());
        } else if self.may_have_other_writers(ino).await? {
            self.collect_since(ino, before).await?;
        }
        // A file's writers go on without one that stalls or fails. Whoever has nothing new is still told of a loss.
        let any = |test: fn(&OpenHandle) -> bool| {
            self.context.open.handles_of(ino).iter().any(|it| test(it))
        };
        let is_writer = any(OpenHandle::may_have_written);
        let has_news = open.is_writable() && any(OpenHandle::may_have_unsynced);
        open.synced_in.store(open.wrote_in.load(Ordering::Relaxed), Ordering::Relaxed);
        self.ask(ino, !is_writer).await?;
        if has_news {
            return Ok(());
        }
        self.report_losses_elsewhere(open).await
    }

    /// Fails the file's first fsync after another mount's loss, and the first through each handle that was open by then.
    async fn report_losses_elsewhere(&self, open: &OpenHandle) -> Result<()> {
        let (ino, registration) = (open.file.ino, self.context.mount.registration());
        if self.context.open.losses.is_incomplete(ino) {
            // This fsync fails for that, and so reports both.
            open.note_told_through(registration.heard_count());
            return Ok(());
        }
        let version = self.version_of(ino).await?;
        let told_through = open.note_told_through(registration.heard_count());
        self.require_none_lost(ino, version).inspect_err(|_| registration.end_loss(ino))?;
        let untold = registration.heard_since(ino, told_through);
        require(!untold.is_some_and(|lacking| lacking.include(version)), libc::EIO)
    }

    /// Collects what no recall reaches.
    async fn ask(&self, ino: Ino, outwaits_stalls: bool) -> Result<()> {
        if self.context.mount.registration().holders(ino).is_empty() {
            return Ok(());
        }
        let before = self.version_of(ino).await?;
        Box::pin(self.context.mount.have_saved(ino, outwaits_stalls)).await?;
        self.note_if_changed(ino, before).await
    }

    pub(crate) fn require_none_lost(&self, ino: Ino, version: u64) -> Result<()> {
        let is_lost = self.context.mount.registration().is_lost_elsewhere(ino, version);
        require(!is_lost, libc::EIO).inspect_err(|_| {
            tracing::warn!(
                "another mount has lost writes to inode {ino}: write it afresh, \
                 or accept it as it is with `sync FILE` (`find DIR -inum {ino}` names it)"
            );
        })
    }

    /// [`Self::collect`], as the last step of a transaction. If that fails, see [`Self::must_try_again`].
    pub(crate) fn collect_in(
        &self,
        transaction: &mut Transaction<'_>,
        ino: Ino,
        so_far: &mut Collected,
    ) -> Result<()> {
        self.recall_in(transaction, ino, so_far)?;
        if !so_far.asked.contains(&ino)
            && !self.context.mount.registration().holders(ino).is_empty()
        {
            so_far.unasked = transaction.confirm().ok().map(|()| ino);
            return Err(Errno(libc::EIO));
        }
        self.require_none_lost(ino, inode::load(transaction, ino)?.version)
    }

    /// Whether a transaction has failed only because other mounts had yet to be asked, as they now have been.
    pub(crate) async fn must_try_again(&self, so_far: &mut Collected) -> Result<bool> {
        let Some(ino) = so_far.unasked.take() else { return Ok(false) };
        so_far.asked.push(ino);
        Box::pin(self.ask(ino, true)).await.map(|()| true)
    }

    /// [`Self::recall`], as the last step of a transaction.
    pub(crate) fn recall_in(
        &self,
        transaction: &mut Transaction<'_>,
        ino: Ino,
        so_far: &mut Collected,
    ) -> Result<()> {
        let version = inode::load(transaction, ino)?.version;
        if so_far.seen.get(&ino).is_some_and(|seen| *seen != version) {
            self.note_unseen(ino);
        } else if transaction.may_have_other_writers(ino) && transaction.confirm().is_ok() {
            so_far.seen.insert(ino, version);
        }
        Ok(transaction.recall_tokens(ino, &mut so_far.recalled)?)
    }

    async fn collect_since(&self, ino: Ino, version: u64) -> Result<()> {
        Box::pin(self.context.mount.recall_tokens(ino)).await?;
        self.note_if_changed(ino, version).await
    }

    async fn note_if_changed(&self, ino: Ino, version: u64) -> Result<()> {
        if self.version_of(ino).await? != version {
            self.note_unseen(ino);
        }
        Ok(())
    }

    async fn version_of(&self, ino: Ino) -> Result<u64> {
        self.context.inspect(|it| Ok(inode::load(it, ino)?.version)).await
    }

    async fn may_have_other_writers(&self, ino: Ino) -> Result<bool> {
        self.context.inspect(|it| Ok(it.may_have_other_writers(ino))).await
    }

    /// Fails a grant that is no part of a commit, if it would apply to bytes that lost writes were to replace.
    pub(crate) fn require_grantable(&self, transaction: &Transaction<'_>, ino: Ino) -> Result<()> {
        let is_doomed = self.context.open.file(ino).is_some_and(|file| {
            let staged = file.staged.lock();
            !staged.is_empty() && transaction.has_lapsed_since(staged.life)
        });
        require(!is_doomed, libc::EIO).and_then(|()| self.context.open.require_complete(ino))
    }

    /// The same for one that is part of the commit of `file`.
    pub(crate) fn require_complete_after_commit(&self, file: &OpenFile) -> Result<()> {
        let is_fresh_start = file.staged.lock().is_fresh_start;
        if is_fresh_start { Ok(()) } else { self.context.open.require_complete(file.ino) }
    }

    fn note_unseen(&self, ino: Ino) {
        let (now, mut unseen) = (self.context.host.now(), self.unseen.0.lock());
        unseen.retain(|_, since| *since + UNSEEN_FOR > now);
        unseen.insert(ino, now);
    }

    /// Notes that root has opened `ino`, and so can have seen its bytes. Anybody else may be their writer.
    pub fn note_seen(&self, ino: Ino) {
        self.unseen.0.lock().remove(&ino);
    }

    /// Whether the privileges that `ino` is being given are lost.
    pub(crate) fn loses_privileges(&self, ino: Ino) -> bool {
        let since = self.unseen.0.lock().get(&ino).copied();
        let is_unseen = since.is_some_and(|since| since + UNSEEN_FOR > self.context.host.now());
        if is_unseen {
            tracing::warn!(
                "another mount's writes have cleared the privileges that inode {ino} was given: \
                 read it as root or wait for 30 s, and set them again"
            );
        }
        is_unseen
    }
}
