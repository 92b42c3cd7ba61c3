//! The life of a handle: open, the waiting half of close, fsync and release.

mod lost;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tarn_coordination::{Party, Right, Timing, Unavailable};
use tarn_format::{Ino, Key, Part, Reason};
use tokio::time::timeout;

use crate::batches::Batches;
use crate::commit::Commits;
use crate::context::Context;
use crate::error::require;
use crate::inode::{Stat, require_file};
use crate::locks::FileLocks;
use crate::lost_pages::Discards;
use crate::names::Made;
use crate::open::{OpenHandle, Syncer};
use crate::quota::Quotas;
use crate::rebuildable::Rebuildable;
use crate::write::Writes;
use crate::{Cause, Errno, Handle, Io, Result, orphans};

/// How long a close that does not wait gathers others to share its PUT.
const ASYNC_CLOSE_DELAY: Duration = Duration::from_millis(100);

/// How a file is opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct OpenMode {
    /// For writing.
    pub write: bool,
    /// With `O_TRUNC`.
    pub truncate: bool,
}

/// Opens, syncs and closes files and directories.
pub struct Handles {
    context: Arc<Context>,
    quotas: Arc<Quotas>,
    commits: Arc<Commits>,
    writes: Arc<Writes>,
    locks: Arc<FileLocks>,
    batches: Arc<Batches>,
    rebuildable: Arc<Rebuildable>,
}

impl Handles {
    pub(crate) fn new(
        context: Arc<Context>,
        quotas: Arc<Quotas>,
        commits: Arc<Commits>,
        writes: Arc<Writes>,
        locks: Arc<FileLocks>,
        batches: Arc<Batches>,
        rebuildable: Arc<Rebuildable>,
    ) -> Self {
        Self { context, quotas, commits, writes, locks, batches, rebuildable }
    }

    /// Whether none can be opened for writing.
    pub fn are_read_only(&self) -> bool {
        self.context.options.read_only
    }

    /// Opens a file or a directory, which then outlives its last link.
    pub async fn open(&self, ino: Ino, mode: OpenMode) -> Result<(Handle, Stat)> {
        let writes = mode.write || mode.truncate;
        require(!(writes && self.context.options.read_only), libc::EROFS)?;
        let slot = self.context.open.take_slot()?;
        let in_use = self.context.mount.keep(ino).ok_or(Errno(libc::ESTALE))?;
        let opened = self.context.inspect(|transaction| {
            let stat = self.context.stat_in(transaction, ino)?;
            if !writes {
                return Ok((stat, transaction.life(), None));
            }
            require(!self.locks.any_lost(transaction, ino), Cause::LostLock)?;
            require_file(&stat.attributes)?;
            Ok((stat, transaction.life(), Some(transaction.confirm_with_stake()?)))
        });
        let (mut stat, life, stake) = opened.await?;
        if stat.attributes.links == 0 {
            Box::pin(orphans::require_not_reclaimed(&self.context, ino)).await?;
        }
        let now = self.context.host.now();
        let handle = self.context.open.insert(slot, &stat, life, stake, in_use, now)?;
        if writes {
            self.context.mount.void_replica_of(ino);
        }
        if mode.truncate {
            let emptied = self.begin_rewrite(handle, stat).await;
            stat = emptied.inspect_err(|_| self.context.open.remove(handle))?;
        }
        Ok((handle, stat))
    }

    /// Does what [`OpenMode::truncate`] would have, for a `handle` that has just been opened. A failure changes nothing.
    pub async fn empty(&self, handle: Handle) -> Result<Stat> {
        let ino = self.context.open.writable(handle)?.file.ino;
        let stat = self.context.inspect(|transaction| self.context.stat_in(transaction, ino));
        self.begin_rewrite(handle, stat.await?).await
    }

    async fn begin_rewrite(&self, handle: Handle, mut stat: Stat) -> Result<Stat> {
        self.writes.begin_rewrite(handle).await?;
        self.note_rewriter(handle);
        let now = self.context.host.wall_clock_ns();
        self.context.open.handle(handle)?.file.staged.lock().show_in(&mut stat.attributes, now);
        Ok(stat)
    }

