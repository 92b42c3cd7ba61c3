//! Uploading staged bytes as packs while a large file is still being written.
//!
//! That bounds memory, and leaves little for close to wait for. Nothing refers to these packs
//! until the commit, so a crash leaves the file as it was.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::fs::File;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tarn_coordination::{Began, ChunkSource, LaneRoom, Timing};
use tarn_format::{Framing, Ino, Key, ObjectId, PackBuilder, Place};
use tarn_host::Moment;
use tarn_store::{Created, Store, Urgency};
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::time::{sleep, timeout};

use crate::context::Context;
use crate::error::require;
use crate::open::OpenFile;
use crate::parking::{Parked, Parking};
use crate::spilled::{MemoryShare, MemoryUse, Spilled, SpilledBytes, Upload};
use crate::staged::Staged;
use crate::{Cause, Io, Result};

const PACK_BYTES: usize = 4 << 20;
/// A pack takes about a tenth of a second, so this sets the rate of a large write, and its memory.
const UPLOADS_AT_ONCE: usize = 20;
/// A file's later packs are cached on disk alone, which leaves room for those in flight.
const PACKS_KEPT_IN_MEMORY: usize = 4;
/// A file spills when it has this much in memory.
const FILE_MEMORY_MAX: usize = 8 << 20;
/// Once all files together have this much, each spills much sooner.
const TOTAL_MEMORY_HIGH: usize = 48 << 20;
const SPILL_BYTES_MIN: usize = 64 << 10;
/// With this much, a write also spills the largest files, however small and whoever has them open.
const TOTAL_MEMORY_MAX: usize = 64 << 20;
/// The files are sorted again once one in so many has been spilled.
const SORTED_SHARE: usize = 16;
/// Files spill sooner, too, once this much is waiting for its turn to be uploaded.
const WAITING_BYTES_HIGH: usize = 128 << 20;
/// With this much waiting, so do the writes to every file.
const WAITING_BYTES_MAX: usize = 192 << 20;
/// Small files that fill the memory are uploaded at the request of others, and slowly, as each takes
/// a turn. So once the files hold this much, far less may be waiting.
const TOTAL_MEMORY_CROWDED: usize = 60 << 20;
const CROWDED_WAITING_BYTES_MAX: usize = 8 << 20;

/// How long an upload that has failed waits before it is sent again.
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const OUTAGE_STEP: Duration = Duration::from_millis(100);

/// Bounds the memory of staged writes by uploading them.
pub(crate) struct Spiller {
    context: Arc<Context>,
    store: Store,
    uploads: Arc<Semaphore>,
    usage: Arc<MemoryUse>,
    /// When the first upload was sent that has failed since one last ended.
    failing_since: Arc<Mutex<Option<Moment>>>,
    parking: OnceLock<Arc<Parking>>,
    largest: Mutex<VecDeque<Ino>>,
}

impl Spiller {
    pub(crate) fn new(context: Arc<Context>, store: Store) -> Self {
        Self {
            context,
            store,
            uploads: Arc::new(Semaphore::new(UPLOADS_AT_ONCE)),
            usage: Arc::default(),
            failing_since: Arc::default(),
            parking: OnceLock::new(),
            largest: Mutex::default(),
        }
    }

    pub(crate) fn park_in(&self, file: File) {
        self.parking.get_or_init(|| Parking::new(file));
    }

    /// Puts `content` on the cache's disk, if that can take it.
    pub(crate) fn park(&self, content: &[u8]) -> Option<Parked> {
        self.parking.get()?.park(content)
    }

    /// Spills `file` if it holds too much. The caller has its turn.
    pub(crate) fn bound_memory(&self, file: &OpenFile) -> Result<()> {
        let bytes = self.account(&mut file.staged.lock());
        let total = self.usage.bytes.load(Ordering::Relaxed);
        let is_tight = total > TOTAL_MEMORY_HIGH || self.are_more_waiting_than(WAITING_BYTES_HIGH);
        if bytes >= if is_tight { SPILL_BYTES_MIN } else { FILE_MEMORY_MAX } {
            self.spill(file)?;
            self.give_up_unused(file);
        } else if total > TOTAL_MEMORY_MAX {
            self.spill_largest(file)?;
        }
        Ok(())
    }

