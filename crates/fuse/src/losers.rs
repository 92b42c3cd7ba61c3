//! Keeps a program from taking a file's saved state for what it has written, after a kill or a lapse has lost that.
//!
//! On a disk, whatever loses unsynced writes also ends the programs that made them. Here they go on, and may look at the
//! file through another descriptor, or from another process of their [`Family`]. So their reads, seeks and `fstat`s of
//! it fail until they have been told: by any fsync of the file, or by the writer's own `close`. While such a program
//! runs, so do those of a process that shares memory with it, or has read the file's uncommitted writes. Other programs see
//! the file as after a crash.

mod closes;
mod movers;
mod witnesses;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::{join_all, poll_immediate};
use tarn_estate::{Id, Unreadable};
use tarn_format::Ino;
use tarn_fs::{Errno, Handle, Result};
use tarn_linux::threads::{Acquaintance, Family, Thread};

use self::closes::FailedCloses;
use self::movers::Movers;
use self::witnesses::Witnesses;
use crate::caller::Caller;
use crate::kernel_cache::KernelCache;
use crate::open_files::OpenFile;

pub(crate) struct Losers {
    cache: Arc<KernelCache>,
    closes: Arc<FailedCloses>,
    witnesses: Witnesses,
    /// An heir is not told of them.
    pub(crate) movers: Movers,
}

impl Losers {
    pub(crate) fn new(cache: &Arc<KernelCache>) -> Self {
        Self {
            cache: cache.clone(),
            closes: FailedCloses::new(cache.filesystem.clone()),
            witnesses: Witnesses::new(cache.filesystem.clone()),
            movers: Movers::new(cache.filesystem.clone()),
        }
    }

    /// Runs `look`, which shows `caller` something of `ino`, through `handle` or else for a GETATTR.
    pub(crate) async fn guard<T, F: Future<Output = Result<T>>>(
        &self,
        caller: Caller,
        target: (Ino, Option<Handle>),
        look: impl FnOnce() -> F,
    ) -> Result<T> {
        self.admit(caller, target).await?;
        let mut look = pin!(look());
        let seen = match poll_immediate(look.as_mut()).await {
            Some(seen) => seen,
            None => {
                // A lapse may come while it waits.
                let seen = look.await;
                self.admit(caller, target).await.and(seen)
            }
        };
        let filesystem = &self.cache.filesystem;
        if let (Ok(_), (ino, Some(handle))) = (&seen, target)
            && let Some(unsaved) = filesystem.succession.unsaved_of(ino)
            && filesystem.handles.life_of(handle).is_none()
            && !caller.is_own()
        {
            self.witnesses.note(unsaved, caller.thread);
        }
        seen
    }

    /// Fails if `caller` must not be shown that.
    pub(crate) async fn admit(
        &self,
        caller: Caller,
        (ino, handle): (Ino, Option<Handle>),
    ) -> Result<()> {
        let handles = &self.cache.filesystem.handles;
        let is_barred = !caller.is_own()
            && (handle.is_some_and(|it| handles.has_lost_for_good(it))
                || handles.lacks_writes(ino)
                    && Box::pin(self.would_mislead(caller, ino, handle)).await);
        if is_barred { Err(Errno(libc::EIO)) } else { Ok(()) }
    }

    async fn would_mislead(
        &self,
        Caller { thread, .. }: Caller,
        ino: Ino,
        handle: Option<Handle>,
    ) -> bool {
        let (mut families, writers) = (self.closes.unaware_of(ino), self.unaware_writers_of(ino));
        if families.is_empty() && writers.is_empty() || !thread.is_visible() {
            return false;
        }
        // An open must pass, or nothing could sync the file. So must a `stat` by name: programs take its failure to mean
        // that the file is missing, and start it afresh.
        if handle.is_none() && !thread.waiting_call().await.is_some_and(|call| call.is_fstat()) {
            return false;
        }
        let witnesses = self.witnesses.of(ino);
        let look = move || {
            let writers = writers
                .iter()
                .filter_map(|users| users.iter().find_map(|user| Some((user.family()?, *user))));
            let mut running = Vec::new();
            for (family, writer) in writers {
                families.insert(family);
                running.push(writer);
            }
            running.extend(families.iter().filter_map(|it| it.founder()));
            let own = thread.family()?;
            let is_kin = |family: Family| family.is_kin_of(own);
            let has_read = || witnesses.into_iter().filter_map(Acquaintance::family).any(is_kin);
            Some(
                families.into_iter().any(is_kin)
                    || !running.is_empty() && (has_read() || shares_memory(thread, &running)),
            )
        };
        self.cache.looks().at(thread, look).await != Some(false)
    }

