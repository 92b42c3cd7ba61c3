//! The key that says which writers have unsaved changes to a file (journal/marks-of-unsaved-writes.md).
//!
//! A writer marks a file before it stages anything, and its commit takes the mark away. So a mark that stays, because its
//! writer has gone or has said so, is a *loss*. Only the calls that would do harm by themselves heed one.

use tarn_coordination::{Holder, Transaction};
use tarn_format::{Ino, Key, Part, Reason, UnsavedMark};

use crate::Result;

/// The marks of a writer that has emptied the file. It begins from nothing, as in a new one, and replaces what was there.
pub(crate) const REWRITE: [Reason; 2] = [Reason::New, Reason::Overwritten];

/// What a call is about to do with a file, which decides whose unsaved changes it cannot do without.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// Gives it a name that is free.
    Name,
    /// Puts it in the place of another file.
    Replace,
    /// Grants access to its bytes.
    Grant,
    /// Confirms it.
    Sync,
    /// The same on a mount that appends to it. A log's writers go on without the one that began it.
    SyncLog,
}

impl Purpose {
    pub(crate) fn needs(self, reason: Reason) -> bool {
        match self {
            Self::Name => false,
            Self::Replace | Self::Sync => true,
            Self::Grant => reason.replaces_bytes(),
            Self::SyncLog => reason != Reason::New,
        }
    }
}

pub(crate) fn key(ino: Ino) -> Key {
    Key::new(ino, Part::Unsaved)
}

pub(crate) fn load(transaction: &mut Transaction<'_>, ino: Ino) -> Result<Vec<UnsavedMark>> {
    Ok(transaction.get(&key(ino))?.unwrap_or_default())
}

/// Changes nothing if those are the file's marks already.
pub(crate) fn store(
    transaction: &mut Transaction<'_>,
    ino: Ino,
    mut marks: Vec<UnsavedMark>,
) -> Result<()> {
    marks.sort_unstable();
    marks.dedup();
    if marks != load(transaction, ino)? {
        match marks.is_empty() {
            true => transaction.delete(key(ino)),
            false => transaction.put(key(ino), &marks),
        }
    }
    Ok(())
}

/// Whether the changes of `mark` will never be saved.
pub(crate) fn is_loss(transaction: &Transaction<'_>, mark: &UnsavedMark) -> bool {
    mark.is_lost || !transaction.is_listed(mark.writer)
}

/// The other mounts that a call must ask to commit, or wait for.
pub(crate) fn holders(
    transaction: &mut Transaction<'_>,
    ino: Ino,
    purpose: Purpose,
) -> Result<Vec<Holder>> {
    let mut marks = load(transaction, ino)?;
    marks.retain(|it| it.writer != transaction.writer() && !is_loss(transaction, it));
    let holders = marks.chunk_by(|one, next| one.writer == next.writer).map(|marks| Holder {
        writer: marks[0].writer,
        is_needed: marks.iter().any(|it| purpose.needs(it.reason)),
    });
    Ok(holders.filter(|it| it.is_needed || transaction.is_live(it.writer)).collect())
}

/// If all that is unsaved in `ino` is a rewrite by another mount that is at work, tells that one to keep the time which
/// `transaction` sets, and returns true. It does so by taking the first of its two marks away, so it can be done only once.
pub(crate) fn date_rewrite(transaction: &mut Transaction<'_>, ino: Ino) -> Result<bool> {
    let marks = load(transaction, ino)?;
    let Some(writer) = marks.first().map(|it| it.writer) else { return Ok(false) };
    let rewrite = REWRITE.map(|reason| UnsavedMark { writer, reason, is_lost: false });
    if marks != rewrite || writer == transaction.writer() || !transaction.is_live(writer) {
        return Ok(false);
    }
    store(transaction, ino, rewrite[1..].to_vec()).map(|()| true)
}

/// Whether another mount has [done so](date_rewrite), for one that has marked a rewrite.
pub(crate) fn has_been_dated(transaction: &mut Transaction<'_>, ino: Ino) -> Result<bool> {
    let mut own = load(transaction, ino)?;
    own.retain(|it| it.writer == transaction.writer());
    let has = |reason| own.iter().any(|it| it.reason == reason);
    Ok(has(Reason::Overwritten) && !has(Reason::New))
}
