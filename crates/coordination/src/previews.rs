//! Directory tallies that are shown ahead of the batch that holds them.
//!
//! Tallies take no lease, so no recall brings another mount's copy of them up to date. Yet Python
//! and git trust a directory's mtime. So a mount *announces* its new tallies to the steward while its
//! PUT is in flight, and the steward sends them on as *previews* (`steward/rounds.rs`). A close waits
//! for both the PUT and that round, or only for the PUT if no other mount has a lease on the directory.

use std::collections::BTreeMap;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tarn_format::{Batch, BatchId, Ino, Key, KeyRange, Part, tagged};

/// The number of a round that needs no answer.
pub(crate) const UNAWAITED: u64 = 0;

/// What the other mounts must have been told before a close may return.
#[derive(Clone, Debug, Default, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct News {
    #[n(0)] pub(crate) previews: Vec<Preview>,
    /// The files whose bytes have changed, and that other mounts may have open (see
    /// `mount/alerts.rs`).
    #[n(1)] pub(crate) files: Vec<Ino>,
    /// The same for the inodes that have a new owner, group or mode.
    #[n(2)] pub(crate) given_away: Vec<Ino>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Preview {
    #[n(0)] pub(crate) batch: BatchId,
    #[n(1)] pub(crate) key: Key,
    #[cbor(n(2), with = "tagged::shared")] pub(crate) tally: Bytes,
}

/// The newest preview of each tally. They are kept apart from the view because the batch may
/// never come.
#[derive(Debug, Default)]
pub(crate) struct Previews(BTreeMap<Key, Preview>);

impl News {
    pub(crate) fn is_empty(&self) -> bool {
        self.previews.is_empty() && !self.has_alerts()
    }

    pub(crate) fn alerts_of(&self, ino: Ino) -> bool {
        self.files.contains(&ino) || self.given_away.contains(&ino)
    }

    pub(crate) fn has_alerts(&self) -> bool {
        !self.files.is_empty() || !self.given_away.is_empty()
    }
}

impl Preview {
    pub(crate) fn all_in(batch: &Batch) -> Vec<Self> {
        let tallies =
            batch.changes.iter().filter(|(key, _)| matches!(key.part(), Some(Part::Tally(_))));
        tallies
            .filter_map(|(key, tally)| {
                Some(Self { batch: batch.id, key: key.clone(), tally: tally.clone()? })
            })
            .collect()
    }
}

impl Previews {
    pub(crate) fn insert(&mut self, preview: Preview) {
        self.0.insert(preview.key.clone(), preview);
    }

    /// Drops the previews of `batch`, whose own tallies now show.
    pub(crate) fn fulfil(&mut self, batch: &Batch) {
        for (key, _) in &batch.changes {
            if self.0.get(key).is_some_and(|preview| preview.batch == batch.id) {
                self.0.remove(key);
            }
        }
    }

    pub(crate) fn retain(&mut self, mut keep: impl FnMut(BatchId) -> bool) {
        self.0.retain(|_, preview| keep(preview.batch));
    }

    pub(crate) fn range(&self, range: KeyRange) -> impl Iterator<Item = &Preview> {
        self.0.range(range).map(|(_, preview)| preview)
    }

    pub(crate) fn to_vec(&self) -> Vec<Preview> {
        self.0.values().cloned().collect()
    }
}
