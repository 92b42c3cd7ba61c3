//! `flock` and `fcntl` locks.

mod given_up;
mod waits;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use tarn_estate::Unreadable;
use tarn_format::{FileLock, Ino, LockFamily};
use tarn_fs::{
    Cause, Errno, FileLocks, Filesystem, Handle, Io, LockRequest, Result, StagedWrites, boxed,
};
use tarn_linux::threads::Thread;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use self::given_up::GivenUp;
pub(crate) use self::waits::LockWaits;
use crate::crowds::Crowd;
use crate::kernel_cache::KernelCache;
use crate::open_files::lock_owners::{
    EVERYTHING, LockOwners, Owner, OwnerName, name_of, stretch_of,
};
use crate::open_files::{OpenFile, OpenFiles, Whose};
use crate::programs::{Lmdb, Sqlite};
use crate::write_calls::Proof;

/// What a lock request wants done.
#[derive(Clone, Copy)]
pub(crate) enum Locking {
    Try,
    /// Wait for the lock, until the request with this id is interrupted.
    Wait(u64),
    Unlock,
}

/// Answers GETLK, SETLK and SETLKW, and ends the locks of a file that is closed.
pub(crate) struct Locks {
    cache: Arc<KernelCache>,
    filesystem: Arc<Filesystem>,
    files: Arc<OpenFiles>,
    sqlite: Sqlite,
    lmdb: Lmdb,
    lock_owners: LockOwners,
    lock_waits: LockWaits,
    /// An exit releases all its files at once.
    releases: Crowd,
    pub(crate) given_up: GivenUp,
}

impl Locks {
    pub(crate) fn new(cache: &Arc<KernelCache>) -> Self {
        Self {
            cache: cache.clone(),
            filesystem: cache.filesystem.clone(),
            files: cache.files.clone(),
            sqlite: Sqlite::new(cache),
            lmdb: Lmdb::new(cache),
            lock_owners: LockOwners::default(),
            lock_waits: LockWaits::default(),
            releases: Crowd::default(),
            given_up: GivenUp::new(cache.filesystem.succession.estate().clone()),
        }
    }

    pub(crate) async fn set_lock(
        self: &Arc<Self>,
        handle: Handle,
        thread: Thread,
        request: LockRequest,
        locking: Locking,
    ) -> Result<()> {
        let file = self.files.get(handle)?;
        let proof = Proof::Thread(thread);
        let had_lock = self.filesystem.locks.holds_lock(file.ino, request.owner);
        self.files.note_lock_user(&self.filesystem, &file, thread, !had_lock);
        if let Locking::Unlock = locking {
            self.unlock_without_deadline(&file, request, thread).await?;
            self.cache.show_commits(file.ino, thread).await;
            return Ok(());
        }
        // Programs open a lock file with `O_TRUNC`. Left staged, that would count as lost writes after a fault.
        if self.filesystem.commits.has_only_emptied(handle) {
            // The close tries again, or reports the loss.
            let _ = Box::pin(file.committing(proof, self.filesystem.commits.commit(handle))).await;
        }
        Sqlite::note_lock(&file, request);
        let request = self.sqlite.confine_to_one_mount(file.ino, request);
        if request.excludes_other_mounts {
            self.filesystem.handles.note_scratch(handle);
        }
        let may_be_joining = Lmdb::may_be_joining(request);
        if may_be_joining {
            Box::pin(self.lmdb.prepare_to_share(handle, file.ino, request)).await?;
        }
        let had_lock = self.filesystem.locks.holds_lock(file.ino, request.owner);
        self.lock((handle, &file), request, locking, thread).await?;
        if may_be_joining && let Err(refusal) = Box::pin(self.lmdb.admit(handle, file.ino)).await {
            return Box::pin(self.unlock(&file, request, proof)).await.and(Err(refusal));
        }
        if !request.exclusive {
            // Making an exclusive lock shared commits, as unlocking does.
            self.filesystem.commits.await_alerts(file.ino).await;
        }
        // The new holder must see what the last one wrote, even through a mapping.
        let caught_up = self.cache.mirror.catch_up(file.ino.into(), Some(thread)).await;
        if caught_up.is_err() && !had_lock {
            self.lock_owners.note_unlock(file.ino, request);
            self.give_back(&file, request);
        }
        caught_up.map(drop)
    }

