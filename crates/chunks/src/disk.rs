//! The disk cache, kept off the runtime's threads. Whatever goes wrong with it is only a miss.

use std::collections::BTreeMap;
use std::iter::successors;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tarn_format::ObjectId;
use tarn_host::HostRef;
use tarn_host::blocking::Thread;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout};

use crate::scopes::{Scope, Scopes};
use crate::slots::{Pace, SlotFile};
use crate::span::{SPAN_BYTES, Span, Stretch, is_last};
use crate::tasks::Tasks;
use crate::turns::Turn;
use crate::window::WINDOW_BYTES_MAX;

/// Spans waiting to be written. Beyond this they are not cached, rather than hold anybody up.
const BACKLOG_SPANS_MAX: usize = 2048;
/// Streams have a backlog of their own, which can take their whole window.
const STREAMED_SPANS_MAX: usize = (WINDOW_BYTES_MAX / SPAN_BYTES) as usize;
const READERS_MAX: usize = 16;
/// A disk that takes longer than this is no better than the store.
const PATIENCE: Duration = Duration::from_millis(250);
/// How often to see whether another mount's turn is over.
const LOOK_INTERVAL: Duration = Duration::from_millis(8);

pub(crate) struct Disk {
    pub(crate) scopes: Scopes,
    file: Arc<LazyFile>,
    readers: Arc<Semaphore>,
    backlog: Arc<Semaphore>,
    streamed_backlog: Arc<Semaphore>,
    /// The spans in either backlog, which reads find there.
    queued: Arc<Mutex<BTreeMap<Span, Bytes>>>,
    written: Arc<Notify>,
    writes: mpsc::UnboundedSender<Write>,
}

type Write = (Destination, Vec<(Span, Bytes)>, OwnedSemaphorePermit);

/// Where spans are to be written, and the turn that ends when they have been.
pub(crate) struct Destination(pub(crate) Scope, pub(crate) Option<Turn>);

