//! What every kind of operation needs: the mount's transactions, and its open files.

use std::any::Any;
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use tarn_coordination::{Began, Life, Mount, Party, Right, Timing, Transaction};
use tarn_format::{Attributes, Ino, Key, Kind, Time};
use tarn_host::HostRef;
use tokio::time::sleep;

use crate::error::require;
use crate::inode::{self, Stat};
use crate::limits::FILE_BYTES_MAX;
use crate::open::kept::KEPT_INTERVAL;
use crate::open::{OpenFiles, Seen};
use crate::own_marks::Own;
use crate::{Cause, Errno, References, Result, baseline, marks};

// Each is a flag of `tarn mount`. What it gains, why it is off and when to turn it on are said
// beside that flag, in `crates/tarn/src/commands/mount.rs`.
/// How a mount behaves.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Refuse every change.
    pub read_only: bool,
    /// Let close start its commit and not wait for it, giving up its durability.
    pub async_close: bool,
    /// After a lapse, write again as a new writer.
    pub rejoin: bool,
}

pub(crate) struct Context {
    pub(crate) host: HostRef,
    pub(crate) options: Options,
    pub(crate) mount: Mount,
    pub(crate) open: OpenFiles,
    pub(crate) references: OnceLock<Arc<dyn References>>,
}

impl Context {
    /// Fails unless this mount may write, and has not lapsed since `life`.
    pub(crate) fn require_writer(&self, life: Life) -> Result<()> {
        Ok(self.mount.check_lease().and(self.mount.check_life(life))?)
    }

    /// Stops the mount, since a kill or a lapse has taken stores to `ino`. Whoever has it open may have made or seen them.
    pub(crate) fn stop_for_stores(&self, ino: Ino) {
        if !self.open.file(ino).is_some_and(|file| file.is_scratch()) {
            self.mount.stop_for(ino, self.open.openers(|openers| openers.has_outsider(ino)));
        }
    }

    /// Enters what lapses have taken in the record of losses. A program that renames a file, and only then opens
    /// the directory to sync it, would otherwise never learn of that.
    pub(crate) fn update_losses(&self) {
        self.open.enter_doomed(self.mount.life());
        self.mount.hand_over_losses(|lost, commits, life| {
            for (ino, version) in commits {
                self.open.marks.note_lost_commit(ino, life, version);
            }
            lost.into_iter().for_each(|ino| self.open.losses.enter(ino));
            self.open.losses.record(&self.open.estate);
        });
    }