    /// Opens a file that has just been made. No outage can fail that, which would leave an empty file behind.
    pub async fn open_made(&self, made: Made, mode: OpenMode) -> Result<(Handle, Stat)> {
        let Made { stat, slot, life, stake } = made;
        let (ino, stake) = (stat.ino, mode.write.then_some(stake));
        let in_use = self.context.mount.keep(ino).ok_or(Errno(libc::ESTALE))?;
        // Another mount may have written to it already, and alerts are heeded only for open files.
        let latest = self.context.inspect(|transaction| self.context.stat_in(transaction, ino));
        let stat = latest.await.unwrap_or(stat);
        let now = self.context.host.now();
        let handle = self.context.open.insert(slot, &stat, life, stake, in_use, now)?;
        self.context.mount.void_replica_of(ino);
        if !mode.write {
            // Nothing will be written, as to the file that `flock` makes.
            self.context.open.marks.note_due(ino);
        }
        Ok((handle, stat))
    }

    /// Whether no program has anything open.
    pub fn is_idle(&self) -> bool {
        self.context.open.is_idle()
    }

    /// The same, and if so, every later open fails.
    pub fn close_if_idle(&self) -> bool {
        self.context.open.close_if_idle()
    }

    /// Notes that `handle` was opened with `O_TRUNC`, even if it made its file and so truncated nothing.
    pub fn note_rewriter(&self, handle: Handle) {
        if let Ok(open) = self.context.open.handle(handle) {
            *open.file.rewriter.lock() = Some(handle);
            // A new file's maker has the lease already, and keeps it against a rival that opens the file with `O_TRUNC` too.
            if let Ok(_turn) = open.file.turn.try_lock()
                && open.file.staged.lock().token.is_none()
            {
                let token = self.context.mount.try_token(open.file.ino, Right::Change);
                open.file.staged.lock().token = token;
            }
        }
    }

    /// Notes that `handle`, which has just been opened, can be mapped for writing.
    pub fn note_mappable(&self, handle: Handle) {
        if let Ok(open) = self.context.open.writable(handle) {
            open.mappable_after.get_or_init(|| open.file.page_fills.load(Ordering::Relaxed));
        }
    }

    /// The same for a predecessor's, which `may_be_mapped` already.
    pub fn note_inherited_mappable(&self, handle: Handle, may_be_mapped: bool) {
        if let Ok(open) = self.context.open.writable(handle) {
            open.mappable_after.get_or_init(|| 0);
            open.file.page_fills.fetch_max(may_be_mapped.into(), Ordering::Relaxed);
        }
    }

    /// Notes that the file of `handle` is only its programs' shared memory, which the next to come sets up afresh.
    pub fn note_scratch(&self, handle: Handle) {
        if let Ok(open) = self.context.open.handle(handle) {
            open.file.note_scratch();
        }
    }

    /// Fails if pages would let a stopped mount take the first stores through `handle`, which no later step could refuse unharmed.
    pub fn admit_fault(&self, handle: Handle) -> Result<()> {
        let is_first =
            |open: Arc<OpenHandle>| open.mappable_after.get().is_some() && !open.may_have_stored();
        let is_refused =
            self.context.mount.is_stopped() && self.context.open.handle(handle).is_ok_and(is_first);
        require(!is_refused, Cause::LostWrites)
    }

