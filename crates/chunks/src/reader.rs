//! Frames by place: checked, decoded and cached.

mod resume;
mod small_files;

use std::collections::BTreeSet;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{Either, OptionFuture};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tarn_format::{ChunkId, Damaged, Epoch, Framing, Identity, ObjectId, Place, WriterId};
use tarn_host::{HostRef, Network};
use tarn_store::{Store, Urgency};
use tokio::sync::Semaphore;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

use self::small_files::Waits;
use crate::decoded::Decoded;
use crate::disk::Disk;
use crate::fetcher::{Fetcher, Origin, Route};
use crate::hint::{Collector, Guide, Recorder};
use crate::peeks::{self, Peeks};
use crate::peers::Peers;
use crate::read_ahead::{Advice, ReadAhead, is_large};
use crate::scopes::Scopes;
use crate::sources::Sources;
use crate::span::{SPAN_BYTES, Stretch};
use crate::tasks::Tasks;
use crate::{CacheConfig, Counters, Peer, ReadError, peer_server};

/// How chunks that are wanted all at once are gathered into requests.
const GATHERED_GAP_SPANS: u64 = 4;
const GATHERED_SPANS_MAX: u64 = 32;
const GATHERED_REQUESTS_MAX: usize = 32;
/// Readers overtake the queue for the processors, so without a bound it would come to hold all that they read.
const DECODES_AHEAD_MAX: usize = 16;

/// One mount's reader. Cheap to clone.
#[derive(Clone)]
pub struct Reader {
    shared: Arc<Shared>,
    _running: Arc<DropGuard>,
}

/// What background tasks may hold without keeping themselves running.
struct Shared {
    host: HostRef,
    framing: Framing,
    fetcher: Arc<Fetcher>,
    decoded: Mutex<Decoded>,
    decodes_ahead: Arc<Semaphore>,
    peeks: Peeks,
    read_ahead: Mutex<ReadAhead>,
    recorder: Mutex<Recorder>,
    collector: Mutex<Collector>,
    guide: Mutex<Guide>,
    /// Cancelled, and taken away, once `guide` has been loaded.
    hint_on_its_way: Mutex<Option<CancellationToken>>,
    waits: Waits,
    tasks: Tasks,
}

impl Reader {
    /// A reader for the volume of `framing`. Given a network, it also serves its peers until it is dropped.
    pub fn new(
        host: HostRef,
        store: Store,
        network: Option<Arc<dyn Network>>,
        framing: Framing,
        cache: CacheConfig,
    ) -> Self {
        let (tasks, running) = Tasks::new(host.clone());
        let decoded_bytes = cache.memory_bytes / 4;
        let span_bytes = cache.memory_bytes - decoded_bytes;
        let disk = cache.disk.map(|(directory, bytes)| {
            Disk::new(
                host.clone(),
                &tasks,
                directory,
                bytes,
                Scopes::new(store.clone(), framing.volume()),
            )
        });
        let peers = network.clone().map(|network| Peers::new(host.clone(), network));
        let sources = Sources { store, peers, counters: Arc::default() };
        let fetcher = Arc::new(Fetcher::new(tasks.clone(), sources, disk, span_bytes));
        if let Some(network) = network {
            tasks.spawn(peer_server::serve(tasks.clone(), network, fetcher.clone()));
        }
        let shared = Shared {
            fetcher,
            decoded: Mutex::new(Decoded::new(decoded_bytes)),
            decodes_ahead: Arc::new(Semaphore::new(DECODES_AHEAD_MAX)),
            peeks: Peeks::new(framing.clone()),
            read_ahead: Mutex::default(),
            recorder: Mutex::new(Recorder::new(host.random() as u8)),
            collector: Mutex::default(),
            guide: Mutex::default(),
            hint_on_its_way: Mutex::default(),
            waits: Waits::new(),
            framing,
            tasks,
            host,
        };
        Self { shared: Arc::new(shared), _running: Arc::new(running) }
    }

