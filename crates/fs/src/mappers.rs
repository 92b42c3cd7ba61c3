//! Waiting for the other mounts that have a file mapped for writing (journal/stalled-mappers.md).
//!
//! A suspended mount keeps such a file, as it keeps its locks. Its stores are staged as whole pages, which would fit no
//! other commit to those pages. And its kernel may need longer than a read lease to drop the dirty ones.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tarn_coordination::{Holder, Mount, Timing, Transaction};
use tarn_format::{Ino, Reason, WriterId};
use tarn_host::Moment;
use tokio::time::timeout;

use crate::context::Context;
use crate::error::require;
use crate::{Cause, Result, marks};

/// How long a mapper is waited for by a call that keeps its own mount's stores from being written back. That mapper may be in
/// just such a call, and be waiting for this one.
const CROSSWISE_PATIENCE: Duration = Duration::from_secs(1);

/// The files whose bytes this mount has changed, each with the mappers that may still show the old ones.
#[derive(Default)]
pub(crate) struct StaleMappers(Mutex<BTreeMap<Ino, Stale>>);

#[derive(Clone, PartialEq, Eq)]
struct Stale {
    mappers: Vec<WriterId>,
    /// When the change was committed.
    since: Moment,
}

/// The other mounts that may have `ino` mapped for writing.
pub(crate) fn all(transaction: &mut Transaction<'_>, ino: Ino) -> Result<Vec<WriterId>> {
    others_with(transaction, ino, Reason::Mapped)
}

/// Those of them that are not suspended.
pub(crate) fn at_work(transaction: &mut Transaction<'_>, ino: Ino) -> Result<Vec<WriterId>> {
    Ok(all(transaction, ino)?.into_iter().filter(|it| transaction.is_live(*it)).collect())
}

/// Those that may have staged pages without the token, for a mount that has it.
pub(crate) fn without_token(transaction: &mut Transaction<'_>, ino: Ino) -> Result<Vec<WriterId>> {
    let (mut mappers, staged) =
        (all(transaction, ino)?, others_with(transaction, ino, Reason::Overwritten)?);
    mappers.retain(|it| !transaction.is_live(*it) || staged.contains(it));
    Ok(mappers)
}

fn others_with(
    transaction: &mut Transaction<'_>,
    ino: Ino,
    reason: Reason,
) -> Result<Vec<WriterId>> {
    let mut marks = marks::load(transaction, ino)?;
    marks.retain(|it| {
        it.reason == reason && it.writer != transaction.writer() && !marks::is_loss(transaction, it)
    });
    Ok(marks.into_iter().map(|it| it.writer).collect())
}

/// Returns once each of the `mappers` has dropped its pages of `ino` and tried to commit their stores, or has gone.
///
/// Gives those that have not. One that could not commit tells its own programs.
pub(crate) async fn outwait(mount: &Mount, ino: Ino, mappers: &[WriterId]) -> Vec<WriterId> {
    // Each dirty page takes a request to drop.
    outwait_within(Timing::LEASE, mount, ino, mappers).await
}

/// Has the mappers that are at work commit their stores, so that a change which follows comes after them.
pub(crate) async fn collect(context: &Context, ino: Ino, holds_pages: bool) {
    let at_work = context.inspect(|transaction| at_work(transaction, ino));
    if !context.mount.read_lease_left().is_zero()
        && let Ok(Ok(mappers)) = timeout(Timing::READ_LEASE, at_work).await
    {
        let patience = if holds_pages { CROSSWISE_PATIENCE } else { Timing::LEASE };
        outwait_within(patience, &context.mount, ino, &mappers).await;
    }
}

/// [`outwait`], for a call that has the file's turn. It gives up soon after its own mount `is_mapper` too.
pub(crate) async fn outwait_until(
    is_mapper: impl Fn() -> bool,
    mount: &Mount,
    ino: Ino,
    mappers: &[WriterId],
) {
    let mut wait = pin!(outwait(mount, ino, mappers));
    while timeout(CROSSWISE_PATIENCE, &mut wait).await.is_err() && !is_mapper() {}
}

/// [`outwait`], with this much `patience` for those that are at work.
async fn outwait_within(
    patience: Duration,
    mount: &Mount,
    ino: Ino,
    mappers: &[WriterId],
) -> Vec<WriterId> {
    let ask = async |writer: &WriterId| {
        let holder = [Holder { writer: *writer, is_needed: true }];
        mount.have_saved_within(patience, ino, &holder).await.is_err().then_some(*writer)
    };
    join_all(mappers.iter().map(ask)).await.into_iter().flatten().collect()
}

/// Fails if one of the `mappers` may yet come back. The wait for it has then ended by a kill or a deadline.
pub(crate) fn require_none_suspended(
    transaction: &mut Transaction<'_>,
    mappers: &[WriterId],
) -> Result<()> {
    let is_suspended = |it: &WriterId| !transaction.is_live(*it) && transaction.may_resume(*it);
    require(!mappers.iter().any(is_suspended), Cause::Overdue)
}

impl StaleMappers {
    /// Notes a commit that has changed bytes of `ino` which those `mappers` may have.
    pub(crate) fn note(&self, context: &Context, ino: Ino, mappers: Vec<WriterId>) {
        if mappers.is_empty() {
            return;
        }
        let (mut files, since) = (self.0.lock(), context.host.now());
        // Not every commit has a call that waits for it.
        files.retain(|ino, it| {
            since - it.since < Timing::LEASE || context.open.file(*ino).is_some()
        });
        files.insert(ino, Stale { mappers, since });
    }

    /// Returns once no mapping on another mount shows bytes that this one's commits to `ino` have replaced.
    pub(crate) async fn outwait(&self, context: &Context, ino: Ino) {
        if let Some(file) =
            context.open.file(ino).filter(|it| it.has_inherited_writes.load(Relaxed))
        {
            // This outlasts a suspension. A call that has nothing to save does not wait out an outage.
            let look = timeout(3 * Timing::READ_LEASE, context.inspect(|it| all(it, ino)));
            if let Ok(Ok(mappers)) = Box::pin(look).await {
                self.note(context, ino, mappers);
                file.has_inherited_writes.store(false, Relaxed);
            }
        }
        let Some(stale) = self.0.lock().get(&ino).cloned() else { return };
        Box::pin(outwait(&context.mount, ino, &stale.mappers)).await;
        let mut files = self.0.lock();
        if files.get(&ino) == Some(&stale) {
            files.remove(&ino);
        }
    }
}
