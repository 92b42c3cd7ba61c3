//! Having the other mounts commit what they have staged in a file.
//!
//! A call that grants access does so first, and may thus bring bytes that its caller has never seen. Set-id bits and
//! capabilities were meant for the old ones, so they are [lost](crate::privileges), as at any write. So are those of
//! the calls that follow it unawares, as `chmod u+s` follows `chown root`.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tarn_coordination::Transaction;
use tarn_format::Ino;
use tarn_host::Moment;

use super::Commits;
use crate::errno::require;
use crate::open::OpenFile;
use crate::{Result, inode};

/// A grant that comes this much later is taken to be meant for whatever the file then holds.
const UNSEEN_FOR: Duration = Duration::from_secs(30);

/// The files whose bytes a grant has changed and that nobody here has opened since, each with the time.
#[derive(Default)]
pub(super) struct Unseen(Mutex<BTreeMap<Ino, Moment>>);

impl Commits {
    /// The caller must not have the file's turn, since another mount may be waiting for this one in the same way.
    pub(crate) async fn collect(&self, ino: Ino) -> Result<()> {
        Ok(Box::pin(self.context.mount.recall_tokens(ino)).await?)
    }

    /// The same, for a call that grants access.
    pub(crate) async fn collect_for_grant(&self, ino: Ino) -> Result<()> {
        // Or a commit of this mount's own could be taken for another's.
        if !self.context.inspect(|it| Ok(it.may_have_other_writers(ino))).await? {
            return Ok(());
        }
        let version = || self.context.inspect(|it| Ok(inode::load(it, ino)?.version));
        let before = version().await?;
        self.collect(ino).await?;
        if version().await? != before {
            self.note_unseen(ino);
        }
        Ok(())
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

    pub(crate) fn note_unseen(&self, ino: Ino) {
        let (now, mut unseen) = (self.context.host.now(), self.unseen.0.lock());
        unseen.retain(|_, since| *since + UNSEEN_FOR > now);
        unseen.insert(ino, now);
    }

    pub(crate) fn note_seen(&self, ino: Ino) {
        self.unseen.0.lock().remove(&ino);
    }

    /// Whether the privileges that `ino` is being given are lost.
    pub(crate) fn loses_privileges(&self, ino: Ino) -> bool {
        let since = self.unseen.0.lock().get(&ino).copied();
        let is_unseen = since.is_some_and(|since| since + UNSEEN_FOR > self.context.host.now());
        if is_unseen {
            tracing::warn!(
                "another mount's writes have cleared the privileges that inode {ino} was given: \
                 read it, and set them again"
            );
        }
        is_unseen
    }
}
