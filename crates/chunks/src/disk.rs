//! The disk cache, kept off the runtime's threads. Whatever goes wrong with it is only a miss.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use tarn_host::HostRef;
use tarn_host::blocking::Thread;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::timeout;

use crate::slots::{Pace, Scopes, SlotFile};
use crate::span::{SPAN_BYTES, Span, Stretch, is_last};
use crate::tasks::Tasks;

/// Spans waiting to be written. Beyond this they are not cached, rather than hold anybody up.
const BACKLOG_SPANS_MAX: usize = 1024;
const READERS_MAX: usize = 16;
/// A disk that takes longer than this is no better than the store.
const PATIENCE: Duration = Duration::from_millis(250);

pub(crate) struct Disk {
    file: Arc<LazyFile>,
    readers: Arc<Semaphore>,
    backlog: Arc<Semaphore>,
    written: Arc<Notify>,
    writes: mpsc::UnboundedSender<(Vec<(Span, Bytes)>, OwnedSemaphorePermit)>,
}

/// Opened by whichever blocking thread needs it first, so that starting waits for no disk.
struct LazyFile {
    host: HostRef,
    directory: PathBuf,
    bytes_max: u64,
    scopes: Scopes,
    opened: OnceLock<Option<SlotFile>>,
}

impl Disk {
    pub(crate) fn new(
        host: HostRef,
        tasks: &Tasks,
        directory: PathBuf,
        bytes_max: u64,
        scopes: Scopes,
    ) -> Self {
        let file =
            Arc::new(LazyFile { host, directory, bytes_max, scopes, opened: OnceLock::new() });
        let (writes, mut queued) = mpsc::unbounded_channel();
        let disk = Self {
            file: file.clone(),
            readers: Arc::new(Semaphore::new(READERS_MAX)),
            backlog: Arc::new(Semaphore::new(BACKLOG_SPANS_MAX)),
            written: Arc::default(),
            writes,
        };
        let written = disk.written.clone();
        tasks.spawn(async move {
            while let Some((spans, backlog)) = queued.recv().await {
                let file = file.clone();
                if let Some(thread) = Thread::take().await {
                    thread.run(move || file.write(&spans)).await;
                }
                drop(backlog);
                written.notify_waiters();
            }
        });
        disk
    }

    /// Those spans of `stretch` that are cached, in order.
    pub(crate) async fn read(&self, stretch: Stretch) -> Vec<(Span, Bytes)> {
        let read = async {
            let (file, turn) = (self.file.clone(), self.readers.clone().acquire_owned().await);
            // Memory that each reading thread took from its own heap would stay there when it was freed.
            let buffers = Vec::from_iter(
                stretch.spans().map(|span| (span, Vec::with_capacity(SPAN_BYTES as usize))),
            );
            Some(Thread::take().await?.run(move || (file.read(buffers), turn).0).await)
        };
        timeout(PATIENCE, read).await.ok().flatten().unwrap_or_default()
    }

    /// The few spans of `stretch`, if all are cached. That takes no other thread if the kernel has them in memory.
    pub(crate) async fn read_whole(&self, stretch: Stretch) -> Option<Vec<Bytes>> {
        let file = self.file.opened.get()?.as_ref()?;
        if let Some(spans) =
            stretch.spans().map(|span| file.read(span, Vec::new(), Pace::Hurried)).collect()
        {
            return Some(spans);
        }
        let found = Box::pin(self.read(stretch)).await;
        (found.len() as u64 == stretch.len())
            .then(|| found.into_iter().map(|(_, bytes)| bytes).collect())
    }

    /// Queues the spans of `stretch` for writing.
    pub(crate) fn write(&self, stretch: Stretch, spans: &[Bytes]) {
        let count = spans.iter().position(|span| is_last(span)).map_or(spans.len(), |at| at + 1);
        if let Ok(room) = self.backlog.clone().try_acquire_many_owned(count as u32) {
            let spans = stretch.spans().zip(spans[..count].iter().cloned()).collect();
            let _ = self.writes.send((spans, room));
        }
    }

    pub(crate) fn bytes_max(&self) -> u64 {
        self.file.bytes_max
    }

    /// Waits until the backlog is at most half full, unless the disk is too slow to wait for.
    pub(crate) async fn until_room(&self) {
        // It looks rather than queues, since permits that a waiter has gathered would turn writes away.
        let has_room = || self.backlog.available_permits() >= BACKLOG_SPANS_MAX / 2;
        let room = async {
            while !has_room() {
                self.written.notified().await;
            }
        };
        let _ = timeout(PATIENCE, room).await;
    }

    /// Waits until what has been queued is written.
    #[cfg(feature = "testing")]
    pub(crate) async fn settle(&self) {
        let _ = self.backlog.acquire_many(BACKLOG_SPANS_MAX as u32).await;
    }
}

impl LazyFile {
    fn open(&self) -> Option<&SlotFile> {
        let open = || {
            let directory = self.directory.display();
            SlotFile::open(self.host.clone(), &self.directory, self.bytes_max, self.scopes.clone())
                .inspect_err(|error| tracing::warn!(%directory, %error, "caching in memory only"))
                .ok()
        };
        self.opened.get_or_init(open).as_ref()
    }

    fn read(&self, buffers: Vec<(Span, Vec<u8>)>) -> Vec<(Span, Bytes)> {
        let Some(file) = self.open() else { return Vec::new() };
        let mut has_ended = false;
        let read = |(span, buffer)| {
            let bytes =
                if has_ended { Bytes::new() } else { file.read(span, buffer, Pace::Patient)? };
            has_ended = is_last(&bytes);
            Some((span, bytes))
        };
        buffers.into_iter().filter_map(read).collect()
    }

    fn write(&self, spans: &[(Span, Bytes)]) {
        let Some(file) = self.open().filter(|file| file.disk_has_room()) else { return };
        if let Err(error) = spans.iter().try_for_each(|(span, bytes)| file.write(*span, bytes)) {
            tracing::debug!(%error, "cannot write to the disk cache");
        }
    }
}
