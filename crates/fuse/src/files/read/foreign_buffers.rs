//! Saves the reads whose buffer is a shared mapping of a file on another mount.
//!
//! The kernel may have dropped the pages that such a read has pinned (see `mapped_buffers.rs`), and that mount's daemon
//! never sees the bytes. So this one stores them through the caller's mapping before it replies.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_linux::mappers::Mappers;
use tarn_linux::threads::{Kin, Thread};
use tokio::time::sleep;

use crate::kernel_cache::KernelCache;

const WEEDING_INTERVAL: Duration = Duration::from_secs(5);
/// Our own store pins its pages too, for a moment. A program that stores to its buffer meanwhile must not hold the read up.
const TRIES_MAX: usize = 16;

pub(super) struct ForeignBuffers {
    cache: Arc<KernelCache>,
    /// The processes that the other daemons have been told of, with the files whose pages they have asked for.
    announced: Mutex<HashSet<(Thread, Ino)>>,
}

impl ForeignBuffers {
    pub(super) fn new(cache: &Arc<KernelCache>) -> Arc<Self> {
        Mappers(cache.notifier.device()).serve(cache.own_calls.device());
        Arc::new(Self { cache: cache.clone(), announced: Mutex::default() })
    }

    /// Tells the other daemons that `thread` is about to be given pages of `ino`, which could be a read's buffer.
    pub(super) fn announce(self: &Arc<Self>, thread: Thread, ino: Ino) {
        let Some(leader) = thread.leader() else { return };
        if self.cache.files.pins(ino, |pins| pins.note_asker(leader)) == Some(true) {
            let kin = Kin::of(leader, thread);
            self.cache.files.pins(ino, |pins| pins.kin.add(kin));
        }
        let mut announced = self.announced.lock();
        if announced.is_empty() {
            tokio::spawn(Self::weed(Arc::downgrade(self)));
        }
        if announced.insert((leader, ino)) {
            self.mappers().announce(leader);
        }
    }

    /// Stores those of the `bytes` from `offset` in `source` that `reader` is reading into another mount's pages.
    pub(super) async fn fill(&self, reader: Thread, (source, offset): (Ino, u64), bytes: &Bytes) {
        if bytes.is_empty() || !self.mappers().include(reader) {
            return;
        }
        let (device, read) =
            (self.cache.own_calls.device().to_owned(), offset..offset + bytes.len() as u64);
        let look = move || {
            let mut mappings = reader.shared_mappings()?;
            mappings.retain(|it| it.device != device);
            let parts = reader.reading(source.0)?.parts_in(&mappings, read).into_iter();
            Some(Vec::from_iter(parts.map(|(part, address, _)| (part, address))))
        };
        for (part, address) in self.cache.looks().at(reader, look).await.unwrap_or_default() {
            let (place, bytes) = (address..address + part.len() as u64, bytes.slice(part));
            let notifier = self.cache.notifier.clone();
            // Only the end of the connection lets the call return without our reply.
            let try_once =
                move |_| !notifier.is_connected() || store(reader, &place, &bytes) != Some(false);
            Box::pin(self.cache.looks().to_the_end(reader, || (0..TRIES_MAX).any(try_once))).await;
        }
    }

    async fn weed(this: Weak<Self>) {
        loop {
            sleep(WEEDING_INTERVAL).await;
            let Some(this) = this.upgrade() else { return };
            let mut announced = this.announced.lock();
            let has_ended = |(leader, ino): &(Thread, Ino)| {
                leader.is_gone() || !this.cache.nodes.may_be_dirty(*ino)
            };
            let mut ended: HashSet<_> =
                announced.extract_if(has_ended).map(|(leader, _)| leader).collect();
            announced.iter().for_each(|(leader, _)| _ = ended.remove(leader));
            ended.into_iter().for_each(|leader| this.mappers().withdraw(leader));
            if announced.is_empty() {
                return;
            }
        }
    }

    fn mappers(&self) -> Mappers<'_> {
        Mappers(self.cache.notifier.device())
    }
}

/// Stores `bytes` at `place`, and says whether they are then there.
fn store(reader: Thread, place: &Range<u64>, bytes: &[u8]) -> Option<bool> {
    let place = std::slice::from_ref(place);
    reader.write_memory(place, bytes).then(|| Some(reader.read_memory(place)? == bytes))?
}
