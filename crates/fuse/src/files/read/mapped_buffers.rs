//! Finds the reads whose buffer is a shared mapping of a file on this mount.
//!
//! The kernel pins a buffer's pages for as long as the READ takes, and then copies our reply into
//! them. If it has dropped them meanwhile, as it does at every `mmap` of their file, the bytes reach
//! no file. Nothing tells us of that, so such a read's bytes must be staged as stores are.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_linux::threads::{Mapping, Reading, Thread};

use crate::kernel_cache::KernelCache;
use crate::programs::Sqlite;

const BYSTANDERS_MAX: usize = 1024;

pub(super) struct MappedBuffers {
    cache: Arc<KernelCache>,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    /// Every file that may be mapped for writing, and some that no longer are.
    files: BTreeSet<Ino>,
    /// How many there were when the latter were last weeded out.
    files_kept: usize,
    /// Threads that have mapped none of them. A new mapping has no pages until some are read, so
    /// that holds until then. Each has its incarnation, since a later thread can have the same id.
    bystanders: HashMap<Thread, u64>,
    pages_read: u64,
}

/// Some of a READ's bytes, and the place in a file where they belong.
pub(super) struct Store {
    pub(super) bytes: Range<usize>,
    pub(super) ino: Ino,
    pub(super) offset: u64,
}

impl MappedBuffers {
    pub(super) fn new(cache: &Arc<KernelCache>) -> Self {
        Self { cache: cache.clone(), known: Mutex::default() }
    }

    /// Notes that the kernel is about to be given pages of `ino`, or may have had some from an earlier daemon.
    pub(super) fn note_pages_read(&self, ino: Ino) {
        if self.may_be_buffer(ino) {
            let mut known = self.known.lock();
            known.files.insert(ino);
            if known.files.len() > 2 * known.files_kept {
                known.files.retain(|ino| self.cache.nodes.may_be_dirty(*ino));
                known.files_kept = known.files.len();
            }
            known.bystanders.clear();
            known.pages_read += 1;
        }
    }

    /// Whether any read could make stores.
    pub(super) fn are_any(&self) -> bool {
        let mut known = self.known.lock();
        while known.files.first().is_some_and(|ino| !self.cache.nodes.may_be_dirty(*ino)) {
            known.files.pop_first();
        }
        !known.files.is_empty()
    }

    /// The stores that `reader` makes by reading the bytes of `source` in `read`.
    pub(super) async fn stores(
        self: &Arc<Self>,
        reader: Thread,
        source: Ino,
        read: Range<u64>,
    ) -> Vec<Store> {
        if !self.are_any() || !reader.is_visible() {
            return Vec::new();
        }
        let (pages_read, bystander) = {
            let known = self.known.lock();
            (known.pages_read, known.bystanders.get(&reader).copied())
        };
        if bystander.is_some() && bystander == reader.incarnation() {
            return Vec::new();
        }
        let this = self.clone();
        let look = move || this.look(reader, source, read, pages_read);
        self.cache.looks().at(reader, look).await.unwrap_or_default()
    }

    /// SQLite reads nothing into its shared memory, and would pay for a look at every read of its database.
    pub(super) fn may_be_buffer(&self, ino: Ino) -> bool {
        let nodes = &self.cache.nodes;
        nodes.may_be_dirty(ino) && !Sqlite::is_shared_memory(nodes, ino)
    }

    fn look(
        &self,
        reader: Thread,
        source: Ino,
        read: Range<u64>,
        pages_read: u64,
    ) -> Option<Vec<Store>> {
        let (mut mappings, device) =
            (reader.shared_mappings().unwrap_or_default(), self.cache.own_calls.device());
        mappings.retain(|it| it.device == device && self.may_be_buffer(Ino(it.ino)));
        if !mappings.is_empty() {
            return Some(stores(&reader.reading(source.0)?, &mappings, read));
        }
        let incarnation = reader.incarnation()?;
        let mut known = self.known.lock();
        if known.bystanders.len() == BYSTANDERS_MAX {
            known.bystanders.clear();
        }
        if known.pages_read == pages_read {
            known.bystanders.insert(reader, incarnation);
        }
        None
    }
}

/// Where the part of `call` that reads the bytes in `read` meets `mappings`.
fn stores(call: &Reading, mappings: &[Mapping], read: Range<u64>) -> Vec<Store> {
    let store = |(bytes, address, mapping): (_, u64, &Mapping)| Store {
        bytes,
        ino: Ino(mapping.ino),
        offset: mapping.offset + (address - mapping.addresses.start),
    };
    call.parts_in(mappings, read).into_iter().map(store).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_piece_of_a_call_with_two_buffers_lands_where_each_is_mapped() {
        let call = Reading { offset: 1000, buffers: vec![100..200, 5000..5300] };
        let mapping = |addresses, is_writable, ino| Mapping {
            addresses,
            is_writable,
            ino,
            offset: 7,
            ..Mapping::default()
        };
        let mappings =
            [mapping(0..180, true, 1), mapping(180..200, false, 2), mapping(5100..9000, true, 3)];
        let found = stores(&call, &mappings, 1050..1250).into_iter();
        let found: Vec<_> = found.map(|store| (store.bytes, store.ino, store.offset)).collect();
        assert_eq!(found, [(0..30, Ino(1), 157), (150..200, Ino(3), 7)]);
    }
}