    /// Whether a file whose writes an outage has [kept](crate::open::kept) is beneath one of `directories`.
    pub(crate) fn has_kept_writes(
        &self,
        transaction: &mut Transaction<'_>,
        directories: &[Ino],
    ) -> Result<bool> {
        // A view that lacks leases can hold a loop. That attempt is thrown away.
        let mut visited = BTreeSet::new();
        for open in self.open.being_saved().into_iter().filter_map(|it| self.open.handle(it).ok()) {
            let mut ino = open.file.ino;
            while ino != Ino::ROOT && visited.insert(ino) {
                let attributes = transaction.get::<Attributes>(&Key::first_of(ino))?;
                let Some(attributes) = attributes.filter(|it| it.links > 0) else { break };
                ino = attributes.parent;
                if directories.contains(&ino) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Waits until such writes are committed or lost.
    pub(crate) async fn await_kept_writes(&self, directories: &[Ino]) -> Result<()> {
        let mut began = Began::current().map(Began::moment);
        while self.inspect(|it| self.has_kept_writes(it, directories)).await? {
            let now = self.host.now();
            require(now - *began.get_or_insert(now) < Timing::OPERATION_DEADLINE, Cause::Overdue)?;
            sleep(KEPT_INTERVAL).await;
        }
        Ok(())
    }

    /// Whether there has been an outage through which other mounts may have kept writes, that they may still have.
    pub(crate) fn may_others_keep_writes(&self) -> bool {
        self.mount.long_outages() > self.open.outages_made_good.load(Relaxed)
    }

    /// [`Self::await_kept_writes`], for the other mounts.
    pub(crate) async fn await_others_kept_writes(&self, directories: &[Ino]) -> Result<()> {
        let outages = self.mount.long_outages();
        if self.mount.have_all_saved_within(Timing::READ_LEASE, Ino::ROOT).await.is_ok() {
            self.open.outages_made_good.fetch_max(outages, Relaxed);
            return Ok(());
        }
        for directory in directories {
            self.mount.have_all_saved_within(Timing::LEASE, *directory).await?;
        }
        Ok(())
    }

    /// If `ino` had a loss when this mount last looked, notes whether another mount has ended it. The file has this `version`.
    fn follow_loss(&self, transaction: &mut Transaction<'_>, ino: Ino, version: u64) -> Result<()> {
        let had_loss = |own: &Own| own.has_loss || own.life < transaction.life();
        let Some(own) = self.open.marks.get(ino).filter(had_loss) else { return Ok(()) };
        let marks = self.open.marks.draft(transaction, ino)?.marks;
        let has_loss = marks.iter().any(|it| marks::is_loss(transaction, it));
        // Any commit clears the key. One that keeps the old bytes neither tells this mount's programs nor makes up for their writes.
        let is_built_on = version != own.version && !baseline::is_truncated(own.version, version);
        if !has_loss && is_built_on && self.open.losses.is_incomplete(ino)
            || transaction.confirm().is_err()
        {
            return Ok(());
        }
        if self.open.marks.note_look(ino, transaction.life(), has_loss) {
            self.open.note_made_up(ino);
        } else if has_loss {
            self.open.marks.note_version(ino, version);
        }
        Ok(())
    }

    /// See [`References::note_unlinked`].
    pub(crate) fn note_unlinked(&self, ino: Ino, charge: Option<Arc<dyn Any + Send + Sync>>) {
        if let Some(references) = self.references.get() {
            references.note_unlinked(ino, charge);
        }
    }

    /// Runs an operation that only reads.
    pub(crate) async fn inspect<T>(
        &self,
        operation: impl FnMut(&mut Transaction<'_>) -> Result<T>,
    ) -> Result<T> {
        self.mount.inspect(operation).await
    }

    /// Runs an operation that changes something, giving it the time to record.
    pub(crate) async fn change<T>(
        &self,
        operation: impl FnMut(&mut Transaction<'_>, Time) -> Result<T>,
    ) -> Result<T> {
        self.change_then(operation, |value| value).await
    }

    /// The same, for one that also changes something outside the transaction. See [`Mount::transact_then`].
    pub(crate) async fn change_then<T, U>(
        &self,
        mut operation: impl FnMut(&mut Transaction<'_>, Time) -> Result<T>,
        finish: impl FnMut(T) -> U,
    ) -> Result<U> {
        if self.options.read_only {
            return Err(Errno(libc::EROFS));
        }
        let now = || self.host.wall_clock_ns();
        self.mount.transact_then(|transaction| operation(transaction, now()), finish).await
    }

    /// The attributes of `ino`, with this mount's staged writes laid over them.
    pub(crate) fn stat_in(&self, transaction: &mut Transaction<'_>, ino: Ino) -> Result<Stat> {
        self.stat_with(transaction, ino, false)
    }

    /// The same for a program's `stat`, which must be all that the transaction does.
    pub(crate) fn show_in(&self, transaction: &mut Transaction<'_>, ino: Ino) -> Result<Stat> {
        self.stat_with(transaction, ino, true)
    }

    fn stat_with(
        &self,
        transaction: &mut Transaction<'_>,
        ino: Ino,
        fixes_times: bool,
    ) -> Result<Stat> {
        let mut attributes = inode::load(transaction, ino)?;
        if attributes.kind == Kind::Directory {
            inode::apply_tallies(transaction, ino, &mut attributes)?;
            return Ok(Stat { ino, attributes });
        }
        self.follow_loss(transaction, ino, attributes.version)?;
        if let Some(file) = self.open.file(ino) {
            *file.seen.lock() = Seen::of(&attributes);
            let mut staged = file.staged.lock();
            // Changes that can never be committed must not hide those that have been.
            if !transaction.has_lapsed_since(staged.life)
                && staged.fits(transaction, (ino, &attributes))?
            {
                if !staged.is_empty() && matches!(Party::current(), Party::Outsider(_)) {
                    file.note_shown_to_outsider();
                }
                let now = self.host.wall_clock_ns();
                // git records a new file's times just before it closes it, and takes later ones for an edit. But `make`
                // needs them to be later than any other mount's look at the empty file. So those looks wait for a moment.
                let is_new = (attributes.version, attributes.size) == (0, 0);
                if fixes_times && is_new && staged.has_unfixed_times() {
                    if !staged.is_private() {
                        staged.privacy = Some(transaction.take_token(ino, Right::Privacy)?);
                        if !transaction.is_private(ino) {
                            staged.redate(now);
                        }
                    }
                    staged.fix_times(self.host.now());
                }
                let chosen = staged.time_set_elsewhere(transaction, (ino, &attributes))?;
                staged.show_in(&mut attributes, now);
                attributes.modified = chosen.unwrap_or(attributes.modified);
                // Another mount's commit can push staged appends over the limit. Their own commit
                // will say so, but the kernel would give up on an inode of such a size.
                attributes.size = attributes.size.min(FILE_BYTES_MAX);
            }
        }
        // The kernel's pages may hold writes that have been lost, by a lapse or otherwise.
        attributes.version ^= transaction.lapses() + self.open.losses.count(ino);
        Ok(Stat { ino, attributes })
    }
}