    /// Notes that the kernel is filling pages of `ino`, to which the handles that are open may then store.
    pub fn note_page_fill(&self, ino: Ino) {
        if let Some(file) = self.context.open.file(ino) {
            file.page_fills.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Marks the file if the pages of that fill can be stored to. A mount that has lapsed refuses their stores instead.
    pub async fn mark_mapped(&self, ino: Ino) -> Result<()> {
        let Some(file) = self.context.open.file(ino) else { return Ok(()) };
        let may_write = || self.context.require_writer(file.life()).is_ok();
        if !self.context.open.may_have_stores(ino) || !may_write() {
            return Ok(());
        }
        let marked = self.context.mark(ino, file.life(), Reason::Mapped).await;
        marked.or_else(|error| require(!may_write(), error))
    }

    /// Whether the file of `handle` was empty as it was last committed.
    pub fn is_empty(&self, handle: Handle) -> bool {
        self.context.open.handle(handle).is_ok_and(|open| open.file.seen.lock().size == 0)
    }

    /// Waits a moment for the mark of `ino` to be stored, if nothing else would keep it through a crash. `is_deferred` says
    /// whether the writer's close would not wait either.
    pub async fn store_mark(&self, ino: Ino, is_deferred: impl FnOnce() -> bool) {
        let Context { mount, options, .. } = &*self.context;
        let store = async {
            // A file that is not stored itself cannot be found without its writes.
            if self.context.inspect(|it| Ok(it.is_saved(ino))).await == Ok(true) {
                let _ = mount.settle_with_path(ino).await;
            }
        };
        if mount.is_lone() && !options.async_close && !is_deferred() {
            let _ = timeout(Timing::READ_LEASE, store).await;
        }
    }

    /// Call it before reading the bytes for [`Self::admit_pages`].
    pub fn discards(&self, ino: Ino) -> Discards {
        self.context.open.file(ino).map(|it| it.lost_pages.lock().discards()).unwrap_or_default()
    }

    /// Whether the kernel may be given the pages of `bytes`, which it may not if writes have been discarded `since`.
    /// If so, it must keep no older copy of them.
    pub fn admit_pages(&self, ino: Ino, bytes: Range<u64>, since: Discards) -> bool {
        self.context.open.file(ino).is_none_or(|it| it.lost_pages.lock().note_read(bytes, since))
    }

    /// Whether a read has found the file of `handle` damaged, and not only out of reach.
    pub fn is_damaged(&self, handle: Handle) -> bool {
        self.context.open.handle(handle).is_ok_and(|it| it.file.is_damaged.load(Ordering::Relaxed))
    }

    /// Begins the close of a handle that is open for writing. That close answers for other mounts'
    /// changes to the file too, so this mount must have them.
    pub async fn catch_up(&self, handle: Handle) -> Result<()> {
        let open = self.context.open.handle(handle)?;
        // A commit brings them by itself.
        if open.has_staged() || self.context.options.async_close {
            return Ok(());
        }
        self.receive_changes(&open).await
    }

    /// Takes the leases on an inode, which come with every change to it that is not yet durable.
    async fn receive_changes(&self, open: &OpenHandle) -> Result<()> {
        let ino = open.file.ino;
        let received = self.context.inspect(|transaction| {
            transaction.get_bytes(&Key::first_of(ino))?;
            if open.is_directory {
                transaction.scan(&Key::family(ino, Part::Entry(b"")), 0)?;
            }
            Ok(())
        });
        received.await
    }

    /// The second half of close: waits until the file's committed changes are durable, unless the
    /// mount's options or a rebuildable directory say otherwise.
    pub async fn settle(&self, handle: Handle) -> Result<()> {
        let open = self.context.open.handle(handle)?;
        let ino = open.file.ino;
        let saving = async {
            match open.is_writable() {
                true => self.await_saved(&open).await,
                false => Ok(self.context.mount.settle_own(ino).await?),
            }
        };
        self.unless_deferred(ino, saving).await?;
        open.losses.lock().check_close()?;
        // Last, since a revival at any moment before now may have hidden a loss.
        Ok(self.context.mount.check_life(open.life())?)
    }

    /// Waits for the last change to `ino`, as a close would.
    pub async fn settle_inode(&self, ino: Ino) -> Result<()> {
        self.unless_deferred(ino, async { Ok(self.context.mount.settle(ino).await?) }).await
    }

    /// Waits until this mount's changes are stored, unless closes of `ino` are deferred. It waits for no
    /// other mount, so the caller may hold a directory's lock. It is for a call that has taken effect, and so outlasts an outage.
    pub async fn store_as_close_would(&self, ino: Ino) -> Result<()> {
        let mount = &self.context.mount;
        let storing = async {
            let life = mount.life();
            let mut stored = mount.store_changes().await;
            while stored.is_err()
                && mount.is_out_of_reach()
                && mount.outlast_outage_for_caller().await
            {
                stored = mount.store_changes().await.and(mount.check_life(life));
            }
            Ok(stored?)
        };
        self.unless_deferred(ino, storing).await
    }

    /// Waits until the inode would survive a crash, as this mount has shown it and where it has.
    async fn await_saved(&self, open: &OpenHandle) -> Result<()> {
        let mount = &self.context.mount;
        let settle = || mount.settle_with_path(open.file.ino);
        let settled = match settle().await {
            // A lapse ends every wait, whatever it has taken. Another look shows whether this file has lost anything.
            Err(Unavailable::Lapsed) if !open.may_have_written() => Box::pin(settle()).await,
            settled => settled,
        };
        Ok(settled?)
    }

    /// Waits for `saving`, unless closes of `ino` are deferred.
    async fn unless_deferred(
        &self,
        ino: Ino,
        saving: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        if self.context.mount.defer_if_member() {
            self.context.mount.announce_early(ino);
            return Ok(());
        }
        if !self.context.options.async_close {
            // Finding out where the file is may need a lease, and must not make a durable close slower.
            tokio::select! {
                biased;
                true = self.rebuildable.is_unsaved_and_rebuildable(ino) => {}
                saved = saving => return saved,
            }
        }
        self.save_soon(ino);
        self.context.mount.announce_early(ino);
        Ok(())
    }

    /// What a close does in place of its wait, outside a run.
    fn save_soon(&self, ino: Ino) {
        self.context.mount.vouch_for(ino);
        self.context.mount.hurry(ASYNC_CLOSE_DELAY);
    }

    /// The second half of a close that does not wait: the file's changes go to the store shortly. In a run they
    /// gather for as long as any change does, since whoever needs them hurries them.
    pub fn settle_later(&self, handle: Handle) -> Result<()> {
        let open = self.context.open.handle(handle)?;
        match Party::current() {
            Party::Member(_) if !open.is_writable() => {}
            _ if self.context.mount.defer_if_member() => {}
            _ => self.save_soon(open.file.ino),
        }
        self.context.mount.announce_early(open.file.ino);
        open.losses.lock().check_close()?;
        Ok(self.context.mount.check_life(open.life())?)
    }

    /// fsync, of a file or a directory: has every mount commit, whoever wrote, and waits for every mount's changes.
    pub async fn sync(&self, handle: Handle) -> Result<()> {
        self.sync_or_defer(handle, false).await
    }

    /// The same, but if it `may_defer`, a member of a run leaves the wait for the store to its gate.
    pub async fn sync_or_defer(&self, handle: Handle, may_defer: bool) -> Result<()> {
        let open = self.context.open.handle(handle)?;
        if let Err(errno) = self.commits.commit_file(&open.file).await {
            Box::pin(self.lose_doomed(&open)).await;
            // If the writes have been thrown away, this is the fsync that says so. Another may never
            // arrive, since the kernel sends none after a page that we refuse.
            if !self.context.open.has_staged(open.file.ino) {
                let _ = self.report_loss(&open, false).await;
            }
            return Err(errno);
        }
        // The file may have been made and not written.
        self.context.update_marks(open.file.ino).await?;
        let mut has_loss = false;
        if !open.is_directory {
            let collected = Box::pin(self.commits.collect_for_sync(&open)).await;
            // A lapsed mount's open file may have been reclaimed. The lapse is the error to give.
            has_loss = collected.or_else(|errno| {
                self.context.mount.check_lease()?;
                self.context.mount.check_life(open.life())?;
                Err(errno)
            })?;
        }
        self.receive_changes(&open).await?;
        // The kernel keeps a file's writers out meanwhile, so it must not wait for other files.
        if open.is_directory {
            self.context.await_kept_writes(&[open.file.ino]).await?;
            if self.context.may_others_keep_writes() {
                Box::pin(self.context.await_others_kept_writes(&[open.file.ino])).await?;
            }
        }
        if may_defer && self.context.mount.defer_if_member() {
            self.context.mount.announce_early(open.file.ino);
            self.commits.await_alerts(open.file.ino).await;
        } else {
            if open.is_directory {
                self.context.mount.flush().await?;
            }
            self.await_saved(&open).await?;
        }
        self.context.mount.confirm_lease().await?;
        self.context.mount.check_life(open.life())?;
        self.context.update_losses();
        self.report_loss(&open, has_loss).await
    }

    /// Fails an fsync for this mount's losses, or if the file's marks show one. That ends them all.
    async fn report_loss(&self, open: &OpenHandle, is_marked: bool) -> Result<()> {
        let reported =
            self.context.open.report_loss(open).and(require(!is_marked, Cause::LostWrites));
        if reported.is_err() && !open.is_directory {
            Box::pin(self.context.end_losses(open.file.ino)).await;
        }
        reported
    }

    /// Discards what a lapse before the opening of `open` has left staged, which would bar its file until its writer closes it.
    async fn lose_doomed(&self, open: &OpenHandle) {
        let is_doomed =
            || open.file.life() < open.life() && self.context.open.has_staged(open.file.ino);
        if is_doomed() {
            let _turn = open.file.turn.lock().await;
            self.context.update_losses();
            if is_doomed() {
                self.commits.lose(&open.file);
            }
        }
    }

    /// Waits until all that has been committed is durable. If it is, nobody is asked, since a machine's `sync` comes to every mount.
    pub async fn sync_committed(&self) -> Result<()> {
        self.context.mount.flush().await?;
        Ok(self.context.mount.check_lease()?)
    }

    /// Whether this mount has ever lost a write or a change.
    pub fn has_lost_any(&self) -> bool {
        self.context.update_losses();
        self.context.open.losses.has_any()
    }

    /// The end of a `syncfs`: fails if there has been a loss of which its descriptor has yet to hear.
    pub fn report_losses_to(&self, syncer: Syncer<'_>) -> Result<()> {
        self.context.update_losses();
        self.context.open.report_losses_to(syncer)
    }

    /// Notes that a close of `handle` has failed, and that its program knows its writes not to be saved. The release
    /// then throws them away without another try, unless more have been staged since.
    pub fn note_failed_close(&self, handle: Handle) {
        if let Ok(open) = self.context.open.handle(handle) {
            let written_at = open.file.staged.lock().written_at();
            *open.failed_up_to.lock() = written_at;
        }
    }

    /// Notes that an outage has failed a close of `handle` that nobody hears of.
    pub fn note_kept(&self, handle: Handle) {
        self.context.open.note_kept(handle);
    }

    /// Whether any such handle has yet to be released.
    pub fn has_kept(&self) -> bool {
        self.context.open.has_kept()
    }

    /// Throws away now what the release of `handle` would after such a close, so that nothing else commits it first.
    pub async fn drop_failed_writes(&self, handle: Handle) {
        let Ok(open) = self.context.open.handle(handle) else { return };
        let _turn = open.file.turn.lock().await;
        if open.has_staged() && is_given_up(&open) && !self.commits.has_other_owner(&open) {
            self.commits.lose(&open.file);
        }
    }

    /// Commits as [`Commits::commit`] does, without waiting for the store, and ends the handle.
    pub async fn release(&self, handle: Handle) {
        self.try_release(handle, false).await;
    }

    /// The same, but if it `outlasts_outage` and one fails the commit, it keeps the handle and its writes, and returns
    /// `false`. Try again after [`Filesystem::outlast_outage`](crate::Filesystem::outlast_outage).
    pub async fn try_release(&self, handle: Handle, outlasts_outage: bool) -> bool {
        let Ok(open) = self.context.open.handle(handle) else { return true };
        if outlasts_outage {
            self.commits.note_finished(&open);
        }
        // Stores through a mapping can arrive after the last close.
        let has_staged = open.has_staged();
        let committed = match has_staged {
            true if is_given_up(&open) => Err(Io(Cause::LostWrites)),
            true => self.commits.commit(handle).await,
            false => Ok(()),
        };
        if outlasts_outage && matches!(committed, Err(Io(_))) && self.context.mount.is_in_outage() {
            return false;
        }
        let has_failed = committed.is_err();
        if has_staged && !has_failed {
            self.context.mount.hurry_unless_member();
        }
        // Left staged with no owner, these writes would hide what other mounts commit, and then
        // replace it. The turn is kept to the end, or two owners could each leave them to the other.
        let turn = if has_failed { Some(open.file.turn.lock().await) } else { None };
        let is_unsaved = has_failed && open.has_staged();
        if is_unsaved && !self.commits.has_other_owner(&open) {
            // Nobody has given these writes up, and no lapse has counted them.
            let is_news = matches!(committed, Err(Io(cause)) if !matches!(cause, Cause::LostWrites | Cause::Lapsed));
            if is_news && outlasts_outage && !open.file.is_scratch() {
                self.context.mount.stop_for(open.file.ino, open.file.is_told());
            }
            self.commits.lose(&open.file);
        }
        if is_unsaved {
            self.context.open.losses.note_failed_release();
            self.context.open.losses.record(&self.context.open.estate);
        }
        let has_lost_writes = is_unsaved || open.losses.lock().has_lost_writes();
        if is_unsaved && self.context.open.is_being_saved(&open) {
            self.batches.note_untold_loss(handle);
        }
        self.batches.note_release(handle, has_lost_writes);
        if open.is_directory && self.context.open.openers(|it| it.spell_of(handle)).is_some() {
            // The kernel keeps a directory's locks itself, and this may have ended one.
            let _ = self.context.mount.withhold(&Key::new(open.file.ino, Part::Locks));
        }
        self.context.open.remove(handle);
        drop(turn);
        self.settle_account(open).await;
        true
    }

    /// Ends a handle that has nothing left to commit.
    pub(crate) async fn remove(&self, handle: Handle) {
        let Ok(open) = self.context.open.handle(handle) else { return };
        self.context.open.remove(handle);
        self.settle_account(open).await;
    }

    async fn settle_account(&self, open: Arc<OpenHandle>) {
        self.quotas.end_rewrite(&open.file, open.handle);
        drop(open);
        self.quotas.trim_reservation().await;
    }
}

/// Whether a close of `open` has failed all that is staged, and its program knows.
fn is_given_up(open: &OpenHandle) -> bool {
    let written_at = open.file.staged.lock().written_at();
    written_at.is_some() && written_at == *open.failed_up_to.lock()
}