    /// That of the volume that it reads.
    pub fn framing(&self) -> &Framing {
        &self.shared.framing
    }

    /// What it has done so far.
    pub fn counters(&self) -> Counters {
        *self.shared.fetcher.counters.lock()
    }

    /// Says who the live mounts are, this one (`me`) included.
    pub fn set_peers(&self, me: WriterId, steward: WriterId, peers: Vec<Peer>) {
        if let Some(known) = &self.shared.fetcher.sources.peers {
            known.set_members(me, steward, peers);
        }
    }

    /// Says which epoch the steward's is, and so which packs it is likely to have in its cache.
    pub fn set_epoch(&self, epoch: Epoch) {
        if let Some(peers) = &self.shared.fetcher.sources.peers {
            peers.set_epoch(epoch);
        }
    }

    /// The checked content of a chunk.
    pub async fn chunk(&self, id: ChunkId, place: Place) -> Result<Bytes, ReadError> {
        // What lies beside it in a segment is whatever happened to be committed at the same time.
        let has_kin = !matches!(place.object, ObjectId::Segment { .. });
        self.content(id, place, has_kin).await
    }

    /// The same for a chunk that is only part of its file. If it is small, the file was written a
    /// little at a time, as a log is, and a reader wants little of what was stored along with it.
    pub async fn fragment(&self, id: ChunkId, place: Place) -> Result<Bytes, ReadError> {
        self.content(id, place, false).await
    }

    /// The bytes `wanted` of such a chunk, for a reader that is unlikely to go on to the rest. `None` if it is too short.
    pub async fn peek(
        &self,
        id: ChunkId,
        place: Place,
        wanted: Range<u32>,
    ) -> Result<Option<Bytes>, ReadError> {
        let Shared { fetcher, peeks, .. } = &*self.shared;
        let disk = fetcher.disk.as_ref().filter(|_| !self.shared.has_decoded(id, place));
        if let Some(disk) = disk
            && let Some(bytes) = match peeks.read(disk, id, place, wanted.clone()).await {
                None => {
                    peeks::read_common(disk, &self.shared.framing, id, place, wanted.clone()).await
                }
                found => found,
            }
        {
            let mut counters = fetcher.counters.lock();
            counters.note_read(Place { length: bytes.len() as u32, ..place }, false);
            counters.bytes_from_disk += bytes.len() as u64;
            return Ok(Some(bytes));
        }
        let unpacking =
            disk.map(|disk| peeks::unpack_common(disk, &self.shared.framing, id, place));
        let content = match OptionFuture::from(unpacking).await.flatten() {
            Some(content) => {
                self.shared.recorder.lock().record(id, place, &self.shared.host);
                self.shared.keep_decoded(id, place, content.clone());
                content
            }
            None => {
                let content = self.fragment(id, place).await?;
                disk.inspect(|disk| peeks.unpack(disk, id, place, &content));
                content
            }
        };
        Ok(content.get(wanted.start as usize..wanted.end as usize).map(|it| content.slice_ref(it)))
    }

    async fn content(&self, id: ChunkId, place: Place, has_kin: bool) -> Result<Bytes, ReadError> {
        self.shared.recorder.lock().record(id, place, &self.shared.tasks.host);
        if let Some(content) = self.shared.decoded.lock().get(id, place) {
            return Ok(content);
        }
        let read = async || match self.read_copy(id, place).await? {
            Some(content) => Ok(content),
            None if has_kin => self.read_chunk(id, place).await,
            None => self.read_alone(id, place).await,
        };
        let content = match self.shared.hint_on_its_way.lock().clone() {
            None => Either::Left(read()),
            // A resume's first read can overtake the hint's table, whose copies may be nearer.
            Some(arrival) => Either::Right(Box::pin(async move {
                match arrival.run_until_cancelled(read()).await {
                    Some(outcome) => outcome,
                    None => read().await,
                }
            })),
        };
        let content = content.await?;
        self.shared.keep_decoded(id, place, content.clone());
        Ok(content)
    }

