//! Keeps programs from taking a file's saved state for what has been written, after a kill, a lapse or a conflict has lost that.
//!
//! On a disk, whatever loses unsynced writes also ends every program. Here they go on, and any of them may have been told of
//! the writes. So nobody can read the file while its mount has stopped for it, or while a descriptor that has lost writes is
//! open and has not heard of that.

mod movers;

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::{join_all, poll_immediate};
use futures::{StreamExt, stream};
use tarn_estate::Unreadable;
use tarn_format::Ino;
use tarn_fs::{Cause, Errno, Filesystem, Handle, Io, Result, Stat};
use tarn_linux::threads::Thread;

use self::movers::Movers;
use crate::caller::Caller;
use crate::kernel_cache::KernelCache;
use crate::lost_writes::LostWrites;
use crate::open_files::OpenFile;

/// How many files are written back at once.
const WRITE_BACKS_MAX: usize = 16;

pub(crate) struct Losers {
    cache: Arc<KernelCache>,
    lost: Arc<LostWrites>,
    /// An heir is not told of them.
    pub(crate) movers: Movers,
}

/// How a program is shown a file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Way {
    Call,
    /// Through the kernel's pages, as in a mapping.
    Pages,
}

impl Losers {
    pub(crate) fn new(cache: &Arc<KernelCache>) -> Self {
        Self { cache: cache.clone(), lost: cache.lost_writes.clone(), movers: Movers::new(cache) }
    }

    /// Runs `look`, which shows `caller` something of `ino` through `handle`.
    pub(crate) async fn guard<T, F: Future<Output = Result<T>>>(
        &self,
        caller: Caller,
        target: (Ino, Handle, Way),
        look: impl FnOnce() -> F,
    ) -> Result<T> {
        self.admit(caller, target)?;
        let mut look = pin!(look());
        match poll_immediate(look.as_mut()).await {
            Some(seen) if !self.cache.filesystem.handles.has_discarded(target.1) => seen,
            // The look itself may have found a conflict.
            Some(seen) => self.admit(caller, target).and(seen),
            // A lapse may come while it waits.
            None => {
                let seen = look.await;
                self.admit(caller, target).and(seen)
            }
        }
    }

    /// Fails if `caller` must not be shown that.
    pub(crate) fn admit(
        &self,
        caller: Caller,
        (ino, handle, way): (Ino, Handle, Way),
    ) -> Result<()> {
        let is_barred = !caller.is_own() && self.cache.filesystem.handles.has_lost_for_good(handle)
            || self.bars(caller, ino, way);
        if is_barred { Err(Io(Cause::LostWrites)) } else { Ok(()) }
    }

    /// Fails an open with these `flags` that could only serve a read which must fail. A copy would empty its target first.
    /// `releases` waits for those that the kernel has queued.
    pub(crate) async fn admit_open(
        &self,
        caller: Caller,
        (ino, flags): (Ino, i32),
        releases: impl Future<Output = ()>,
    ) -> Result<()> {
        let writes = flags & (libc::O_ACCMODE | libc::O_TRUNC) != libc::O_RDONLY;
        let lacks_writes = self.cache.filesystem.handles.lacks_writes(ino);
        if lacks_writes || writes && self.movers.is_target(ino) {
            Box::pin(releases).await;
        }
        match writes {
            true => self.movers.admit_writer(ino),
            // `sync FILE` opens with this flag, and must pass to end the loss.
            false if flags & libc::O_NONBLOCK != 0 => Ok(()),
            false if lacks_writes && self.bars(caller, ino, Way::Call) => {
                Err(Io(Cause::LostWrites))
            }
            false => Ok(()),
        }
    }