    /// [Who may be using](users_of) each open handle that has lost writes to `ino`, and has not told of that.
    fn unaware_writers_of(&self, ino: Ino) -> Vec<Vec<Thread>> {
        let handles = self.cache.filesystem.handles.lost_for_good(ino).into_iter();
        let unheard = handles.filter(|handle| !self.closes.was_heard(ino, *handle));
        unheard.filter_map(|it| Some(users_of(&*self.cache.files.get(it).ok()?))).collect()
    }

    /// Call it before `closer` is told that its close has failed.
    pub(crate) async fn note_failed_close(&self, handle: Handle, closer: Thread) {
        let handles = &self.cache.filesystem.handles;
        let Ok(file) = self.cache.files.get(handle) else { return };
        let is_for_good = handles.has_lost_for_good(handle);
        if !is_for_good && handles.life_of(handle).is_none() {
            return;
        }
        if closer.is_between_programs() {
            return self.closes.note_unheard(file.ino, handle, None);
        }
        let user = users_of(&file).into_iter().find_map(Thread::leader);
        let is_heard = !is_for_good && file.has_close_failed.load(Relaxed)
            || user.is_none_or(|process| closer.belongs_to(process))
                && closer.is_living()
                && closer.waiting_call().await.is_none_or(|call| call.number == libc::SYS_close);
        if is_heard {
            return self.closes.note_heard(file.ino, handle);
        }
        let family = self.cache.looks().at(closer, move || closer.family()).await;
        self.closes.note_unheard(file.ino, handle, family);
        if is_for_good && file.has_write_failed.load(Relaxed) {
            self.note_failed_write(file.ino, handle);
        }
    }

    /// A run must let nothing more out once a member has left lost writes behind, and taken them to be saved.
    pub(crate) fn note_release(&self, ino: Ino, handle: Handle) {
        let filesystem = &self.cache.filesystem;
        if filesystem.batches.has_run()
            && filesystem.handles.has_lost_for_good(handle)
            && self.closes.untold_among(Id(ino.0, handle.0)..=Id(ino.0, handle.0)).contains(&ino)
        {
            filesystem.batches.note_untold_loss(handle);
        }
    }

    /// Notes that a `write` through `handle` has failed because of its loss.
    pub(crate) fn note_failed_write(&self, ino: Ino, handle: Handle) {
        self.closes.excuse(Id(ino.0, handle.0)..=Id(ino.0, handle.0));
    }

    /// Takes the files that have been removed, on any mount, out of [`Self::untold`].
    pub(crate) async fn excuse_removed(&self) {
        let excuse = async |ino| {
            let links = self.cache.filesystem.inodes.stat(ino).await.map(|it| it.attributes.links);
            if matches!(links, Ok(0) | Err(Errno(libc::ESTALE | libc::ENOENT))) {
                self.closes.excuse(ids_of(ino));
            }
        };
        let all = join_all(self.closes.untold().into_iter().map(excuse));
        self.cache.filesystem.begin_waiting().run(all).await;
    }

    /// Lists the files whose losses no call has reported, even once the mount has ended.
    pub(crate) fn untold(&self) -> impl Fn() -> BTreeSet<Ino> + use<> {
        let closes = self.closes.clone();
        move || closes.untold()
    }

    pub(crate) fn bequeath(&self) {
        self.closes.bequeath();
        self.witnesses.bequeath();
    }

    /// Call it once all the handles that have failed are known.
    pub(crate) fn inherit(&self) -> Result<(), Unreadable> {
        self.closes.inherit()?;
        let KernelCache { filesystem, files, .. } = &*self.cache;
        // One that only a mapping has kept open will have no close.
        for handle in filesystem.succession.handles() {
            if let (true, Ok(file)) = (filesystem.succession.has_failed(handle), files.get(handle))
            {
                self.closes.note_unheard(file.ino, handle, None);
            }
        }
        self.witnesses.inherit()
    }
}

fn shares_memory(thread: Thread, others: &[Thread]) -> bool {
    let own = thread.shared_memory();
    !own.is_empty() && others.iter().any(|other| !other.shared_memory().is_disjoint(&own))
}

fn ids_of(ino: Ino) -> RangeInclusive<Id> {
    Id(ino.0, 0)..=Id(ino.0, u64::MAX)
}

/// The first of these that still runs stands for the program that has written through `file`.
fn users_of(file: &OpenFile) -> Vec<Thread> {
    let holders = file.holders.lock();
    holders.last_writer().into_iter().chain(holders.opener()).collect()
}
