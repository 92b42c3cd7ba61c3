//! Bounds the number of files that have pages, so that the sentinel can take them all away before the read lease ends.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_linux::sentinel::REVOCATION_TIME;
use tokio::time::timeout;

use crate::kernel_cache::KernelCache;

const FILES_MAX: usize = 8192;
/// How many are left once room has been made.
const FILES_KEPT: usize = FILES_MAX - FILES_MAX / 16;

pub(super) struct PagedFiles {
    cache: Arc<KernelCache>,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    /// The number under which the sentinel has each. It is a new one if a file comes back while its pages are being dropped.
    numbers: HashMap<Ino, u64>,
    issued: u64,
}

impl PagedFiles {
    pub(super) fn new(cache: &Arc<KernelCache>) -> Self {
        Self { cache: cache.clone(), table: Mutex::default() }
    }

    /// Call this while the pages that are to be filled are locked.
    pub(super) async fn admit(&self, ino: Ino) {
        let Some(evicted) = self.add(ino) else { return };
        let cache = self.cache.clone();
        let evict = async move {
            let nodes = evicted.iter().map(|(_, _, ino)| (*ino).into()).collect();
            join_all(cache.notifier.drop_all_pages_at_once(nodes).await).await;
            evicted.into_iter().for_each(|(_, number, _)| cache.sentinel.note_unpaged(number));
        };
        // One of those files may be waiting for this request.
        let _ = timeout(REVOCATION_TIME, tokio::spawn(evict)).await;
    }

    /// Returns the files that must give way, with their numbers: those that have been closed, and then any.
    /// The oldest would be just those that a program which goes round its files needs next.
    fn add(&self, ino: Ino) -> Option<Vec<(bool, u64, Ino)>> {
        let KernelCache { sentinel, nodes, .. } = &*self.cache;
        let Table { numbers, issued } = &mut *self.table.lock();
        if !sentinel.guards_pages() || numbers.contains_key(&ino) {
            return None;
        }
        let evicted = (numbers.len() == FILES_MAX).then(|| {
            let rank = |(ino, number): (&Ino, &u64)| (nodes.is_open_to_read(*ino), *number, *ino);
            let mut files = Vec::from_iter(numbers.iter().map(rank));
            let lot = RandomState::new();
            files.sort_by_cached_key(|(is_open, number, _)| (*is_open, lot.hash_one(number)));
            files.truncate(FILES_MAX - FILES_KEPT);
            files.iter().for_each(|(.., ino)| _ = numbers.remove(ino));
            files
        });
        *issued += 1;
        numbers.insert(ino, *issued);
        sentinel.note_paged(*issued, ino.into());
        evicted
    }
}