    /// Has what a failed `request` has locked unlocked, once the mount is in touch. No program does that.
    fn give_back(self: &Arc<Self>, file: &Arc<OpenFile>, request: LockRequest) {
        file.note_unfinished(self.unlock_later(file, request));
    }

    fn unlock_later(
        self: &Arc<Self>,
        file: &Arc<OpenFile>,
        request: LockRequest,
    ) -> JoinHandle<Result<()>> {
        let owner = self.lock_owners.of(file.ino, request);
        self.given_up.add(file.ino, name_of(request), || owner.unclaimed(stretch_of(request)));
        tokio::spawn(self.clone().unlock_after_outage(file.clone(), request))
    }

    /// Call it once every file has been [inherited](Self::inherit).
    pub(crate) fn finish_inherited_unlocks(self: &Arc<Self>) -> Result<(), Unreadable> {
        for (ino, name, stretch) in self.given_up.inherit()? {
            let request = unlocking(name.0, family_of(name), stretch.clone());
            self.lock_owners.note_unlock(ino, request);
            match self.files.find_on(ino, |_| true) {
                Some((_, file)) => self.give_back(&file, request),
                None => self.given_up.remove(ino, name, stretch),
            }
        }
        Ok(())
    }

    /// A lock that stands in the way of `request`.
    pub(crate) async fn test_lock(
        &self,
        ino: Ino,
        request: LockRequest,
    ) -> Result<Option<FileLock>> {
        self.filesystem
            .locks
            .lasting_conflict(ino, self.sqlite.confine_to_one_mount(ino, request))
            .await
    }

    /// Waits for the releases of `ino`'s locks that have begun.
    pub(crate) async fn await_releases(&self, ino: Ino) {
        self.lock_owners.await_releases(ino).await;
    }

    /// Notes that `owners` may have locks through one of a predecessor's handles. Where those lie is not known.
    pub(crate) fn inherit(&self, (handle, file): (Handle, &OpenFile), owners: Vec<OwnerName>) {
        for name in owners {
            let owner = self.lock_owners.named(file.ino, name);
            if self.filesystem.locks.holds_lock(file.ino, name.0) {
                owner.note_lock(EVERYTHING, handle);
            }
            file.lock_owners.lock().insert(name, owner);
        }
    }

    pub(crate) fn interrupt(&self, id: u64) {
        self.lock_waits.interrupt(id);
    }

    /// Closing any descriptor of a file ends its process's `fcntl` locks on that file.
    ///
    /// If it is the last descriptor, the open file's own locks end too. But the kernel does not say
    /// so, and no program waits for the release, so the close must wait for the store in its place.
    pub(crate) async fn unlock_at_close(
        self: &Arc<Self>,
        (handle, file): (Handle, &Arc<OpenFile>),
        owner: u64,
        thread: Thread,
    ) -> Result<()> {
        let has_lock = self.filesystem.locks.holds_lock(file.ino, owner);
        if has_lock {
            file.left_open.lock().extend(self.guarded_by(owner, thread));
        }
        if has_lock || !file.lock_owners.lock().is_empty() {
            self.files.note_lock_user(&self.filesystem, file, thread, false);
        }
        let was_owner = file.lock_owners.lock().remove(&(owner, false)).is_some();
        let proof = Proof::Thread(thread);
        self.lock_owners.note_close(file.ino, owner, handle);
        self.unlock_stretch(file, owner, LockFamily::Range, EVERYTHING, proof).await?;
        was_owner.then(|| self.files.record(handle, file));
        let owners: Vec<_> = file.lock_owners.lock().keys().map(|(owner, _)| *owner).collect();
        self.filesystem.locks.prepare_for_release(file.ino, &owners).await
    }

