//! Making room for twins, by having the kernel drop their pages.
//!
//! A READ that waits for room keeps its pages locked, and a drop would wait for those. So pages are dropped a block at
//! a time, and the READs in that block do not wait.

use std::ops::Range;
use std::sync::Arc;

use tarn_format::Ino;
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::kernel_cache::KernelCache;
use crate::timing::ROOM_PATIENCE;

pub(super) struct RoomMaker {
    cache: Arc<KernelCache>,
    /// Held while room is being made.
    at_work: Arc<Mutex<()>>,
    /// Held by the next READ that is to go ahead without room.
    next_in_line: Mutex<()>,
}

impl RoomMaker {
    pub(super) fn new(cache: &Arc<KernelCache>) -> Self {
        let (at_work, next_in_line) = Default::default();
        Self { cache: cache.clone(), at_work, next_in_line }
    }

    /// Waits until the pages of `bytes` may be filled.
    pub(super) async fn admit(&self, ino: Ino, bytes: Range<u64>) {
        let is_short = || self.cache.files.twin_room.are_short_of_memory();
        if !is_short() || !self.cache.nodes.may_be_dirty(ino) {
            return;
        }
        self.make_if_crowded();
        let is_in_the_way = |(file, block): &(Ino, Range<u64>)| {
            *file == ino && block.start < bytes.end && bytes.start < block.end
        };
        let mut block = self.cache.files.twin_room.being_dropped.subscribe();
        // The drop may be waiting for another request, which is waiting for these pages.
        let go_anyway = async {
            let _turn = self.next_in_line.lock().await;
            sleep(ROOM_PATIENCE).await;
        };
        tokio::select! {
            _ = block.wait_for(|it| !is_short() || it.as_ref().is_some_and(is_in_the_way)) => {}
            () = go_anyway => {}
        }
    }

    /// Begins to make room, if there will soon be none.
    pub(super) fn make_if_crowded(&self) {
        if self.cache.files.twin_room.are_crowded()
            && let Ok(at_work) = self.at_work.clone().try_lock_owned()
        {
            let cache = self.cache.clone();
            tokio::spawn(async move { (cache.shed_twins().await, at_work).0 });
        }
    }
}