    /// What a GETATTR without a handle may show `caller` in place of `stat`.
    ///
    /// A `stat` by name must not fail: programs take that to mean that the file is missing, and start it afresh. So it shows
    /// the file as they left it, like one on a disk that cannot be read, until another mount has changed it.
    pub(crate) async fn screen(&self, caller: Caller, mut stat: Stat) -> Result<Stat> {
        if !self.bars(caller, stat.ino, Way::Call) {
            return Ok(stat);
        }
        if Box::pin(caller.thread.waiting_call()).await.is_some_and(|call| call.is_fstat()) {
            return Err(Io(Cause::LostWrites));
        }
        let Some(written) = self.lost.sizes.of(stat.ino) else { return Ok(stat) };
        let over = self.lost.sizes.version_under(stat.ino);
        let later =
            Box::pin(self.cache.filesystem.handles.stat_if_overtaken(stat.ino, over)).await?;
        let (size, allocated) = later
            .map_or((written, stat.attributes.allocated.max(written)), |it| {
                (it.attributes.size, it.attributes.allocated)
            });
        if size != stat.attributes.size {
            // The kernel has one size for all programs, and must not keep this one.
            self.cache.notifier.void_replies(stat.ino.into());
            (stat.attributes.size, stat.attributes.allocated) = (size, allocated);
        }
        Ok(stat)
    }

    /// Whether `ino` lacks writes that `caller` may be relying on.
    fn bars(&self, caller: Caller, ino: Ino, way: Way) -> bool {
        let Filesystem { handles, rejoining, .. } = &*self.cache.filesystem;
        // After a conflict a writer can go on, once an fsync has told it. A fault that failed would kill it first.
        let is_barring = |handle| way == Way::Call || handles.has_lost_for_good(handle);
        !caller.is_own()
            && handles.lacks_writes(ino)
            && (rejoining.is_hiding(ino) || self.lost.unheard(ino).into_iter().any(is_barring))
    }

    /// Call it before `closer` is told that its close has failed.
    pub(crate) async fn note_failed_close(&self, handle: Handle, closer: Thread) {
        let filesystem = &self.cache.filesystem;
        let Ok(file) = self.cache.files.get(handle) else { return };
        let has_lost = filesystem.handles.has_lost(handle);
        if !has_lost && !filesystem.handles.may_have_written(handle) {
            return;
        }
        let is_writer = writer_of(&file).is_none_or(|process| closer.belongs_to(process));
        let is_heard = !closer.is_between_programs()
            && (!has_lost && file.has_close_failed.load(Relaxed)
                || is_writer
                    && closer.is_living()
                    && closer.waiting_call().await.is_none_or(|it| it.number == libc::SYS_close));
        if is_heard {
            return self.lost.closes.note_heard(file.ino, handle, has_lost);
        }
        if is_writer && !filesystem.handles.has_discarded(handle) {
            // It has gone on since any earlier failure, which Python's `mmap` for one ignores.
            self.lost.closes.note_heard(file.ino, handle, false);
        }
        self.lost.closes.note_unheard(file.ino, handle);
        if has_lost && file.has_write_failed.load(Relaxed) {
            self.note_failed_write(file.ino, handle);
        }
        // A run's barriers commit what an outage has kept.
        let is_refused = file.has_failed_unheard.load(Relaxed) && !filesystem.is_in_outage();
        if is_writer && (has_lost || is_refused) {
            self.end_runs_unless_told(file.ino, handle);
        }
        if has_lost && filesystem.rejoining.takes_old_stores() {
            self.end_stores().await;
        }
    }

    /// Saves the stores that have been made so far, and has a stopped mount refuse all later ones. No request comes
    /// before a store, so nothing else keeps a program from recording there that its lost writes are done.
    async fn end_stores(&self) {
        let files = self.cache.files.inodes().into_iter();
        let dirty = files.filter(|ino| self.cache.nodes.may_be_dirty(*ino));
        let write_back = async |ino| _ = self.cache.write_back(ino).await;
        stream::iter(dirty).for_each_concurrent(WRITE_BACKS_MAX, write_back).await;
        self.cache.filesystem.rejoining.refuse_old_stores();
    }

