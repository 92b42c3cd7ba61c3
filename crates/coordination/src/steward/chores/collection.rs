//! `tarn gc`: checkpointing, compaction and deleting on demand, with an answer at the end.

use tarn_format::{History, Manifest, WriterId};

use super::context::Context;
use super::garbage::GarbageList;
use crate::message::ToMount;
use crate::steward::peers::Peers;

/// Limits the compactions of one collection, so that it ends even if the volume keeps changing.
const COMPACTIONS_PER_COLLECTION_MAX: u32 = 16;

#[derive(Default)]
pub(in crate::steward) struct Collections {
    current: Option<Collection>,
    /// Mounts that have asked for a collection that has not begun.
    waiting: Vec<WriterId>,
}

#[derive(Default)]
struct Collection {
    collectors: Vec<WriterId>,
    is_second_try: bool,
    has_checkpointed: bool,
    compactions: u32,
    /// Once compaction is over: the last revision whose garbage must go.
    last_revision: Option<u64>,
}

/// A pass over the index that a collection needs next.
pub(super) enum Pass {
    Checkpoint,
    Compaction,
}

impl Collections {
    pub(in crate::steward) fn ask(&mut self, writer: WriterId) {
        self.waiting.push(writer);
    }

    pub(in crate::steward) fn is_busy(&self) -> bool {
        self.current.is_some() || !self.waiting.is_empty()
    }

    /// Begins a collection for all who are waiting, unless one is going on.
    pub(super) fn begin(&mut self) {
        if self.current.is_none() && !self.waiting.is_empty() {
            let collectors = std::mem::take(&mut self.waiting);
            self.current = Some(Collection { collectors, ..Collection::default() });
        }
    }

    /// Takes the collection one step on: checkpoint, compact, delete. No pass may be in progress.
    pub(super) fn advance(
        &mut self,
        (manifest, history): (&Manifest, &History),
        garbage: &GarbageList,
        compaction_is_due: bool,
        context: &mut Context,
    ) -> Option<Pass> {
        let (collection, head) = (self.current.as_mut()?, context.renewal.head());
        let compacts_again =
            collection.compactions < COMPACTIONS_PER_COLLECTION_MAX && compaction_is_due;
        if let Some(revision) = collection.last_revision {
            if garbage.is_deleted_through(revision) {
                self.end(true, context.peers);
            }
            None
        } else if !std::mem::replace(&mut collection.has_checkpointed, true) {
            Some(Pass::Checkpoint)
        } else if *manifest != head.manifest
            || Some(history) != head.history.as_deref()
            || context.peers.len() != head.members.len()
        {
            // A compaction finds a dead writer's leaks only once the head no longer lists it.
            if !context.renewal.is_in_flight() {
                context.renewal.record_promptly();
            }
            None
        } else if collection.compactions == 0 || compacts_again {
            collection.compactions += 1;
            Some(Pass::Compaction)
        } else {
            collection.last_revision = Some(head.revision);
            None
        }
    }

    /// Called when a step of a collection has failed. The store may have recovered by now, so a
    /// collection is restarted once before it fails. Returns whether a collection is still going
    /// on.
    pub(super) fn set_back(&mut self, peers: &mut Peers) -> bool {
        match self.current.as_mut().filter(|collection| !collection.is_second_try) {
            Some(collection) => {
                let collectors = std::mem::take(&mut collection.collectors);
                *collection = Collection { collectors, is_second_try: true, ..Default::default() };
            }
            None => self.end(false, peers),
        }
        self.current.is_some()
    }

    fn end(&mut self, succeeded: bool, peers: &mut Peers) {
        for writer in self.current.take().into_iter().flat_map(|collection| collection.collectors) {
            if let Some(peer) = peers.get_mut(writer) {
                peer.send(&ToMount::GarbageCollected { succeeded });
            }
        }
    }
}