    /// The handles with changes that a lock of `thread`'s process, which locks as `owner`, may guard.
    ///
    /// An exit has written its mappings' pages back by now. A rewrite must not be published half done, so only
    /// its own process hands it over: at its exit, or from the thread that has filled it.
    fn guarded_by(&self, owner: u64, thread: Thread) -> Vec<(Handle, Whose)> {
        let (leader, is_living) = (thread.leader(), thread.is_living());
        let whose = |file: &OpenFile| {
            let may_have_stored = || {
                file.access.reads
                    && self.cache.nodes.has_been_stored_to(file.ino)
                    && !self.filesystem.writes.is_file_emptied(file.ino)
            };
            let is_unfinished = || match self.filesystem.writes.rewritten_bytes(file.ino) {
                Some(bytes) => bytes == 0 || !file.holders.lock().has_written_last(thread),
                None => false,
            };
            let is_own = file.holders.lock().include(owner, leader);
            let is_own = is_own && !(is_living && is_unfinished());
            is_own.then_some(Whose::Own).or_else(|| may_have_stored().then_some(Whose::Anybodys))
        };
        let guarded = |handle| {
            let file = self.files.get(handle).ok().filter(|file| file.access.writes)?;
            Some((handle, whose(&file)?))
        };
        self.filesystem.commits.handles_with_staged().into_iter().filter_map(guarded).collect()
    }

    /// Ends the locks that belong to the open file itself and not to a process, and which therefore
    /// outlast a close: those of `flock` and `F_OFD_SETLK`.
    pub(crate) async fn unlock_at_release(self: &Arc<Self>, file: &Arc<OpenFile>, handle: Handle) {
        let owners = file.lock_owners.lock().clone();
        for ((name, is_whole), owner) in owners {
            let family = family_of((name, is_whole));
            let mut releases = owner.releases.lock().await;
            *releases += 1;
            for stretch in owner.release(handle) {
                if self.filesystem.locks.holds_lock(file.ino, name) {
                    let proof = Proof::Released(handle);
                    let unlock = self.unlock_stretch(file, name, family, stretch, proof);
                    // No caller waits for a release, and the filesystem has already logged any failure.
                    let _ = boxed(|| self.releases.in_turn(unlock)).await;
                }
            }
        }
        // Those need the file, and may have its writes to commit.
        let unfinished = std::mem::take(&mut *file.unfinished_unlocks.lock());
        join_all(unfinished).await;
    }

    /// Takes a lock, and notes that it was taken through `handle`.
    async fn lock(
        self: &Arc<Self>,
        (handle, file): (Handle, &Arc<OpenFile>),
        request: LockRequest,
        locking: Locking,
        thread: Thread,
    ) -> Result<()> {
        let (owner, proof) = (self.lock_owners.of(file.ino, request), Proof::Thread(thread));
        let is_closed = matches!(locking, Locking::Wait(_)).then(|| owner.watch_for_close(handle));
        let mut releases_before = *owner.releases.lock().await;
        let note_owner = || {
            file.lock_owners.lock().insert(name_of(request), owner.clone());
            self.files.record(handle, file);
        };
        // An heir must know of it even if this daemon ends just as the lock is granted.
        note_owner();
        let holds_lock = || self.filesystem.locks.holds_lock(file.ino, request.owner);
        let had_lock = holds_lock();
        loop {
            let outcome = match locking {
                Locking::Wait(id) => boxed(|| self.wait_for_lock(id, file, request, proof)).await,
                _ => match self.try_lock(file, request, proof).await {
                    // The conflicting lock may belong to a file that its program has already closed,
                    // and whose release is still under way.
                    Err(Errno(libc::EAGAIN))
                        if self
                            .filesystem
                            .locks
                            .lasting_conflict(file.ino, request)
                            .await?
                            .is_none() =>
                    {
                        self.try_lock(file, request, proof).await
                    }
                    outcome => outcome,
                },
            };
            // This comes after the wait, during which another thread may have closed the descriptor.
            // Unless that is seen, only the release can end the lock. One that has failed may be in doubt.
            note_owner();
            if matches!(outcome, Err(Io(_))) && !had_lock && holds_lock() {
                self.give_back(file, request);
            }
            outcome?;
            // Unless the wait can be inspected, the close of a duplicate looks just like that of its own descriptor.
            let may_be_closed = || is_closed.as_ref().is_some_and(|it| it.load(Ordering::SeqCst));
            if request.family == LockFamily::Range
                && has_lost_descriptor(thread, file.ino).await.unwrap_or_else(may_be_closed)
            {
                // The kernel is about to fail the call, and will not ask us to undo it.
                Box::pin(self.undo_lock(file, &owner, request, proof)).await?;
                return Err(Errno(libc::EBADF));
            }
            let releases = owner.releases.lock().await;
            if *releases == releases_before {
                owner.note_lock(stretch_of(request), handle);
                self.given_up.remove(file.ino, name_of(request), stretch_of(request));
                return Ok(());
            }
            // The release of an earlier handle with this name may have taken the new lock with it.
            releases_before = *releases;
        }
    }