    /// Starts fetching the chunks that a stream is likely to read soon.
    pub fn prefetch(&self, chunks: impl IntoIterator<Item = (ChunkId, Place)>) {
        let lacking =
            chunks.into_iter().filter(|(id, place)| !self.shared.has_decoded(*id, *place));
        let places = BTreeSet::from_iter(lacking.map(|(_, place)| place));
        self.shared.fetcher.stream(places.into_iter().collect());
    }

    /// How many bytes all streams together should fetch ahead.
    pub fn window_bytes(&self) -> u64 {
        self.shared.fetcher.window_bytes()
    }

    /// Starts decoding a chunk that has been prefetched and is about to be read, so that its reader need not.
    /// It does nothing while enough others are being decoded so.
    pub fn decode_ahead(&self, id: ChunkId, place: Place) {
        let (shared, stretch) = (self.shared.clone(), Stretch::covering(place));
        let streamed = shared.fetcher.streamed(place);
        if u64::from(place.length) < SPAN_BYTES
            || shared.has_decoded(id, place)
            || streamed.is_none()
                && shared.fetcher.lacks(stretch)
                && !shared.fetcher.is_common(place.object)
        {
            return;
        }
        let Ok(permit) = shared.decodes_ahead.clone().try_acquire_owned() else { return };
        let claim = |()| {
            shared.fetcher.claim(stretch, &Advice::only(stretch), Urgency::Guess, Route::Shared)
        };
        let frame = streamed.ok_or(()).map_err(claim);
        // A failure is left for the read that meets it.
        self.shared.tasks.spawn(async move {
            let frame = match frame {
                Ok(frame) => frame,
                Err(claim) => match claim.arrival().await {
                    Ok(spans) => shared.frame_in(&spans, place),
                    Err(_) => return,
                },
            };
            let identity = Identity::Chunk(id);
            let framing = shared.framing.clone();
            let decode = move || framing.decode(identity, &frame);
            if let Ok(content) = shared.host.compute(decode).await
                && !shared.has_decoded(id, place)
            {
                shared.fetcher.counters.lock().note_read(place, true);
                shared.keep_decoded(id, place, content);
            }
            drop(permit);
        });
    }

    /// Starts fetching the first `length` bytes of an object whose frames are not yet known.
    pub fn prefetch_start(&self, object: ObjectId, length: u32) {
        self.shared.fetcher.prefetch(Stretch::covering(Place { object, offset: 0, length }));
    }

    /// The checked frames of chunks, still encoded, in the order asked: for moving them.
    pub async fn frames(
        &self,
        chunks: &[(ChunkId, Place)],
        urgency: Urgency,
    ) -> Result<Vec<Bytes>, ReadError> {
        let mut frames = vec![Bytes::new(); chunks.len()];
        let mut arrivals = pin!(self.gather(chunks, urgency));
        while let Some(arrival) = arrivals.try_next().await? {
            arrival.into_iter().for_each(|(position, frame)| frames[position] = frame);
        }
        Ok(frames)
    }

    /// The checked content of the metadata frame (`Identity::Block`) at `place`.
    pub async fn block(&self, place: Place, urgency: Urgency) -> Result<Bytes, ReadError> {
        let advice = self.shared.read_ahead.lock().advise(place);
        let identity = Identity::Block(place.object, place.offset);
        self.shared.decode(identity, place, advice, urgency, Route::Shared).await
    }

    /// Caches the whole body of an object that this mount has just stored or fetched.
    pub fn remember(&self, object: ObjectId, body: Bytes) {
        self.shared.fetcher.keep(Stretch::whole(object, &body), &body, Origin::Mount);
    }

