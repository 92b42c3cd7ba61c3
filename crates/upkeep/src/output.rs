//! The new objects of one pass: their names, the packing of frames, and uploads side by side.

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::RemoteHandle;
use parking_lot::Mutex;
use tarn_chunks::Reader;
use tarn_format::{Change, Epoch, Framing, Key, ObjectId, PackBuilder, Place, Run, Value};
use tarn_host::HostRef;
use tarn_index::RunWriter;
use tarn_store::{Created, Store, Urgency};

use crate::UpkeepError;
use crate::policy::PACK_BYTES;

/// Each pass is given this many numbers for its runs. Those it leaves unused are the gap that tells
/// its [level](tarn_index::levels) from the next.
const RUN_NUMBERS_PER_PASS: u64 = 1 << 16;

/// Where one epoch's objects go.
pub struct Destination {
    pub(crate) host: HostRef,
    pub(crate) store: Store,
    framing: Framing,
    pub(crate) epoch: Epoch,
    cache: Option<Reader>,
    next_pack: AtomicU64,
    next_run: AtomicU64,
    /// Names that were given to passes that never produced a result.
    pub(crate) abandoned: Mutex<BTreeSet<ObjectId>>,
}

impl Destination {
    /// Objects named after `epoch`, which are also put in `cache` as they are stored.
    pub fn new(
        host: HostRef,
        store: Store,
        framing: Framing,
        epoch: Epoch,
        cache: Option<Reader>,
    ) -> Arc<Self> {
        // Every import is epoch 0, and must keep clear of what a killed one left behind.
        let first = host.random() >> 32;
        let (next_pack, next_run, abandoned) = (first.into(), first.into(), Mutex::default());
        Arc::new(Self { host, store, framing, epoch, cache, next_pack, next_run, abandoned })
    }

    async fn put(self: Arc<Self>, object: ObjectId, body: Bytes) -> Result<(), UpkeepError> {
        let key = object.to_string();
        if self.store.create(&key, body.clone(), Urgency::Background).await? != Created::Won {
            return Err(UpkeepError::NameTaken(object));
        }
        if let Some(cache) = &self.cache {
            cache.remember(object, body);
        }
        Ok(())
    }
}

/// What one pass writes: frames, then `close_packs`, then entries, then `flush`, then `keep`.
///
/// If it is dropped before `keep`, its objects are abandoned and a later compaction collects them.
pub struct Output {
    destination: Arc<Destination>,
    uploads_max: usize,
    uploads: VecDeque<RemoteHandle<Result<(), UpkeepError>>>,
    named: Vec<ObjectId>,
    open_pack: Option<PackBuilder>,
    packs: Vec<(ObjectId, u64)>,
    first_run: u64,
    open_run: Option<(ObjectId, RunWriter)>,
    runs: Vec<Run>,
}

impl Output {
    /// Starts a pass that holds at most `uploads_max` objects in memory while they are sent.
    pub fn new(destination: &Arc<Destination>, uploads_max: usize) -> Self {
        Self {
            destination: destination.clone(),
            uploads_max,
            uploads: VecDeque::new(),
            named: Vec::new(),
            open_pack: None,
            packs: Vec::new(),
            first_run: destination.next_run.fetch_add(RUN_NUMBERS_PER_PASS, Ordering::Relaxed),
            open_run: None,
            runs: Vec::new(),
        }
    }

    /// Adds a chunk's frame to a pack, and says where it will be.
    pub async fn push_frame(&mut self, frame: &[u8]) -> Result<Place, UpkeepError> {
        let pack = self.open_pack.get_or_insert_with(|| {
            let number = self.destination.next_pack.fetch_add(1, Ordering::Relaxed);
            let object = ObjectId::Repack { epoch: self.destination.epoch, number };
            self.named.push(object);
            PackBuilder::new(object)
        });
        let place = pack.push(frame);
        if pack.size() >= PACK_BYTES {
            self.close_pack().await?;
        }
        Ok(place)
    }

    /// Sends the last pack on its way, and gives the pack table's entries for them all.
    pub async fn close_packs(&mut self) -> Result<Vec<Change>, UpkeepError> {
        self.close_pack().await?;
        let entry = |&(object, size): &(_, u64)| (Key::pack(object), Some(size.encode()));
        Ok(self.packs.iter().map(entry).collect())
    }

    /// The size of the packs that have been closed.
    pub fn packed_bytes(&self) -> u64 {
        self.packs.iter().map(|(_, size)| size).sum()
    }

    /// Adds a value to the new runs, or a tombstone for `None`. Keys must come in rising order.
    pub async fn push_entry(&mut self, key: &Key, value: Option<&[u8]>) -> Result<(), UpkeepError> {
        let (_, writer) = self.open_run.get_or_insert_with(|| {
            let number = self.first_run + self.runs.len() as u64;
            let object = ObjectId::Run { epoch: self.destination.epoch, number };
            self.named.push(object);
            (object, RunWriter::new(&self.destination.framing, object))
        });
        writer.push(key, value);
        if writer.is_full() {
            // A full run is several times as large as a pack, so only one is sent at a time.
            self.wait_until_uploading(0).await?;
            self.close_run().await?;
        }
        Ok(())
    }

    /// Waits until everything is in the store, and gives the new runs in the order of their keys.
    pub async fn flush(&mut self) -> Result<Vec<Run>, UpkeepError> {
        assert!(self.open_pack.is_none(), "the runs were written without their pack table");
        self.close_run().await?;
        self.wait_until_uploading(0).await?;
        Ok(self.runs.clone())
    }

    /// Waits for the uploads of a pass that has failed. One that was broken off could land after its volume has been destroyed.
    pub async fn abandon(mut self) {
        while self.wait_until_uploading(0).await.is_err() {}
    }

    /// Hands the objects over to a manifest that may be committed.
    pub fn keep(mut self) {
        self.named.clear();
    }

    async fn close_pack(&mut self) -> Result<(), UpkeepError> {
        if let Some((object, body)) = self.open_pack.take().map(PackBuilder::finish) {
            self.wait_until_uploading(self.uploads_max - 1).await?;
            self.packs.push((object, body.len() as u64));
            self.upload(object, body);
        }
        Ok(())
    }

    async fn close_run(&mut self) -> Result<(), UpkeepError> {
        let Some((object, writer)) = self.open_run.take() else { return Ok(()) };
        let finished = writer.finish().map_err(|why| UpkeepError::Unreadable(object, why))?;
        if let Some((run, body)) = finished {
            // One more than packs may have, so that a pass's last run goes out beside them.
            self.wait_until_uploading(self.uploads_max).await?;
            self.runs.push(run);
            self.upload(object, body);
        }
        Ok(())
    }

    fn upload(&mut self, object: ObjectId, body: Bytes) {
        let (upload, handle) = self.destination.clone().put(object, body).remote_handle();
        self.destination.host.spawn(upload.boxed());
        self.uploads.push_back(handle);
    }

    async fn wait_until_uploading(&mut self, count: usize) -> Result<(), UpkeepError> {
        while self.uploads.len() > count
            && let Some(oldest) = self.uploads.pop_front()
        {
            oldest.await?;
        }
        Ok(())
    }
}

impl Drop for Output {
    fn drop(&mut self) {
        self.destination.abandoned.lock().extend(mem::take(&mut self.named));
    }
}