    /// Gives back a lock that has not been noted, except where another thread has since taken its
    /// process's lock. This counts as a release, so that a thread which is just doing so tries again.
    async fn undo_lock(
        self: &Arc<Self>,
        file: &Arc<OpenFile>,
        owner: &Owner,
        request: LockRequest,
        proof: Proof,
    ) -> Result<()> {
        let mut releases = owner.releases.lock().await;
        *releases += 1;
        for stretch in owner.unclaimed(stretch_of(request)) {
            self.unlock_stretch(file, request.owner, request.family, stretch, proof).await?;
        }
        Ok(())
    }

    async fn try_lock(
        self: &Arc<Self>,
        file: &Arc<OpenFile>,
        request: LockRequest,
        proof: Proof,
    ) -> Result<()> {
        let attempt = self.filesystem.locks.try_lock(file.ino, request);
        let may_downgrade =
            !request.exclusive && self.filesystem.locks.holds_lock(file.ino, request.owner);
        let looks_on = || self.only_looks_on(file, request, proof);
        if may_downgrade
            && looks_on().await
            && self.write_back(file, request).await.is_ok()
            && looks_on().await
        {
            self.filesystem.locks.try_lock_with(file.ino, request, StagedWrites::Leave).await
        } else if may_downgrade {
            if self.filesystem.locks.ends_exclusive_lock(file.ino, request) {
                self.write_back(file, request).await?;
                Box::pin(self.commit_closed(file, request)).await?;
            }
            Box::pin(self.sqlite.commit_journals(file, request, proof)).await?;
            file.committing(proof, attempt).await
        } else {
            attempt.await
        }
    }

    async fn wait_for_lock(
        self: &Arc<Self>,
        id: u64,
        file: &Arc<OpenFile>,
        request: LockRequest,
        proof: Proof,
    ) -> Result<()> {
        // Linux gives up a `flock` before it waits to convert it. Two programs that share the lock would
        // otherwise wait for each other. This is not part of the wait, since an unlock must run to its end.
        let is_upgrade = request.family == LockFamily::Whole
            && request.exclusive
            && self.filesystem.locks.holds_lock(file.ino, request.owner);
        if is_upgrade {
            match self.try_lock(file, request, proof).await {
                Err(Errno(libc::EAGAIN)) => Box::pin(self.unlock(file, request, proof)).await?,
                outcome => return outcome,
            }
        }
        let wait = boxed(|| async {
            if self.filesystem.locks.holds_lock(file.ino, request.owner) {
                match self.try_lock(file, request, proof).await {
                    Err(Errno(libc::EAGAIN)) => {}
                    outcome => return outcome,
                }
            }
            self.filesystem.locks.lock(file.ino, request).await
        });
        let (began, ino) = (Instant::now(), file.ino);
        let outcome = self.lock_waits.interruptibly(id, wait).await;
        if outcome.is_err() && began.elapsed() >= FileLocks::QUEUE_AFTER {
            // The signal is not kept waiting for this, which may need a lease from another mount.
            let filesystem = self.filesystem.clone();
            tokio::spawn(async move { filesystem.locks.leave_queue(ino, request).await });
        }
        outcome
    }

    async fn unlock_stretch(
        self: &Arc<Self>,
        file: &Arc<OpenFile>,
        owner: u64,
        family: LockFamily,
        stretch: Range<u64>,
        proof: Proof,
    ) -> Result<()> {
        if !self.filesystem.locks.holds_lock(file.ino, owner) {
            return Ok(());
        }
        boxed(|| self.unlock(file, unlocking(owner, family, stretch), proof)).await
    }