    /// The same, without pushing anything out of memory.
    pub fn remember_on_disk(&self, object: ObjectId, body: Bytes) {
        if let Some(disk) = &self.shared.fetcher.disk {
            let stretch = Stretch::whole(object, &body);
            disk.write(disk.own(), stretch, &stretch.slice(&body));
        }
    }

    /// Lets go of the decoded chunks that the disk cache keeps for every fork.
    pub fn shed_inherited(&self) {
        self.shared.decoded.lock().clear_inherited();
    }

    /// Empties the caches in memory. The one on disk stays.
    pub fn shed_memory(&self) {
        self.shared.decoded.lock().clear();
        self.shared.peeks.clear();
        self.shared.recorder.lock().forget_seen();
        *self.shared.read_ahead.lock() = ReadAhead::default();
        self.shared.fetcher.shed_memory();
    }

    /// Waits until the disk cache has caught up, so that a test knows what it holds.
    #[cfg(feature = "testing")]
    pub async fn settle(&self) {
        if let Some(disk) = &self.shared.fetcher.disk {
            disk.settle().await;
        }
    }

    async fn read_chunk(&self, id: ChunkId, place: Place) -> Result<Bytes, ReadError> {
        let advice = self.shared.read_ahead.lock().advise(place);
        let identity = Identity::Chunk(id);
        self.shared.decode(identity, place, advice, Urgency::Foreground, Route::Shared).await
    }

    /// A small chunk without its neighbours, if its author is there to ask. Guessing pays where a
    /// miss costs a trip to the store, but here it would only load the author's network.
    async fn read_alone(&self, id: ChunkId, place: Place) -> Result<Bytes, ReadError> {
        let Shared { fetcher, framing, .. } = &*self.shared;
        let stretch = Stretch::covering(place);
        let is_worth_asking = u64::from(place.length) < SPAN_BYTES && fetcher.lacks(stretch);
        let peers = fetcher.sources.peers.as_ref().filter(|_| is_worth_asking);
        let Some(author) = peers.and_then(|peers| peers.author_of(place.object)) else {
            return self.read_chunk(id, place).await;
        };
        let identity = Identity::Chunk(id);
        let frame = fetcher.sources.read_excerpt(&author, place).await;
        if let Some(content) = frame.and_then(|frame| framing.decode(identity, &frame).ok()) {
            fetcher.counters.lock().note_read(place, false);
            return Ok(content);
        }
        let advice = Advice::only(stretch);
        self.shared.decode(identity, place, advice, Urgency::Foreground, Route::Direct).await
    }

    /// The chunk out of the hint, if that has it. A hint that fails is not tried again.
    async fn read_copy(&self, id: ChunkId, place: Place) -> Result<Option<Bytes>, ReadError> {
        let Some(copy) = self.consult_hint(id, place) else { return Ok(None) };
        match self.read_chunk(id, copy).await {
            Ok(content) => {
                self.shared.fetcher.counters.lock().hinted += 1;
                Ok(Some(content))
            }
            Err(ReadError::Missing(_) | ReadError::Damaged(..)) => {
                *self.shared.guide.lock() = Guide::default();
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// Checked frames with their positions in `chunks`, a request's worth at a time, in any order.
    fn gather<'a>(
        &'a self,
        chunks: &'a [(ChunkId, Place)],
        urgency: Urgency,
    ) -> impl Stream<Item = Result<Vec<(usize, Bytes)>, ReadError>> + 'a {
        let Shared { fetcher, framing, .. } = &*self.shared;
        let read = move |(stretch, held): (Stretch, Vec<usize>)| async move {
            let claim = fetcher.claim(stretch, &Advice::only(stretch), urgency, Route::Shared);
            let spans = fetcher.wait(claim).await?;
            let mut frames = Vec::with_capacity(held.len());
            for position in held {
                let (id, place) = chunks[position];
                let check =
                    |frame: Bytes| framing.verify(Identity::Chunk(id), &frame).map(|()| frame);
                let frame = stretch.extract(&spans, place);
                frames.push((position, self.shared.check(frame, place, urgency, check).await?));
            }
            Ok(frames)
        };
        let places: Vec<_> = chunks.iter().map(|(_, place)| *place).collect();
        let stretches = Stretch::gather(&places, GATHERED_GAP_SPANS, GATHERED_SPANS_MAX);
        stream::iter(stretches).map(read).buffer_unordered(GATHERED_REQUESTS_MAX)
    }
}

impl Shared {
    fn has_decoded(&self, id: ChunkId, place: Place) -> bool {
        self.decoded.lock().has(id, place)
    }