    /// Notes that an fsync through `handle` has failed.
    pub(crate) fn note_failed_sync(&self, ino: Ino, handle: Handle) {
        let handles = &self.cache.filesystem.handles;
        if handles.has_lost_for_good(handle) {
            self.lost.closes.note_heard(ino, handle, true);
        } else if !self.cache.filesystem.commits.has_staged(handle) {
            // It may write again, and lose that too.
            self.lost.closes.note_heard(ino, handle, false);
        }
    }

    /// Notes that a `write` through `handle` has failed because of its loss.
    pub(crate) fn note_failed_write(&self, ino: Ino, handle: Handle) {
        self.lost.closes.excuse_handle(ino, handle);
    }

    /// Runs the `release` of `handle`, which may have had no close since its loss, or may itself lose writes.
    pub(crate) async fn releasing(
        &self,
        (handle, file): (Handle, &OpenFile),
        release: impl Future<Output = ()>,
    ) {
        let (Filesystem { handles, commits, .. }, ino) = (&*self.cache.filesystem, file.ino);
        if !file.access.writes {
            release.await;
            return self.forget_size_if_unused(ino);
        }
        let has_lost = handles.has_lost(handle);
        if handles.has_discarded(handle) && !self.lost.closes.knows(ino, handle) {
            self.lost.closes.note_unheard(ino, handle);
        }
        if has_lost {
            self.end_runs_unless_told(ino, handle);
        }
        let may_lose =
            !has_lost && commits.has_staged(handle) && !file.has_close_failed.load(Relaxed);
        release.await;
        if may_lose && handles.lacks_writes(ino) {
            self.lost.closes.note_unheard(ino, handle);
        }
        self.forget_size_if_unused(ino);
    }

    fn forget_size_if_unused(&self, ino: Ino) {
        self.lost.sizes.forget_if(ino, || self.cache.files.write_calls(ino).is_none());
    }

    /// Ends the runs in which `handle` has been let go of as if its writes were saved. Only a call through it counts as having told.
    fn end_runs_unless_told(&self, ino: Ino, handle: Handle) {
        if !self.lost.closes.has_told(ino, handle) {
            self.cache.filesystem.batches.note_untold_loss(handle);
        }
    }

    /// Takes the files that have been removed, on any mount, out of [`Self::untold`].
    pub(crate) async fn excuse_removed(&self) {
        let excuse = async |ino| {
            let links = self.cache.filesystem.inodes.stat(ino).await.map(|it| it.attributes.links);
            if matches!(links, Ok(0) | Err(Errno(libc::ESTALE | libc::ENOENT))) {
                self.lost.closes.excuse_file(ino);
            }
        };
        let all = join_all(self.lost.closes.untold().into_iter().map(excuse));
        self.cache.filesystem.begin_waiting().run(all).await;
    }

    /// Lists the files whose losses no call has reported, even once the mount has ended.
    pub(crate) fn untold(&self) -> impl Fn() -> BTreeSet<Ino> + use<> {
        let closes = self.lost.closes.clone();
        move || closes.untold()
    }

    pub(crate) fn bequeath(&self) {
        self.lost.closes.bequeath();
        self.lost.sizes.bequeath();
    }

    /// Call it once all the handles that have failed are known.
    pub(crate) fn inherit(&self) -> Result<(), Unreadable> {
        self.lost.closes.inherit()?;
        let KernelCache { filesystem, files, .. } = &*self.cache;
        // One that only a mapping has kept open will have no close.
        for handle in filesystem.succession.handles() {
            if let (true, Ok(file)) = (filesystem.succession.has_failed(handle), files.get(handle))
            {
                self.lost.closes.note_unheard(file.ino, handle);
            }
        }
        self.lost.sizes.inherit()
    }
}

/// The process that has written through `file`, or else its opener, if that still runs.
fn writer_of(file: &OpenFile) -> Option<Thread> {
    let users = {
        let holders = file.holders.lock();
        [holders.last_writer(), holders.opener()]
    };
    users.into_iter().flatten().find_map(Thread::leader)
}
