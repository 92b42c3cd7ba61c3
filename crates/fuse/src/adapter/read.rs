//! Reading, and keeping the kernel's pages and size in step with a file that changes elsewhere.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tarn_format::Ino;
use tarn_fs::{Errno, Handle, Result, Stat};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::Adapter;
use crate::nodes::Pages;
use crate::threads::{Thread, Vigil};

/// The kernel takes a new size at the first attempt, unless the file is being written here too.
const LOWERING_ATTEMPTS_MAX: usize = 10_000;
/// A refresh that works does not return until the READ that needed it has been answered.
const REFRESH_PATIENCE: Duration = Duration::from_millis(1);
/// Our call can need the root's lock, whose holder may be waiting for the reader's page.
const LOOK_PATIENCE: Duration = Duration::from_secs(5);
/// A reader may instead be waiting for a lock that the caller who waits for it holds.
const READER_LOOKS_MAX: usize = 2_000;
const LOOK_INTERVAL: Duration = Duration::from_millis(1);

/// A READ request.
pub(crate) struct Read {
    pub(crate) thread: Thread,
    pub(crate) offset: u64,
    pub(crate) length: u32,
    /// It goes around the page cache.
    pub(crate) is_direct: bool,
}

impl Adapter {
    /// A read into the page cache ends short only once the kernel's own size ends there too.
    pub(crate) async fn read(&'static self, handle: Handle, read: Read) -> Result<Bytes> {
        let Read { thread, offset, length, is_direct } = read;
        let ino = self.file(handle)?.ino;
        let _holding = self.notifier.holding(ino);
        if is_direct {
            return self.filesystem.read(handle, offset, length).await;
        }
        for _ in 0..LOWERING_ATTEMPTS_MAX {
            let mark = self.nodes.sizes(ino, |sizes| sizes.mark());
            let bytes = self.filesystem.read(handle, offset, length).await?;
            let end = offset + bytes.len() as u64;
            if bytes.len() == length as usize
                || !self.nodes.sizes(ino, |sizes| sizes.may_exceed(end))
                || self.lower_size(ino, end).await?
                    && self.nodes.sizes(ino, |sizes| sizes.confirm(end, mark))
            {
                self.note_reader(ino, thread);
                return Ok(bytes);
            }
        }
        Err(cannot_lower(ino))
    }

    /// Notes that `thread` is about to be answered in the course of a `read` through the cache.
    pub(super) fn note_reader(&self, ino: Ino, thread: Thread) {
        self.nodes.sizes(ino, |sizes| sizes.note_reader(thread));
    }

    /// Answers the GETATTR by which one of our threads lowers the kernel's size.
    pub(super) fn give_lower_size(&self, thread: Thread, stat: &Stat) {
        self.nodes.tell(stat);
        // It cannot wait for the pages to be dropped, so the kernel must not take a greater one.
        if !self.own_calls.expects(thread, stat) {
            let _ = self.notifier.drop_attributes(stat.ino);
        }
    }

    pub(super) async fn catch_up_if(&self, pages: Pages, stat: &Stat) {
        if pages == Pages::Behind {
            self.catch_up(stat).await;
        }
    }

    /// Drops a file's pages, and then makes the kernel's size at least `stat`'s.
    pub(super) async fn catch_up(&self, &Stat { ino, ref attributes }: &Stat) {
        let plan = self.nodes.sizes(ino, |sizes| sizes.plan_raise(attributes.size));
        self.notifier.drop_pages(ino).await;
        self.outwait_readers(ino).await;
        let (nodes, notifier) = (self.nodes.clone(), self.notifier.clone());
        let raise = move || {
            notifier.raise_size(ino, nodes.sizes(ino, |sizes| sizes.begin_raise(plan)));
            nodes.sizes(ino, |sizes| sizes.end_raise(plan));
        };
        let _ = spawn_blocking(raise).await;
        self.nodes.caught_up(ino, attributes.version);
    }

    /// A reader gets its pages first and looks at the size afterwards. If it has a short page in
    /// hand, even one that has been dropped, it must not see a greater size.
    async fn outwait_readers(&self, ino: Ino) {
        let began = Instant::now();
        let readers = self.nodes.sizes(ino, |sizes| sizes.readers());
        let mut vigils: Vec<_> = readers.into_iter().map(Vigil::over).collect();
        for _ in 0..READER_LOOKS_MAX {
            vigils.retain_mut(|vigil| !vigil.has_read());
            if vigils.is_empty() {
                return self.nodes.sizes(ino, |sizes| sizes.note_readers_left(began));
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// Returns whether the kernel's size is at most `end`, and otherwise tries to make it so.
    async fn lower_size(&'static self, ino: Ino, end: u64) -> Result<bool> {
        let stat = self.filesystem.stat(ino).await?;
        // One that waits for a page has had its effect, and that page may be this reader's.
        let raisers = self.nodes.sizes(ino, |sizes| sizes.raisers());
        let is_steady = raisers.iter().all(|raiser| raiser.state() == Some('D'));
        let size = timeout(LOOK_PATIENCE, self.own_calls.cached_size(ino)).await;
        if size.ok().flatten().ok_or_else(|| cannot_lower(ino))? <= end {
            return Ok(is_steady);
        }
        if stat.attributes.size <= end {
            let _ = timeout(REFRESH_PATIENCE, self.own_calls.refresh_size(stat)).await;
        }
        Ok(false)
    }
}

/// If the READ was for read-ahead, as most are, the kernel asks once more.
fn cannot_lower(ino: Ino) -> Errno {
    tracing::warn!("a read fails: inode {ino} has shrunk, and the kernel cannot be shown that");
    Errno(libc::EIO)
}