/// Opened by whichever blocking thread needs it first, so that starting waits for no disk.
struct LazyFile {
    host: HostRef,
    directory: PathBuf,
    bytes_max: u64,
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
        let file = Arc::new(LazyFile { host, directory, bytes_max, opened: OnceLock::new() });
        let (writes, mut batches) = mpsc::unbounded_channel();
        let disk = Self {
            scopes,
            file: file.clone(),
            readers: Arc::new(Semaphore::new(READERS_MAX)),
            backlog: Arc::new(Semaphore::new(BACKLOG_SPANS_MAX)),
            streamed_backlog: Arc::new(Semaphore::new(STREAMED_SPANS_MAX)),
            queued: Arc::default(),
            written: Arc::default(),
            writes,
        };
        let (queued, written) = (disk.queued.clone(), disk.written.clone());
        let finish = move |(Destination(_, turn), spans, backlog): Write| {
            drop(turn);
            let mut queued = queued.lock();
            spans.iter().for_each(|(span, _)| _ = queued.remove(span));
            drop(backlog);
            written.notify_waiters();
        };
        tasks.spawn(async move {
            while let Some(first) = batches.recv().await {
                let Some(thread) = Thread::take().await else {
                    finish(first);
                    continue;
                };
                let (file, finish) = (file.clone(), finish.clone());
                // The runtime is busiest when most is queued, so the thread does not wait to be given the next.
                let drain = move || {
                    for batch in successors(Some(first), |_| batches.try_recv().ok()) {
                        file.write(batch.0.0, &batch.1);
                        finish(batch);
                    }
                    batches
                };
                batches = thread.run(drain).await;
            }
        });
        disk
    }

    /// Those spans of `stretch` that are cached, in order.
    pub(crate) async fn read(&self, stretch: Stretch) -> Vec<(Span, Bytes)> {
        self.read_among(self.scopes.readable(stretch.object), stretch, || self.queued_of(stretch))
            .await
    }

    /// All the spans of `stretch`, if this very `scope` has them.
    pub(crate) async fn read_in(&self, scope: Scope, stretch: Stretch) -> Option<Vec<Bytes>> {
        match self.read_now(&[scope], stretch) {
            None => {
                whole(stretch, Box::pin(self.read_among(vec![scope], stretch, BTreeMap::new)).await)
            }
            spans => spans,
        }
    }

    async fn read_among(
        &self,
        scopes: Vec<Scope>,
        stretch: Stretch,
        queued: impl FnOnce() -> BTreeMap<Span, Bytes>,
    ) -> Vec<(Span, Bytes)> {
        let read = async {
            let (file, turn) = (self.file.clone(), self.readers.clone().acquire_owned().await);
            let queued = queued();
            // Memory that each reading thread took from its own heap would stay there when it was freed.
            let buffers = Vec::from_iter(
                stretch.spans().map(|span| (span, Vec::with_capacity(SPAN_BYTES as usize))),
            );
            Some(
                Thread::take()
                    .await?
                    .run(move || (file.read(&scopes, buffers, queued), turn).0)
                    .await,
            )
        };
        timeout(PATIENCE, read).await.ok().flatten().unwrap_or_default()
    }

    /// The few spans of `stretch`, if all are cached. That takes no other thread if the kernel has them in memory.
    pub(crate) async fn read_whole(&self, stretch: Stretch) -> Option<Vec<Bytes>> {
        self.opened()?;
        if let Some(spans) = self.read_now(&self.scopes.readable(stretch.object), stretch) {
            return Some(spans);
        }
        whole(stretch, Box::pin(self.read(stretch)).await)
    }

    /// The spans of `stretch`, if the `scopes` have them all, and the kernel has them in memory.
    pub(crate) fn read_now(&self, scopes: &[Scope], stretch: Stretch) -> Option<Vec<Bytes>> {
        let file = self.opened()?;
        stretch.spans().map(|span| file.read(scopes, span, Vec::new(), Pace::Hurried)).collect()
    }

    /// Whether `object` is an ancestor's, which this cache keeps for all the forks here, so that none need keep it in memory.
    pub(crate) fn keeps_in_common(&self, object: ObjectId) -> bool {
        self.opened().is_some() && self.scopes.is_common(object)
    }

    /// How many spans of `stretch` its ancestor's scope has, with those past the end.
    pub(crate) async fn count_common(&self, stretch: Stretch) -> u64 {
        let Some(scope) = self.scopes.of_ancestor(stretch.object) else { return 0 };
        let file = self.file.clone();
        let count = move || {
            let (file, mut has_ended) = (file.open()?, false);
            let is_there = |span: &Span| {
                has_ended
                    || file
                        .length_of(scope, *span)
                        .inspect(|it| has_ended = *it < SPAN_BYTES)
                        .is_some()
            };
            Some(stretch.spans().filter(is_there).count() as u64)
        };
        let count = async {
            let turn = self.readers.clone().acquire_owned().await;
            Thread::take().await?.run(move || (count(), turn).0).await
        };
        timeout(PATIENCE, count).await.ok().flatten().unwrap_or(0)
    }

    /// The turn to fetch `stretch`, if that is an ancestor's.
    pub(crate) fn turn(&self, stretch: Stretch) -> Option<Turn> {
        Some(self.opened()?.turn(self.scopes.of_ancestor(stretch.object)?, stretch))
    }

    /// Waits while another mount is fetching any of `stretch`. Returns whether that has ended by the `deadline`.
    pub(crate) async fn await_others(&self, stretch: Stretch, deadline: Instant) -> bool {
        let turn = self.turn(stretch);
        while Instant::now() < deadline {
            if !turn.as_ref().is_some_and(Turn::is_anothers) {
                return true;
            }
            sleep(LOOK_INTERVAL).await;
        }
        false
    }

    fn opened(&self) -> Option<&SlotFile> {
        self.file.opened.get()?.as_ref()
    }

    /// For what this mount has written itself, or has from a peer.
    pub(crate) fn own(&self) -> Destination {
        Destination(self.scopes.own, None)
    }

    /// Queues the spans of `stretch` for writing.
    pub(crate) fn write(&self, to: Destination, stretch: Stretch, spans: &[Bytes]) {
        self.queue(&self.backlog, to, stretch, spans);
    }

    /// The same for what a stream has fetched.
    pub(crate) fn write_streamed(&self, to: Destination, stretch: Stretch, spans: &[Bytes]) {
        self.queue(&self.streamed_backlog, to, stretch, spans);
    }

    /// How many more bytes streams could queue.
    pub(crate) fn room_for_streams(&self) -> u64 {
        self.streamed_backlog.available_permits() as u64 * SPAN_BYTES
    }

    fn queue(&self, backlog: &Arc<Semaphore>, to: Destination, stretch: Stretch, spans: &[Bytes]) {
        let count = spans.iter().position(|span| is_last(span)).map_or(spans.len(), |at| at + 1);
        if let Ok(room) = backlog.clone().try_acquire_many_owned(count as u32) {
            let spans = Vec::from_iter(stretch.spans().zip(spans[..count].iter().cloned()));
            self.queued.lock().extend(spans.iter().cloned());
            let _ = self.writes.send((to, spans, room));
        }
    }

    fn queued_of(&self, stretch: Stretch) -> BTreeMap<Span, Bytes> {
        let (queued, spans) =
            (self.queued.lock(), stretch.span(stretch.start)..stretch.span(stretch.end));
        queued.range(spans).map(|(span, bytes)| (*span, bytes.clone())).collect()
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
        let _ = self.streamed_backlog.acquire_many(STREAMED_SPANS_MAX as u32).await;
    }
}

fn whole(stretch: Stretch, found: Vec<(Span, Bytes)>) -> Option<Vec<Bytes>> {
    (found.len() as u64 == stretch.len())
        .then(|| found.into_iter().map(|(_, bytes)| bytes).collect())
}

impl LazyFile {
    fn open(&self) -> Option<&SlotFile> {
        let open = || {
            let directory = self.directory.display();
            SlotFile::open(self.host.clone(), &self.directory, self.bytes_max)
                .inspect_err(|error| tracing::warn!(%directory, %error, "caching in memory only"))
                .ok()
        };
        self.opened.get_or_init(open).as_ref()
    }

    fn read(
        &self,
        scopes: &[Scope],
        buffers: Vec<(Span, Vec<u8>)>,
        queued: BTreeMap<Span, Bytes>,
    ) -> Vec<(Span, Bytes)> {
        let Some(file) = self.open() else { return Vec::new() };
        let mut has_ended = false;
        let read = |(span, mut buffer): (Span, Vec<u8>)| {
            let bytes = match queued.get(&span) {
                _ if has_ended => Bytes::new(),
                // It may be a slice of a whole pack.
                Some(bytes) => {
                    buffer.extend_from_slice(bytes);
                    buffer.into_boxed_slice().into()
                }
                None => file.read(scopes, span, buffer, Pace::Patient)?,
            };
            has_ended = is_last(&bytes);
            Some((span, bytes))
        };
        buffers.into_iter().filter_map(read).collect()
    }

    fn write(&self, scope: Scope, spans: &[(Span, Bytes)]) {
        if let Some(Err(error)) = self.open().map(|file| file.write(scope, spans)) {
            tracing::debug!(%error, "cannot write to the disk cache");
        }
    }
}