    /// Spills the files that hold the most, which frees at least as much as `own` holds. The caller
    /// has the turn of that one. Any other whose turn is taken is passed over.
    fn spill_largest(&self, own: &OpenFile) -> Result<()> {
        let (mut freed, needed) = (0, own.staged.lock().memory_bytes());
        for file in self.next_largest().iter().filter_map(|ino| self.context.open.file(*ino)) {
            let turn = (file.ino != own.ino).then(|| file.turn.try_lock());
            if turn.as_ref().is_none_or(|it| it.is_ok()) {
                freed += file.staged.lock().memory_bytes();
                self.spill(&file)?;
                self.give_up_unused(&file);
            }
        }
        if freed < needed {
            self.spill(own)?;
            self.give_up_unused(own);
        }
        Ok(())
    }

    /// A few of the files that held the most when they were last sorted. To sort them all for each few would take time that
    /// grows with the square of their number.
    fn next_largest(&self) -> Vec<Ino> {
        let mut largest = self.largest.lock();
        if largest.is_empty() {
            let mut files = self.context.open.written();
            files.sort_by_cached_key(|file| Reverse(file.staged.lock().memory_bytes()));
            files.truncate(UPLOADS_AT_ONCE.max(files.len() / SORTED_SHARE));
            largest.extend(files.iter().map(|file| file.ino));
        }
        let count = largest.len().min(UPLOADS_AT_ONCE);
        largest.drain(..count).collect()
    }

    /// Starts uploading all that `file` has in memory. The caller has its turn.
    pub(crate) fn spill(&self, file: &OpenFile) -> Result<()> {
        // Names come first, since a transaction may be waiting for `staged` with the mount locked.
        let (pieces, bytes) = {
            let staged = file.staged.lock();
            (
                staged.positioned.memory_pieces() + staged.appended.memory_pieces(),
                staged.memory_bytes(),
            )
        };
        let mut ids = (0..pieces)
            .map(|_| self.context.mount.new_chunk_id())
            .collect::<Result<Vec<_>, _>>()?
            .into_iter();
        let names = (0..bytes.div_ceil(PACK_BYTES))
            .map(|_| self.context.mount.new_pack_id())
            .collect::<Result<Vec<_>, _>>()?;

        let mut packs = vec![Vec::new(); names.len()];
        let mut filled = 0;
        let mut add_chunk = |bytes: Vec<u8>| {
            let pack = &mut packs[filled / PACK_BYTES];
            filled += bytes.len();
            let id = ids.next().expect("each piece was given a name");
            let chunk =
                Arc::new(Spilled { id, bytes: Mutex::new(SpilledBytes::Raw(bytes.into())) });
            pack.push(chunk.clone());
            chunk
        };
        {
            let mut staged = file.staged.lock();
            staged.positioned.spill(&mut add_chunk);
            staged.appended.spill(&mut add_chunk);
            self.account(&mut staged);
        }
        for (pack, chunks) in names.into_iter().zip(packs).filter(|(_, chunks)| !chunks.is_empty())
        {
            let upload = self.start(file, pack, chunks);
            file.staged.lock().uploads.push(upload);
        }
        Ok(())
    }

    /// Hands over to upkeep the packs of `file` that have been wholly overwritten, since its commit may never come.
    /// The caller has its turn, and has prepared no commit.
    fn give_up_unused(&self, file: &OpenFile) {
        let (mut staged, mut unused) = (file.staged.lock(), Vec::new());
        // To look at every spill would take time that grows with the square of the file's size.
        if staged.uploads.len() <= staged.uploads_kept + staged.uploads_kept / 8 {
            return;
        }
        staged
            .uploads
            .retain(|it| it.unused_bytes().inspect(|size| unused.push((it.pack, *size))).is_none());
        staged.uploads_kept = staged.uploads.len();
        if unused.is_empty() {
            return;
        }
        let (context, life) = (self.context.clone(), staged.life);
        drop(staged);
        let hand_over = async move {
            let entered = context.change(|transaction, _| {
                require(!transaction.has_lapsed_since(life), Cause::Lapsed)?;
                for (pack, size) in &unused {
                    transaction.put(Key::pack(*pack), size);
                    transaction.note_freed(*size);
                }
                Ok(())
            });
            if let Err(error) = entered.await {
                tracing::info!(?error, "some unused packs will stay until this mount has left");
            }
        };
        self.context.host.spawn(hand_over.boxed());
    }

