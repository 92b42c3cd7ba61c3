//! Looking at the committed file before an edit is staged, so that its commit can tell what came later.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use tarn_coordination::{Hearing, Timing, Transaction};
use tarn_format::{Attributes, ChunkId};
use tokio::time::timeout;

use super::Writes;
use crate::baseline::{Baseline, find_all};
use crate::errno::require;
use crate::extents::Located;
use crate::merge::Merge;
use crate::open::OpenHandle;
use crate::origin::Origin;
use crate::staged::{Edit, Staged};
use crate::{Result, inode, lineage};

/// Which of the committed bytes that it finds in its way an edit fails for, because it may be an append.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Spares {
    Nothing,
    /// The next kind, but only if it begins at an [old end](crate::old_ends).
    MovedAppends,
    /// Those that are or may be appends.
    Appends,
    Everything,
}

impl Spares {
    /// For a write in doubt through `open`.
    pub(super) fn in_doubt(open: &OpenHandle) -> Self {
        let cut = open.file.staged.lock().cut;
        // A shell commits its truncation before it writes, and a new file needs none.
        let is_rewriting =
            open.is_rewriter.load(Ordering::Relaxed) && open.file.rewriter.lock().is_some();
        match cut {
            // In a file that has been emptied, an append has a fixed offset like any other write.
            Some(0) => Self::Nothing,
            None if is_rewriting => Self::Appends,
            _ => Self::Everything,
        }
    }

    fn covers(self, located: &Located, is_at_old_end: bool) -> bool {
        match self {
            Self::Nothing => false,
            Self::MovedAppends => is_at_old_end && Self::Appends.covers(located, is_at_old_end),
            Self::Appends => Origin::of(located.extent.chunk) != Origin::Write,
            Self::Everything => true,
        }
    }
}

/// What an edit finds.
struct Survey {
    committed: Attributes,
    hearing: Hearing,
    merge: Merge,
    /// The chunks that are in its way.
    chunks: BTreeSet<ChunkId>,
    /// It may be an append, and there are bytes where it would go.
    is_misplaced: bool,
}

impl Writes {
    /// How long a write waits to see the file, which is longer than another mount's failure holds this one up.
    /// After that the store or the steward is out of reach, and a write, which needs neither, goes ahead.
    pub const PATIENCE: Duration = Timing::READ_LEASE.saturating_mul(4);

    /// Brings the file's baseline up to date for `edit`, and returns what that edit comes to. The
    /// caller has the file's turn.
    pub(super) async fn survey<'a>(
        &self,
        open: &OpenHandle,
        edit: Edit<'a>,
        spares: Spares,
        patience: Duration,
    ) -> Result<Edit<'a>> {
        let file = &open.file;
        let mut survey = self.look(open, &edit, spares, patience).await?;
        if let Some(Survey { merge, .. }) = &survey
            && !matches!(edit, Edit::Truncate(0))
            && (merge.is_conflict || counts_on_arrivals(&edit, merge, &file.staged.lock()))
        {
            if merge.is_conflict {
                self.commits.refuse(file);
                open.losses.lock().check_write()?;
            } else {
                Box::pin(self.commits.commit_in_turn(file)).await?;
            }
            survey = self.look(open, &edit, spares, patience).await?;
        }
        let staged = &mut *file.staged.lock();
        let Some(Survey { committed, hearing, merge, mut chunks, is_misplaced }) = survey else {
            staged.baseline.get_or_insert(Baseline::unseen(*file.known_end.lock()));
            return Ok(edit);
        };
        require(!is_misplaced, libc::EIO)?;
        if let (Edit::Truncate(0), Some(edits)) = (&edit, &mut staged.wholesale) {
            *edits = lineage::edits(&committed);
        }
        let supersedes = staged.is_superseded_by(&edit);
        let baseline = staged.baseline.get_or_insert_default();
        if supersedes {
            baseline.note_truncation(&committed);
        }
        if supersedes || !merge.keeps_arrivals() {
            baseline.advance(&committed, hearing);
        } else {
            // They came after an earlier change, and stay that way.
            for kept in merge.spared.iter().chain(&merge.moved) {
                chunks.remove(&kept.extent.chunk);
            }
        }
        baseline.learn(chunks);
        let depends_on_end = depends_on_end(&edit, staged);
        Ok(if depends_on_end { staged.fit(edit, merge.base_size) } else { edit })
    }

    /// `None` if the edit can do without looking, and this mount knows nothing of that part of the file.
    async fn look(
        &self,
        open: &OpenHandle,
        edit: &Edit<'_>,
        spares: Spares,
        patience: Duration,
    ) -> Result<Option<Survey>> {
        let file = &open.file;
        let survey = |transaction: &mut Transaction<'_>| {
            let committed = inode::load(transaction, file.ino)?;
            self.context.open.check_end(file, &committed);
            Survey::take(transaction, (open, committed), edit, spares)
        };
        let (must_look, is_out_of_touch) = {
            let staged = file.staged.lock();
            (depends_on_end(edit, &staged), staged.is_out_of_touch)
        };
        if must_look {
            return self.context.inspect(survey).await.map(Some);
        }
        let current = self.context.inspect(survey);
        let current = match is_out_of_touch {
            true => current.now_or_never(),
            false => timeout(patience, current).await.ok(),
        };
        file.staged.lock().is_out_of_touch = current.is_none();
        if let Some(current) = current {
            return current.map(Some);
        }
        let last_known = self.context.mount.glimpse(|transaction| Ok(survey(transaction)));
        Ok(last_known.now_or_never().and_then(|found| found.ok()?.ok()))
    }
}

