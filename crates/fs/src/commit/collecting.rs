//! Having the other mounts commit what they have staged in a file.
//!
//! A call that does so may bring bytes that its caller has never seen. Set-id bits and
//! capabilities were meant for the old ones, so they are [lost](crate::privileges), as at any write. So are those of
//! the calls that follow it unawares, as `chmod u+s` follows `chown root`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tarn_coordination::{Holder, Transaction};
use tarn_format::Ino;
use tarn_host::Moment;

use super::Commits;
use crate::error::require;
use crate::marks::{self, Purpose};
use crate::open::{OpenFile, OpenHandle};
use crate::{Cause, Errno, Io, Result, inode};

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
    /// The files whose [holders](marks::holders) have been asked, and what for. A rename's target can appear meanwhile.
    asked: Vec<(Ino, Purpose)>,
    /// The one for which the last attempt has failed, since they have not.
    unasked: Option<(Ino, Purpose, Vec<Holder>)>,
}

impl Commits {
    /// Fails if `ino` will still lack writes that `purpose` needs. The caller must not have the file's turn, since another
    /// mount may be waiting for this one in the same way.
    pub(crate) async fn collect(&self, ino: Ino, purpose: Purpose) -> Result<()> {
        self.recall(ino).await?;
        self.ask_holders(ino, purpose).await?;
        // A rewrite that is staged here makes up for any loss, and is committed with the call.
        match self.context.open.file(ino).filter(|_| self.may_yet_commit(ino)) {
            Some(file) => self.require_no_loss_before_commit(&file, purpose).await,
            None => self.context.inspect(|it| self.require_no_loss(it, ino, purpose)).await,
        }
    }

    /// Collects only what is staged under a token, on the same terms.
    pub(crate) async fn recall(&self, ino: Ino) -> Result<()> {
        // Or a commit of this mount's own could be taken for another's.
        if !self.may_have_other_writers(ino).await? {
            return Ok(());
        }
        self.collect_since(ino, self.version_of(ino).await?).await
    }

    /// The same for an fsync, whose caller has seen no more of the file than this mount has. Returns whether that must
    /// report a loss among the file's marks.
    pub(crate) async fn collect_for_sync(&self, open: &OpenHandle) -> Result<bool> {
        let (ino, before) = (open.file.ino, open.file.seen.lock().version);
        // A mount that may change nothing must not have a rewrite published half done.
        if self.context.options.read_only {
            return Ok(false);
        } else if self.may_have_other_writers(ino).await? {
            self.collect_since(ino, before).await?;
        }
        let has_news = self.context.open.handles_of(ino).iter().any(|it| it.may_have_unsynced());
        open.synced_in.store(open.wrote_in.load(Ordering::Relaxed), Ordering::Relaxed);
        let is_log = open.file.is_log.load(Ordering::Relaxed);
        if is_log {
            self.context.open.drafts.note_sync(ino);
        }
        self.ask_holders(ino, if is_log { Purpose::SyncLog } else { Purpose::Sync }).await?;
        let has_loss = self.context.inspect(|transaction| {
            let marks = marks::load(transaction, ino)?;
            Ok(marks.iter().any(|mark| match open.is_writable() {
                // A file's writers go on without one that has failed, and a database recovers from one that has died.
                true => mark.is_lost && !has_news,
                false => marks::is_loss(transaction, mark),
            }))
        });
        has_loss.await
    }

    /// Collects what no recall reaches.
    async fn ask_holders(&self, ino: Ino, purpose: Purpose) -> Result<()> {
        let holders = self.context.inspect(|it| marks::holders(it, ino, purpose)).await?;
        if holders.is_empty() { Ok(()) } else { Box::pin(self.ask(ino, &holders)).await }
    }

    async fn ask(&self, ino: Ino, holders: &[Holder]) -> Result<()> {
        let before = self.version_of(ino).await?;
        self.context.mount.have_saved(ino, holders).await?;
        self.note_if_changed(ino, before).await
    }

    /// [`Self::collect`], as the last step of a transaction. If that fails, see [`Self::must_try_again`].
    pub(crate) fn collect_in(
        &self,
        transaction: &mut Transaction<'_>,
        (ino, purpose): (Ino, Purpose),
        so_far: &mut Collected,
    ) -> Result<()> {
        // Before the recall, so that this lease comes with the call's others.
        let holders = marks::holders(transaction, ino, purpose)?;
        self.recall_in(transaction, ino, so_far)?;
        if !so_far.asked.contains(&(ino, purpose)) && !holders.is_empty() {
            so_far.unasked = transaction.confirm().ok().map(|()| (ino, purpose, holders));
            return Err(Io(Cause::Incomplete));
        }
        self.require_no_loss(transaction, ino, purpose)
    }

    /// Whether a transaction has failed only because other mounts had yet to be asked, as they now have been.
    pub(crate) async fn must_try_again(self: &Arc<Self>, so_far: &mut Collected) -> Result<bool> {
        let Some(asking) = self.ask_unasked(so_far) else { return Ok(false) };
        asking.await.map(|()| true)
    }

    /// The asking that such a transaction waits for, if it is one.
    pub(crate) fn ask_unasked(
        self: &Arc<Self>,
        so_far: &mut Collected,
    ) -> Option<BoxFuture<'static, Result<()>>> {
        let (this, (ino, purpose, holders)) = (self.clone(), so_far.unasked.take()?);
        so_far.asked.push((ino, purpose));
        Some(Box::pin(async move {
            match this.ask(ino, &holders).await {
                // The file may have been removed and reclaimed during the wait, and its name given to another.
                Err(Errno(libc::ESTALE)) => Ok(()),
                asked => asked,
            }
        }))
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

    /// Fails if `ino` has lost writes that `purpose` needs. Those that a lapse has left staged count until they are thrown away.
    pub(crate) fn require_no_loss(
        &self,
        transaction: &mut Transaction<'_>,
        ino: Ino,
        purpose: Purpose,
    ) -> Result<()> {
        let is_doomed = self.context.open.file(ino).is_some_and(|file| {
            let staged = file.staged.lock();
            !staged.is_empty() && transaction.has_lapsed_since(staged.life)
        });
        require(!is_doomed || purpose != Purpose::Replace, Cause::Lapsed)?;
        // Pages that have been refused say why.
        (self.context.require_no_loss(transaction, ino, purpose))
            .or_else(|errno| self.context.open.require_complete(ino).and(Err(errno)))
    }

    /// The same for a call that commits `file` first, which would end the loss. Only a rewrite makes up for one.
    pub(crate) async fn require_no_loss_before_commit(
        &self,
        file: &OpenFile,
        purpose: Purpose,
    ) -> Result<()> {
        if file.staged.lock().is_fresh_start {
            return Ok(());
        }
        self.context.inspect(|it| self.require_no_loss(it, file.ino, purpose)).await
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