    fn keep_decoded(&self, id: ChunkId, place: Place, content: Bytes) {
        if is_large(place) {
            // What a stream has consumed must leave the cache before what was fetched ahead of it.
            // Its last span is also the next chunk's first.
            let stretch = Stretch::covering(place);
            self.fetcher.demote(Stretch { end: stretch.end - 1, ..stretch });
        }
        self.peeks.note(id, place, &content);
        let is_inherited = self.fetcher.is_common(place.object);
        self.decoded.lock().insert(id, place, content, is_inherited);
        self.fetcher.release(place);
    }

    /// The frame at `place`, given the spans that cover it.
    fn frame_in(&self, spans: &[Bytes], place: Place) -> Bytes {
        self.fetcher
            .streamed(place)
            .unwrap_or_else(|| Stretch::covering(place).extract(spans, place))
    }

    async fn decode(
        &self,
        identity: Identity,
        place: Place,
        advice: Advice,
        urgency: Urgency,
        route: Route,
    ) -> Result<Bytes, ReadError> {
        let (fetcher, stretch) = (&self.fetcher, Stretch::covering(place));
        let decode = |frame| self.framing.decode(identity, &frame);
        let common = || Some(stretch.extract(&fetcher.read_common(stretch)?, place));
        if let Some(frame) = fetcher.streamed(place).or_else(common) {
            fetcher.counters.lock().note_read(place, true);
            return self.check(frame, place, urgency, decode).await;
        }
        let claim = fetcher.claim(stretch, &advice, urgency, route);
        fetcher.counters.lock().note_read(place, claim.is_ready());
        let asked_at = claim.has_asked().then(Instant::now);
        let frame = self.frame_in(&fetcher.wait(claim).await?, place);
        let waited = asked_at.map(|at| at.elapsed());
        if let Some(waited) = waited {
            tracing::trace!(?waited, object = %place.object, place.offset, place.length, "a read missed");
        }
        self.waits.note(place, waited);
        self.check(frame, place, urgency, decode).await
    }

    /// Applies `check` to `frame`, and if that fails, to the store's own copy.
    async fn check(
        &self,
        frame: Bytes,
        place: Place,
        urgency: Urgency,
        check: impl Fn(Bytes) -> Result<Bytes, Damaged>,
    ) -> Result<Bytes, ReadError> {
        if let Ok(checked) = check(frame) {
            return Ok(checked);
        }
        let (fetcher, stretch) = (&self.fetcher, Stretch::covering(place));
        fetcher.counters.lock().refetches += 1;
        let spans = fetcher.refetch(stretch, urgency).await?;
        check(stretch.extract(&spans, place)).map_err(|why| ReadError::Damaged(place.object, why))
    }
}

// What becomes of each field under an heir. All are named, so that a new one cannot be forgotten.
const _: fn(Shared) = |it| {
    let Shared {
        // They are made afresh.
        host: _,
        framing: _,
        decodes_ahead: _,
        fetcher: _,
        waits: _,
        tasks: _,
        // They only save time.
        decoded: _,
        peeks: _,
        read_ahead: _,
        recorder: _,
        collector: _,
        guide: _,
        hint_on_its_way: _,
    } = it;
};