    /// An unlock that a program has asked for must not fail for an outage. Some programs would go on as
    /// if they had the lock and others as if they had not, so it could be neither freed nor kept. One that
    /// is being killed does not go on, and the kernel puts its end off until we reply.
    async fn unlock_without_deadline(
        self: &Arc<Self>,
        file: &Arc<OpenFile>,
        request: LockRequest,
        thread: Thread,
    ) -> Result<()> {
        self.lock_owners.note_unlock(file.ino, request);
        if let Some(outcome) = self.try_unlock(file, request, Proof::Thread(thread)).await {
            return outcome;
        }
        // A task of its own is not part of the call, whose time has run out.
        let mut unlock = self.unlock_later(file, request);
        tokio::select! {
            outcome = &mut unlock => outcome.unwrap_or(Err(Io(Cause::Machine))),
            () = thread.killed() => {
                file.note_unfinished(unlock);
                Err(Errno(libc::EINTR))
            }
        }
    }

    /// If an outage outlasts the caller's patience, this fails and the unlock goes on without it. So it is
    /// for calls that end a lock even when they fail, as `close` does.
    async fn unlock(
        self: &Arc<Self>,
        file: &Arc<OpenFile>,
        request: LockRequest,
        proof: Proof,
    ) -> Result<()> {
        self.lock_owners.note_unlock(file.ino, request);
        self.try_unlock(file, request, proof).await.unwrap_or_else(|| {
            self.give_back(file, request);
            Err(Io(Cause::Unreachable))
        })
    }

