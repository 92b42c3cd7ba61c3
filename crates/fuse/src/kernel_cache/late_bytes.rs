//! Staging the bytes that direct reads have put in pages which the kernel had dropped (see `held_pages.rs`).

use std::collections::BTreeSet;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::{Mutex, MutexGuard};
use rustix::param::page_size;
use tarn_format::Ino;
use tarn_fs::{Errno, Handle, Result};
use tarn_linux::own_calls::{OwnCalls, PageKeeper};
use tokio::task::yield_now;

use super::KernelCache;
use crate::bypass::Bypass;
use crate::held_pages::{HeldPages, Late};
use crate::open_files::OpenFile;

pub(crate) const ALL_BYTES: Range<u64> = 0..u64::MAX;

/// The pages in so many sockets are always held. Older ones are let go once there are a few more.
const SOCKETS_KEPT: usize = 64;
const SOCKETS_CROWDED: usize = 72;
/// If that cannot keep up, no more are held from here on.
const SOCKETS_MAX: usize = 96;

/// The pages of some bytes, in the sockets up to a number.
type Choice = (Range<u64>, u64);

/// What all of a mount's held pages share.
pub(super) struct Holdings {
    keeper: PageKeeper,
    /// The files that have any, and some that no longer do.
    files: Mutex<BTreeSet<Ino>>,
    thinning: Arc<tokio::sync::Mutex<()>>,
}

impl Holdings {
    pub(super) fn new(own_calls: Arc<OwnCalls>) -> Self {
        let (files, thinning) = Default::default();
        Self { keeper: PageKeeper::new(own_calls), files, thinning }
    }

    /// Forgets a file if it `is_unmappable` now.
    pub(super) fn forget_if(&self, ino: Ino, is_unmappable: impl FnOnce() -> bool) {
        let mut files = self.files.lock();
        if is_unmappable() && files.remove(&ino) {
            self.keeper.close_files();
        }
    }
}

impl KernelCache {
    /// Whether a write-back, which has yet to be staged, is not to be held. Thousands of single pages would make a revocation late.
    /// One that is dirty and yet unchanged is likely to be pinned, and so is worth the time.
    pub(crate) fn is_hurried(&self, ino: Ino, offset: u64, bytes: &[u8]) -> bool {
        bytes.len() <= page_size() && self.nodes.has_lost_pages(ino) && {
            let mut is_stored = vec![true; bytes.len()];
            let _ = self.files.twins(ino, |twins| twins.find_stores(offset, bytes, &mut is_stored));
            is_stored.contains(&true)
        }
    }

    /// Holds the pages from which the kernel is writing `bytes` back. Call it before that request is answered.
    pub(crate) async fn hold_pages(
        self: &Arc<Self>,
        file: &OpenFile,
        (offset, bytes): (u64, &[u8]),
        is_hurried: bool,
    ) {
        let (Holdings { keeper, files, thinning }, ino) = (&self.holdings, file.ino);
        // A `write` through the pages changes them even if it fails, and that would pass for late bytes.
        let may_hold = || !self.mirror.has_paged_writer(ino) && !self.is_stopping();
        let mut pages = Vec::new();
        if may_hold() && !is_hurried && keeper.sockets() < SOCKETS_MAX {
            pages = keeper.hold(ino.into(), offset..offset + bytes.len() as u64).await;
        }
        let mut held = self.held_pages(ino, &file.bypass);
        held.note_written_back(offset, bytes, if may_hold() { pages } else { Vec::new() });
        drop(held);
        files.lock().insert(ino);
        if keeper.sockets() >= SOCKETS_CROWDED
            && let Ok(turn) = thinning.clone().try_lock_owned()
        {
            let this = self.clone();
            tokio::spawn(async move { (this.let_go_of_oldest().await, drop(turn)) });
        }
    }

    /// Returns once the late bytes in the pages of `bytes` are staged, or recorded as lost.
    ///
    /// The caller is bound as that of [`Self::write_back`] is.
    pub(crate) async fn save_late_bytes(&self, ino: Ino, bytes: Range<u64>) -> Result<()> {
        match self.nodes.may_be_dirty(ino) {
            true => Box::pin(self.save_from_any_page(ino, (bytes, u64::MAX), None)).await,
            false => Ok(()),
        }
    }

    /// The same through a `handle` that is ending, and so is no longer among the open files.
    pub(crate) async fn save_last_late_bytes(&self, handle: Handle, file: &OpenFile) {
        if file.access.can_store() && self.nodes.may_be_dirty(file.ino) {
            let save = self.save_from_any_page(file.ino, (ALL_BYTES, u64::MAX), Some(handle));
            let _ = Box::pin(save).await;
        }
    }

    /// The same for a READ that fills the pages of `bytes`, and so shows that the earlier ones have been dropped.
    pub(crate) async fn save_late_bytes_for_fill(&self, ino: Ino, bytes: Range<u64>) {
        let Some(bypass) = self.files.bypass(ino) else { return };
        bypass.held.lock().note_dropped(bytes.clone(), u64::MAX);
        for start in self.changed_pages(ino, &bypass, (bytes, u64::MAX)).await {
            Box::pin(self.stage_late_bytes((ino, &bypass), start, None)).await;
        }
    }