    /// Room in the lanes for a commit with so many `bytes` in memory, or `None` if those must be spilled.
    pub(crate) async fn room_in_lanes(&self, bytes: usize) -> Option<LaneRoom> {
        let is_uploading = self.uploads.available_permits() < UPLOADS_AT_ONCE;
        self.context.mount.room_in_lanes(bytes, is_uploading).await
    }

    /// Waits for an upload, or for its turn. That fails once packs have been failing for as long as an
    /// operation may wait, but not for a store that is only slow. The uploads go on regardless.
    pub(crate) async fn wait_for<T>(&self, upload: impl Future<Output = T>) -> Result<T> {
        let mut upload = pin!(upload);
        let began = Began::current().map_or_else(|| self.context.host.now(), Began::moment);
        let mut left = Duration::MAX;
        loop {
            if let Ok(outcome) = timeout(left.min(RETRY_PAUSE), &mut upload).await {
                return Ok(outcome);
            }
            let (now, failing_since) = (self.context.host.now(), *self.failing_since.lock());
            // The commit may have waited for room in the lanes before it sent anything.
            let failed_for = failing_since.map(|since| now - since + Timing::ROOM_PATIENCE);
            let waited = failed_for.unwrap_or_default().min(now - began);
            left = Timing::OPERATION_DEADLINE.saturating_sub(waited);
            if left.is_zero() {
                self.context.mount.note_giving_up();
                return Err(Io(Cause::Unreachable));
            }
        }
    }

    /// Waits until more may be staged in `file`: until its own uploads have had their turn, and all others
    /// too if they hold too much memory. This comes before a write, so that one which fails stages nothing.
    pub(crate) async fn admit(&self, file: &OpenFile) -> Result<()> {
        let last = file.staged.lock().uploads.last().map(|upload| upload.started.clone());
        let own = last.filter(|started| started.peek().is_none());
        if own.is_none() && !self.is_full() {
            return Ok(());
        }
        let turn = async {
            match own {
                Some(started) => started.await,
                // Turns are given in order.
                None => drop(self.uploads.acquire().await),
            }
        };
        Box::pin(self.wait_for(turn)).await
    }

    /// The same for a mapping's stores. Those do not wait out an outage, unless memory is full as they cannot be parked.
    pub(crate) async fn admit_stores(&self, file: &OpenFile) -> Result<()> {
        let outage = async {
            while !self.context.mount.read_lease_left().is_zero() || self.is_full() {
                sleep(OUTAGE_STEP).await;
            }
        };
        tokio::select! { biased; admitted = self.admit(file) => admitted, () = outage => Ok(()) }
    }

    /// Whether the uploads that are waiting for their turn hold too much memory.
    fn is_full(&self) -> bool {
        let is_crowded = self.usage.bytes.load(Ordering::Relaxed) > TOTAL_MEMORY_CROWDED;
        let room = if is_crowded { CROWDED_WAITING_BYTES_MAX } else { WAITING_BYTES_MAX };
        self.are_more_waiting_than(room)
    }

    fn are_more_waiting_than(&self, room: usize) -> bool {
        let bytes = self.usage.waiting_bytes.load(Ordering::Relaxed);
        bytes > 0 && bytes * self.context.open.squeeze() > room
    }

    /// How many stretches all files together have staged.
    pub(crate) fn stretches(&self) -> usize {
        self.usage.stretches.load(Ordering::Relaxed)
    }

    /// Brings the totals up to date with `staged`, and returns its bytes.
    fn account(&self, staged: &mut Staged) -> usize {
        let (bytes, stretches) = (staged.memory_bytes(), staged.stretches());
        staged.memory_share = None;
        self.usage.bytes.fetch_add(bytes, Ordering::Relaxed);
        self.usage.stretches.fetch_add(stretches, Ordering::Relaxed);
        staged.memory_share = Some(MemoryShare { total: self.usage.clone(), bytes, stretches });
        bytes
    }

