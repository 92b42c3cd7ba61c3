//! Keeps a program from taking a file's saved state for what it has written, after a kill or a lapse has lost that.
//!
//! On a disk, whatever loses unsynced writes also ends the programs that made them. Here they go on, and may look at the
//! file through another descriptor, or from another process of their [`Family`]. So their reads, seeks and `stat`s of
//! it fail until they have been told: by any fsync of the file, or by the writer's own `close`. Other programs see the
//! file as after a crash.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;

use futures::future::poll_immediate;
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use tarn_estate::{Estate, Id, Section, Unreadable};
use tarn_format::Ino;
use tarn_fs::{Errno, Handle, Result};
use tarn_linux::threads::{Family, Thread};

use crate::caller::Caller;
use crate::kernel_cache::KernelCache;
use crate::open_files::OpenFile;

pub(crate) struct Losers {
    cache: Arc<KernelCache>,
    /// By the inode and the handle. Each outlasts its handle.
    closes: Mutex<BTreeMap<Id, Closes>>,
}

/// What the closes of a handle that has lost writes have shown.
#[derive(Encode, Decode)]
#[rustfmt::skip]
enum Closes {
    /// These have let go of it, as by an exit, and have learnt nothing.
    #[n(0)] Unheard(#[n(0)] BTreeSet<Family>),
    #[n(1)] Heard,
}

impl Losers {
    pub(crate) fn new(cache: &Arc<KernelCache>) -> Self {
        Self { cache: cache.clone(), closes: Mutex::default() }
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
        if let Some(seen) = poll_immediate(look.as_mut()).await {
            return seen;
        }
        // A lapse may come while it waits.
        let seen = look.await;
        self.admit(caller, target).await.and(seen)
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
        let (mut families, writers) = self.unaware_of(ino);
        if families.is_empty() && writers.is_empty() || !thread.is_visible() {
            return false;
        }
        // The check of permissions for an open asks as a `stat` does, and must pass, or nothing could sync the file.
        if handle.is_none()
            && (thread.waiting_call().await.is_none() || thread.is_checking_permissions().await)
        {
            return false;
        }
        let look = move || {
            families.extend(writers.iter().filter_map(|it| it.iter().find_map(|it| it.family())));
            Some(families.contains(&thread.family()?))
        };
        self.cache.looks().at(thread, look).await != Some(false)
    }

    /// Who has closed a handle that has lost writes to `ino`, and [who may be using](users_of) each that is still open.
    fn unaware_of(&self, ino: Ino) -> (BTreeSet<Family>, Vec<Vec<Thread>>) {
        let handles = self.cache.filesystem.handles.lost_for_good(ino).into_iter();
        let mut open = BTreeMap::from_iter(
            handles.filter_map(|it| Some((it.0, users_of(&*self.cache.files.get(it).ok()?)))),
        );
        let mut families = BTreeSet::new();
        for (Id(_, handle), closes) in self.closes.lock().range(Id(ino.0, 0)..=Id(ino.0, u64::MAX))
        {
            match closes {
                Closes::Unheard(closers) => families.extend(closers),
                Closes::Heard => _ = open.remove(handle),
            }
        }
        (families, open.into_values().collect())
    }

    /// Call it before `closer` is told that its close has failed.
    pub(crate) async fn note_failed_close(&self, handle: Handle, closer: Thread) {
        let handles = &self.cache.filesystem.handles;
        let Ok(file) = self.cache.files.get(handle) else { return };
        if !handles.has_lost_for_good(handle) || closer.is_between_programs() {
            return;
        }
        if !handles.lacks_writes(file.ino) {
            return self.forget_if_mended(file.ino);
        }
        let user = users_of(&file).into_iter().find_map(Thread::leader);
        let is_heard = user.is_none_or(|process| closer.belongs_to(process))
            && closer.is_living()
            && closer.waiting_call().await.is_none_or(|call| call.number == libc::SYS_close);
        let family = self.cache.looks().at(closer, move || closer.family()).await;
        let (id, mut table) = (Id(file.ino.0, handle.0), self.closes.lock());
        let is_new = !table.contains_key(&id);
        let closes = table.entry(id).or_insert(Closes::Unheard(BTreeSet::new()));
        match closes {
            Closes::Unheard(closers) if !is_heard => closers.extend(family),
            _ => *closes = Closes::Heard,
        }
        self.estate().put(Section::Losers, id, || &*closes);
        if is_new && table.len().is_power_of_two() {
            let inodes = BTreeSet::from_iter(table.keys().map(|Id(ino, _)| Ino(*ino)));
            drop(table);
            inodes.into_iter().for_each(|ino| self.forget_if_mended(ino));
        }
    }

    fn forget_if_mended(&self, ino: Ino) {
        let mut table = self.closes.lock();
        if !self.cache.filesystem.handles.lacks_writes(ino) {
            for (id, _) in table.extract_if(Id(ino.0, 0)..=Id(ino.0, u64::MAX), |_, _| true) {
                self.estate().remove(Section::Losers, id);
            }
        }
    }

    pub(crate) fn bequeath(&self) {
        self.closes
            .lock()
            .iter()
            .for_each(|(id, it)| self.estate().put(Section::Losers, *id, || it));
    }

    pub(crate) fn inherit(&self) -> Result<(), Unreadable> {
        *self.closes.lock() = self.estate().take(Section::Losers)?;
        Ok(())
    }

    fn estate(&self) -> &Estate {
        self.cache.filesystem.succession.estate()
    }
}

/// The first of these that still runs stands for the program that has written through `file`.
fn users_of(file: &OpenFile) -> Vec<Thread> {
    let holders = file.holders.lock();
    holders.last_writer().into_iter().chain(holders.opener()).collect()
}