    /// Saves the late bytes in a file's pages in the sockets up to `last`, and lets go of those.
    pub(crate) async fn let_go_of_pages(&self, ino: Ino, last: u64) {
        let _ = Box::pin(self.save_from_any_page(ino, (ALL_BYTES, last), None)).await;
        self.files.bypass(ino).inspect(|bypass| bypass.held.lock().let_go(last));
    }

    async fn let_go_of_oldest(&self) {
        let mut sockets = BTreeSet::new();
        let files = {
            let mut files = self.holdings.files.lock();
            files.retain(|ino| {
                let Some(bypass) = self.files.bypass(*ino) else { return false };
                let held = bypass.held.lock();
                sockets.extend(held.places(ALL_BYTES).map(|place| place.socket));
                held.places(ALL_BYTES).next().is_some()
            });
            files.clone()
        };
        let Some(last) = sockets.into_iter().nth_back(SOCKETS_KEPT) else { return };
        for ino in files {
            self.filesystem.begin_waiting().run(self.let_go_of_pages(ino, last)).await;
        }
    }

    /// A page that has changed may still be the kernel's, with ordinary stores. So it is dropped first, which brings those.
    async fn save_from_any_page(
        &self,
        ino: Ino,
        choice: Choice,
        ending: Option<Handle>,
    ) -> Result<()> {
        let Some(bypass) = self.files.bypass(ino) else { return Ok(()) };
        let (changed, size) = (self.changed_pages(ino, &bypass, choice).await, page_size() as u64);
        for run in changed.chunk_by(|one, next| next - one <= size) {
            let bytes = run[0]..run[run.len() - 1] + size;
            let drop_pages = async || {
                let dropped = pin!(self.notifier.drop_pages_at_once(ino.into(), bytes.clone()));
                self.filesystem.unless_outage_lasts(dropped).boxed().await
            };
            let write_backs = bypass.held.lock().write_backs();
            drop_pages().await?;
            bypass.held.lock().note_dropped(bytes.clone(), write_backs);
            let mut has_staged = false;
            for start in run {
                has_staged |= self.stage_late_bytes((ino, &bypass), *start, ending).await;
            }
            if has_staged {
                drop_pages().await?;
            }
        }
        Ok(())
    }

    async fn changed_pages(&self, ino: Ino, bypass: &Bypass, (bytes, last): Choice) -> Vec<u64> {
        let mut places =
            Vec::from_iter(bypass.held.lock().places(bytes).filter(|it| it.socket <= last));
        places.sort();
        places.dedup();
        let mut changed = BTreeSet::new();
        for (turn, places) in places.chunk_by(|one, next| one.socket == next.socket).enumerate() {
            if turn > 0 {
                yield_now().await;
            }
            changed.extend(self.held_pages(ino, bypass).changed(places));
        }
        // Another caller may have taken late bytes, and not yet have staged them.
        drop(bypass.late_bytes.lock().await);
        Vec::from_iter(changed)
    }

    /// Returns whether the dropped pages at `start` had any.
    async fn stage_late_bytes(
        &self,
        (ino, bypass): (Ino, &Bypass),
        start: u64,
        ending: Option<Handle>,
    ) -> bool {
        let (_turn, writes) = (bypass.turn().await, &self.filesystem.writes);
        let _staging = bypass.late_bytes.lock().await;
        let pages = self.held_pages(ino, bypass).take_late(start);
        for Late { bytes, is_late, old, may_be_outdated } in &pages {
            while let Some(handle) =
                ending.or_else(|| Some(self.files.mappable_for_writing(ino)?.0))
            {
                let staged = match may_be_outdated {
                    true => Err(Errno(libc::EIO)),
                    false => {
                        writes.write_back(handle, start, bytes, is_late, Some(old)).boxed().await
                    }
                };
                let errno = match staged {
                    // The same read may have filled pages that we do not have.
                    Ok(()) if bypass.held.lock().is_incomplete() => Errno(libc::EIO),
                    Ok(()) => break,
                    // That handle has been released meanwhile.
                    Err(Errno(libc::EBADF))
                        if ending.is_none() && self.files.get(handle).is_err() =>
                    {
                        continue;
                    }
                    Err(errno) => errno,
                };
                tracing::warn!(%ino, start, may_be_outdated, "a direct read into a mapping may be lost");
                if writes.note_refused(handle, errno).is_ok()
                    || ending.is_some()
                    || self.files.get(handle).is_ok()
                {
                    break;
                }
            }
        }
        !pages.is_empty()
    }

    fn held_pages<'a>(&self, ino: Ino, bypass: &'a Bypass) -> MutexGuard<'a, HeldPages> {
        let mut held = bypass.held.lock();
        self.nodes.copy(ino, |copy| copy.take_cut()).inspect(|size| held.cut(*size));
        held
    }
}