    /// Spares what the owner has locked again meanwhile, in the same way as [`Self::undo_lock`]. It holds
    /// nothing while the outage lasts, so the file's other calls keep their deadlines.
    async fn unlock_after_outage(
        self: Arc<Self>,
        file: Arc<OpenFile>,
        request: LockRequest,
    ) -> Result<()> {
        let (owner, mut outcome) = (self.lock_owners.of(file.ino, request), Ok(()));
        'outage: loop {
            self.filesystem.outlast_outage().await;
            let mut releases = owner.releases.lock().await;
            *releases += 1;
            for stretch in owner.unclaimed(stretch_of(request)) {
                let part = LockRequest { first: stretch.start, last: stretch.end - 1, ..request };
                match self.try_unlock(&file, part, Proof::Nothing).await {
                    Some(unlocked) => outcome = outcome.and(unlocked),
                    None => continue 'outage,
                }
                self.given_up.remove(file.ino, name_of(request), stretch);
            }
            return outcome;
        }
    }

    /// Returns nothing if an outage has left the lock held.
    async fn try_unlock(
        self: &Arc<Self>,
        file: &OpenFile,
        request: LockRequest,
        proof: Proof,
    ) -> Option<Result<()>> {
        let written_back = self.write_back(file, request).await;
        let handed_over = written_back
            .and(Box::pin(self.sqlite.commit_journals(file, request, proof)).await)
            .and(Box::pin(self.commit_left_open(file, proof)).await)
            .and(Box::pin(self.commit_closed(file, request)).await);
        if handed_over.is_err() && self.filesystem.is_in_outage() {
            return None;
        }
        if written_back.is_ok() && self.only_looks_on(file, request, proof).await {
            let unlock = self.filesystem.locks.unlock_with(file.ino, request, StagedWrites::Leave);
            return Some(handed_over.and(Box::pin(unlock).await?));
        }
        let unlock = self.filesystem.locks.unlock(file.ino, request);
        Some(handed_over.and(file.committing(proof, unlock).await?))
    }

    /// Whether all that is staged is a rewrite that the lock in `request` cannot guard (see `onlookers.rs`).
    /// Stores count once [`Self::write_back`] has brought them.
    async fn only_looks_on(&self, file: &OpenFile, request: LockRequest, proof: Proof) -> bool {
        let (nodes, ino) = (&self.cache.nodes, file.ino);
        let is_reader = !file.access.writes && self.filesystem.locks.holds_lock(ino, request.owner);
        let find = || is_reader.then(|| self.files.sole_rewrite(&self.filesystem, ino))?;
        let Some(rewrite) = find() else { return false };
        let onlooker = file.onlooker.lock().as_deref().copied().unwrap_or_default();
        let may_have_stores = nodes.has_been_stored_to(ino)
            || nodes.may_be_dirty(ino) && self.sqlite.needs_no_write_back(file, request);
        let is_rewriters = onlooker.is_rewriters
            || matches!(proof, Proof::Thread(thread) if !rewrite.is_foreign_to(thread));
        if may_have_stores || is_rewriters {
            return false;
        }
        let is_exclusive = self.filesystem.locks.ends_exclusive_lock(ino, request);
        let is_unguarded = |earlier| rewrite.is_unguarded_since(&earlier, is_exclusive);
        onlooker.opened_beside.is_some_and(is_unguarded)
            || (!is_exclusive || onlooker.locked_beside.is_some_and(is_unguarded))
                && Box::pin(rewrite.has_no_reader(self.cache.looks(), ino)).await
                // It may have closed its own just before that look.
                && !file.onlooker.lock().as_ref().is_some_and(|it| it.is_rewriters)
    }

    /// Commits the other files that a lock on `file` may have guarded. It fails only in an outage, since their own
    /// closes report any loss.
    async fn commit_left_open(&self, file: &OpenFile, proof: Proof) -> Result<()> {
        let commits = &self.filesystem.commits;
        let handles = file.left_open.lock().clone();
        for (handle, whose) in handles {
            if let Ok(other) = self.files.get(handle)
                && commits.has_staged(handle)
            {
                let commit = commits.commit(handle);
                let committed = match whose {
                    Whose::Own => other.committing(proof, commit).await,
                    // A stranger's `write` can take as long as it likes.
                    Whose::Anybodys => match other.write_calls.unless_in_call().await {
                        Some(_turn) => commit.await,
                        None => Ok(()),
                    },
                };
                match committed {
                    Ok(()) => commits.await_alerts(other.ino).await,
                    Err(errno) if self.filesystem.is_in_outage() => return Err(errno),
                    Err(_) => {}
                }
            }
            file.left_open.lock().remove(&handle);
        }
        Ok(())
    }

    /// The same for the files whose closes an outage has failed unheard, if `request` ends an exclusive lock.
    async fn commit_closed(&self, file: &OpenFile, request: LockRequest) -> Result<()> {
        let Filesystem { commits, locks, .. } = &*self.filesystem;
        if !locks.ends_exclusive_lock(file.ino, request) {
            return Ok(());
        }
        for (handle, closed) in self.files.left_to_release() {
            if commits.has_staged(handle) {
                match closed.committing(Proof::Released(handle), commits.commit(handle)).await {
                    Ok(()) => commits.await_alerts(closed.ino).await,
                    Err(errno) if self.filesystem.is_in_outage() => return Err(errno),
                    Err(_) => {}
                }
            }
        }
        Ok(())
    }

    /// Has the stores to mappings staged, so that giving up the lock in `request` commits them.
    async fn write_back(&self, file: &OpenFile, request: LockRequest) -> Result<()> {
        let is_needed = self.cache.nodes.may_be_dirty(file.ino)
            && self.filesystem.locks.holds_lock(file.ino, request.owner)
            && !self.sqlite.needs_no_write_back(file, request);
        if is_needed { self.cache.write_back(file.ino).await } else { Ok(()) }
    }
}

fn family_of((_, is_whole): OwnerName) -> LockFamily {
    if is_whole { LockFamily::Whole } else { LockFamily::Range }
}

fn unlocking(owner: u64, family: LockFamily, stretch: Range<u64>) -> LockRequest {
    let (first, last) = (stretch.start, stretch.end - 1);
    LockRequest {
        owner,
        pid: 0,
        family,
        exclusive: false,
        excludes_other_mounts: false,
        first,
        last,
    }
}

/// Whether `thread` is locking `ino` for its process through a descriptor that has been closed, if it can be
/// inspected. That close may have come before the lock, and so not have ended it. Any later one will.
async fn has_lost_descriptor(thread: Thread, ino: Ino) -> Option<bool> {
    let call = thread.waiting_call().await?;
    Some(call.locked_descriptor().is_some_and(|it| thread.has_closed(it, ino.0)))
}
