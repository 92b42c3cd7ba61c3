//! Bringing the committed index up to date with its editor's memory, and zeroing one that is in doubt.
//!
//! Whatever changes it is for a caller that has [`WalIndex::editing`], on the mount that is the editor.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::try_join_all;
use tarn_format::Ino;
use tarn_fs::{Cause, Editor, Errno, Filesystem, Io, Position, Result};

use super::names::is_log;
use crate::kernel_cache::KernelCache;
use crate::open_files::{WalIndex, lay_over};
use crate::write_calls::Proof;

/// The header's two copies. SQLite rebuilds the index from the log if they are zeros.
const HEADER_BYTES: usize = 96;
const FIRST_PAGE: std::ops::Range<u64> = 0..WalIndex::PAGE_BYTES as u64;
const END: u64 = i64::MAX as u64;

/// One index, with the means of changing it.
#[derive(Clone, Copy)]
pub(super) struct Edition<'a> {
    pub(super) cache: &'a Arc<KernelCache>,
    pub(super) index: &'a Arc<WalIndex>,
}

impl Edition<'_> {
    /// The index's database, or all that it could be.
    pub(super) fn databases(self) -> BTreeSet<Ino> {
        let all = || self.cache.files.inodes_where(|file| file.is_locked_as_database.load(Relaxed));
        self.index.relatives().database.map_or_else(all, |ino| [ino].into())
    }

    /// The files that the index tells of, the log first.
    fn described(self) -> Vec<Ino> {
        let is_log = |ino: &Ino| {
            self.cache.nodes.dentry_of((*ino).into()).is_some_and(|it| is_log(&it.name))
        };
        let all = || self.cache.files.inodes().into_iter().filter(is_log).collect();
        let mut files = self.index.relatives().log.map_or_else(all, |ino| vec![ino]);
        files.extend(self.databases());
        files
    }

    fn losses(self) -> u64 {
        let count = |ino| self.cache.filesystem.handles.count_losses(ino);
        self.described().into_iter().map(count).sum()
    }

    pub(super) fn note_sound(self) {
        let losses = self.losses();
        self.index.notes.lock().sound_at = Some(losses);
    }

    /// Throws away what this mount has known as the editor.
    pub(super) fn forget(self) {
        self.index.notes.lock().sound_at = None;
        self.index.forget_all();
    }

    /// Whether the index may lack a commit that is in the log, or tell of one that is not.
    pub(super) fn is_in_doubt(self) -> bool {
        let sound_at = self.index.notes.lock().sound_at;
        sound_at != Some(self.losses())
    }

    /// Has SQLite rebuild the index. No program may hold an exclusive lock, since a writer that finds another
    /// header than its own takes the frames after it for its own, and overwrites them.
    pub(super) async fn zero_header(self) -> Result<()> {
        let losses = self.losses();
        self.cache.filesystem.locks.note_ahead(self.index.ino).await?;
        self.drop_pages(0..END).await?;
        let mut page = self.first_page().await?;
        if let Some(header) = page.get_mut(..HEADER_BYTES) {
            header.fill(0);
            self.index.keep(0, &page);
            self.drop_pages(0..END).await?;
        }
        self.index.notes.lock().sound_at = Some(losses);
        Ok(())
    }

    /// Whether the index has a whole header, and that is not this mount's to change.
    pub(super) async fn has_published_header(self) -> Result<bool> {
        let editor = self.cache.filesystem.locks.editing(self.index.ino).await?.editor;
        let page = self.first_page().await?;
        let copies = page.get(..HEADER_BYTES).map(|it| it.split_at(HEADER_BYTES / 2));
        Ok(!matches!(editor, Editor::This { .. })
            && copies.is_some_and(|(one, other)| one == other && one.iter().any(|it| *it != 0)))
    }

    /// It lacks the stores that the kernel has not written back.
    async fn first_page(self) -> Result<Vec<u8>> {
        let KernelCache { filesystem, files, .. } = &**self.cache;
        let handle = files.handle_for_reading(self.index.ino).ok_or(Errno(libc::EBADF))?;
        let kept = self.index.pages_in(FIRST_PAGE);
        let committed = filesystem.reads.read(handle, 0, FIRST_PAGE.end as u32).await?.bytes;
        Ok(lay_over(&kept, 0, committed).into())
    }

    /// Commits the log and the database.
    pub(super) async fn commit_described(self) -> Result<()> {
        for ino in self.described() {
            self.commit(ino).await?;
        }
        Ok(())
    }

    /// Commits the index as it is now, once all that it tells of is durable.
    ///
    /// Programs may go on storing meanwhile. They store to the header last, so it is taken first.
    pub(super) async fn publish(self) -> Result<()> {
        let (KernelCache { filesystem, files, .. }, ino) = (&**self.cache, self.index.ino);
        let Filesystem { handles, writes, .. } = &**filesystem;
        self.drop_pages(FIRST_PAGE).await?;
        let first = self.index.pages_in(FIRST_PAGE);
        self.drop_pages(FIRST_PAGE.end..END).await?;
        let mut pages = self.index.pages_in(FIRST_PAGE.end..END);
        pages.extend(first);

        self.commit_described().await?;
        try_join_all(self.described().into_iter().map(|ino| handles.await_durable(ino))).await?;
        if self.is_in_doubt() {
            return Err(Io(Cause::LostWrites));
        }
        // Any close can commit what has been staged so far, so the header comes last.
        for (start, page) in pages.iter().rev() {
            let (handle, _) = files.mappable_for_writing(ino).ok_or(Errno(libc::EROFS))?;
            writes.write(handle, Position::At(*start), page.clone().into()).await?;
        }
        self.commit(ino).await?;
        self.index.forget(&pages);
        filesystem.commits.announce_early(ino);
        Ok(())
    }

    async fn commit(self, ino: Ino) -> Result<()> {
        let KernelCache { filesystem, files, .. } = &**self.cache;
        match files.write_calls(ino).filter(|_| filesystem.commits.is_unsaved(ino)) {
            Some(calls) => {
                let _turn = calls.between_calls(Proof::Nothing).await;
                filesystem.commits.commit_inode(ino).await
            }
            None => Ok(()),
        }
    }

    /// The kernel first writes back those that have been stored to.
    pub(super) async fn drop_pages(self, bytes: std::ops::Range<u64>) -> Result<()> {
        let KernelCache { filesystem, nodes, notifier, .. } = &**self.cache;
        if !nodes.may_have_pages(self.index.ino) {
            return Ok(());
        }
        // A fault keeps its page locked for the whole of an outage.
        let drop = std::pin::pin!(notifier.drop_pages_at_once(self.index.ino.into(), bytes));
        filesystem.unless_outage_lasts(drop).await
    }
}
