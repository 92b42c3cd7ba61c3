//! Decoded blocks in memory.
//!
//! A run points weakly at its blocks, so a hit needs no hashing, and a block stays usable for as
//! long as anyone holds it: the cache's bounded queue, or a lookup that is still waiting.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::{Mutex, RwLock};
use tarn_chunks::{ReadError, Reader};
use tarn_format::{KeyRange, Run};
use tarn_store::Urgency;

use crate::block::Block;
use crate::run::Contents;

/// A block in memory.
pub(crate) struct Resident {
    pub(crate) block: Block,
    used: AtomicBool,
}

/// Keeps the blocks that were used lately, and gives each a second chance before dropping it.
pub(crate) struct Cache {
    pub(crate) reader: Reader,
    bytes_max: usize,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    blocks: VecDeque<Arc<Resident>>,
    bytes: usize,
}

/// A run, and as much of it as is in memory.
pub(crate) struct OpenRun {
    pub(crate) run: Run,
    table: OnceLock<Table>,
}

/// A table of contents, with a slot for each block.
pub(crate) struct Table {
    pub(crate) contents: Contents,
    slots: Vec<RwLock<Weak<Resident>>>,
}

impl Cache {
    pub(crate) fn new(reader: Reader, bytes_max: usize) -> Self {
        Self { reader, bytes_max, queue: Mutex::default() }
    }

    pub(crate) async fn load_table<'a>(&self, open: &'a OpenRun) -> Result<&'a Table, ReadError> {
        if let Some(table) = open.table() {
            return Ok(table);
        }
        let contents = Contents::read(&self.reader, &open.run, Urgency::Foreground).await?;
        let slots = (0..contents.len()).map(|_| RwLock::default()).collect();
        Ok(open.table.get_or_init(|| Table { contents, slots }))
    }

    pub(crate) async fn load_block(
        &self,
        table: &Table,
        number: usize,
    ) -> Result<Arc<Resident>, ReadError> {
        if let Some(resident) = table.block(number) {
            return Ok(resident);
        }
        let block = table.contents.block(&self.reader, number, Urgency::Foreground).await?;
        let mut slot = table.slots[number].write();
        // Another lookup may have loaded it meanwhile, and be counting on its copy.
        Ok(slot.upgrade().unwrap_or_else(|| {
            let resident = Arc::new(Resident { block, used: AtomicBool::new(false) });
            *slot = Arc::downgrade(&resident);
            self.admit(resident.clone());
            resident
        }))
    }

    fn admit(&self, resident: Arc<Resident>) {
        let mut queue = self.queue.lock();
        queue.bytes += resident.block.memory_bytes();
        queue.blocks.push_back(resident);
        while queue.bytes > self.bytes_max
            && let Some(oldest) = queue.blocks.pop_front()
        {
            if oldest.used.swap(false, Ordering::Relaxed) {
                queue.blocks.push_back(oldest);
            } else {
                queue.bytes -= oldest.block.memory_bytes();
            }
        }
    }

    pub(crate) fn clear(&self) {
        *self.queue.lock() = Queue::default();
    }

    /// Lets go of the blocks of runs that no index uses any more.
    pub(crate) fn forget_closed_runs(&self) {
        let mut queue = self.queue.lock();
        queue.blocks.retain(|resident| Arc::weak_count(resident) > 0);
        queue.bytes = queue.blocks.iter().map(|resident| resident.block.memory_bytes()).sum();
    }
}

impl OpenRun {
    pub(crate) fn new(run: Run) -> Self {
        Self { run, table: OnceLock::new() }
    }

    pub(crate) fn overlaps(&self, range: &KeyRange) -> bool {
        self.run.first < range.end && range.start <= self.run.last
    }

    pub(crate) fn table(&self) -> Option<&Table> {
        self.table.get()
    }
}

impl Table {
    /// A block, if it is in memory.
    pub(crate) fn block(&self, number: usize) -> Option<Arc<Resident>> {
        let resident = self.slots[number].read().upgrade()?;
        // Every lookup meets the blocks of the newest runs, and a store would take them from other processors' caches.
        if !resident.used.load(Ordering::Relaxed) {
            resident.used.store(true, Ordering::Relaxed);
        }
        Some(resident)
    }
}