impl Survey {
    fn take(
        transaction: &mut Transaction<'_>,
        (open, committed): (&OpenHandle, Attributes),
        edit: &Edit<'_>,
        spares: Spares,
    ) -> Result<Self> {
        let (ino, range) = (open.file.ino, edit.replaces());
        let is_at_old_end = open.old_ends.lock().contains(range.start, &committed);
        let staged = &mut *open.file.staged.lock();
        let merge = Merge::of(transaction, ino, &committed, staged)?;
        // What is beyond a staged truncation has been noted already, unless this one takes its place.
        let end = match staged.is_superseded_by(edit) {
            _ if staged.wholesale.is_some() => 0,
            true => committed.size,
            false => staged.kept(committed.size),
        };
        let found = find_all(transaction, ino, range.start..range.end.min(end))?;
        let chunks = found.iter().map(|it| it.extent.chunk).collect();
        let is_misplaced =
            found.iter().chain(&merge.spared).any(|it| spares.covers(it, is_at_old_end))
                && merge.has_bytes_in(transaction, ino, staged, range)?;
        if wants_guard(edit, staged, committed.size) {
            staged.guard = transaction.guard(ino);
        }
        Ok(Self { committed, hearing: transaction.hearing(), merge, chunks, is_misplaced })
    }
}

/// Whether `edit` is the first that other mounts' appends can be in the way of, so that its commit must know
/// whether they have been read. That does not matter to a truncation.
fn wants_guard(edit: &Edit<'_>, staged: &Staged, committed_size: u64) -> bool {
    let reach = match edit {
        Edit::Write(..) | Edit::Punch(_) => edit.replaces().end,
        Edit::Grow(size) => *size,
        Edit::Truncate(_) => 0,
    };
    reach > committed_size
        && staged.guard.is_none()
        && staged.cut.is_none()
        && !staged.is_out_of_touch
}

fn depends_on_end(edit: &Edit<'_>, staged: &Staged) -> bool {
    staged.has_appends() || matches!(edit, Edit::Punch(_) | Edit::Truncate(_))
}

/// Whether `edit` counts on the place that arrivals will have only after the commit, which must then come
/// first. That shows no empty file, since they are in it. Nor does it tear a `write()` call, since no
/// piece can have ended behind them.
fn counts_on_arrivals(edit: &Edit<'_>, merge: &Merge, staged: &Staged) -> bool {
    match edit {
        Edit::Write(offset, _) => !merge.moved.is_empty() && *offset == merge.size,
        Edit::Truncate(size) if staged.cut.is_some_and(|cut| *size <= cut) => false,
        Edit::Truncate(_) => merge.keeps_arrivals(),
        Edit::Grow(end) | Edit::Punch(Range { end, .. }) => {
            merge.keeps_arrivals() && *end > staged.size(merge.base_size)
        }
    }
}