    fn start(&self, file: &OpenFile, pack: ObjectId, chunks: Vec<Arc<Spilled>>) -> Upload {
        // What is spilled to make room in memory must not come back there as a cached copy.
        let spares_memory = file.staged.lock().uploads.len() >= PACKS_KEPT_IN_MEMORY
            || self.usage.bytes.load(Ordering::Relaxed) > TOTAL_MEMORY_HIGH / 2;
        let is_stuck = self.uploads.available_permits() == 0 && file.staged.lock().is_out_of_touch;
        // Any number of writes may have been admitted before there was no more room.
        let is_overfull = self.are_more_waiting_than(WAITING_BYTES_MAX);
        let parking = self.parking.get().filter(|_| is_stuck || is_overfull);
        let (store, reader) = (self.store.clone(), self.context.mount.reader().clone());
        let (host, usage) = (self.context.host.clone(), self.usage.clone());
        let (turns, failing_since) = (self.uploads.clone(), self.failing_since.clone());
        let ((begun, started), (done, stored)) = (oneshot::channel::<()>(), oneshot::channel());
        let bytes = chunks.iter().map(|chunk| chunk.park(parking)).sum();
        usage.waiting_bytes.fetch_add(bytes, Ordering::Relaxed);
        let resend = Arc::new(Notify::new());
        let users = chunks.iter().map(Arc::downgrade).collect();
        let (overdue, yielding) = (resend.clone(), self.context.mount.yield_to_checkpoint());
        let upload = async move {
            let permit = (turns.acquire_owned().await, yielding.await);
            usage.waiting_bytes.fetch_sub(bytes, Ordering::Relaxed);
            drop(begun);
            // A read's layout must not keep them in memory once nothing else counts them.
            let discard =
                || chunks.iter().for_each(|it| *it.bytes.lock() = SpilledBytes::Discarded);
            // Its writes have been discarded meanwhile.
            if done.is_closed() {
                return discard();
            }
            let (framing, content) = (reader.framing().clone(), chunks.clone());
            let encoded = host.compute(move || encode(&framing, pack, &content));
            let Ok((body, places)) = encoded.await else { return };
            let name = pack.to_string();
            let send = || store.create(&name, body.clone(), Urgency::Foreground);
            let created = loop {
                let sent_at = host.now();
                let outcome = tokio::select! {
                    biased;
                    outcome = send() => outcome,
                    outcome = overdue.notified().then(|()| send()) => outcome,
                };
                match outcome {
                    // The file is still open, and must outlast an outage of any length and kind.
                    Err(error) if !done.is_closed() => {
                        if failing_since.lock().get_or_insert(sent_at) == &sent_at {
                            tracing::warn!("cannot store {pack} yet: {error}");
                        }
                        sleep(RETRY_PAUSE).await;
                    }
                    created => break created,
                }
            };
            *failing_since.lock() = None;
            match created {
                Ok(Created::Won) => {
                    let size = body.len() as u64;
                    match spares_memory {
                        true => reader.remember_on_disk(pack, body),
                        false => reader.remember(pack, body),
                    }
                    for (chunk, place) in chunks.iter().zip(places) {
                        *chunk.bytes.lock() = SpilledBytes::Encoded(ChunkSource::Stored(place));
                    }
                    let _ = done.send(size);
                }
                Ok(Created::Taken(_)) => {
                    tracing::error!("cannot store {pack}: something else has its name")
                }
                Err(error) => {
                    tracing::error!("cannot store {pack}: {error}");
                    discard();
                }
            }
            drop(permit);
        };
        self.context.host.spawn(upload.boxed());
        Upload {
            pack,
            resend,
            chunks: users,
            started: started.map(drop).boxed().shared(),
            stored: stored.map(Result::ok).boxed().shared(),
        }
    }
}

/// Builds the pack, and has its chunks share its memory instead of keeping their own.
fn encode(
    framing: &Framing,
    pack: ObjectId,
    chunks: &[Arc<Spilled>],
) -> Result<(Bytes, Vec<Place>)> {
    let contents =
        chunks.iter().map(|chunk| Ok((chunk.id, chunk.raw()?))).collect::<Result<Vec<_>>>()?;
    let (body, places) = PackBuilder::encode(framing, pack, &contents);
    for (chunk, place) in chunks.iter().zip(&places) {
        let frame = body.slice(place.offset as usize..place.range().end as usize);
        *chunk.bytes.lock() = SpilledBytes::Encoded(ChunkSource::Frame(frame));
    }
    Ok((body, places))
}
