//! What a suspended writer must be told when it resumes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tarn_format::{DurableBatch, Key, WriterId};

use crate::lane::RESUMPTION_GAP;
use crate::lease::leaves_no_trace;

/// Several times what a busy workspace removes in a lease. They must fit in one welcome.
const MISSED_KEYS_MAX: usize = 100_000;

/// The names that other mounts have removed during a writer's suspension. Such a
/// key can end as it began, so that writer's check of its premises would miss it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Missed {
    /// Where its lane was sealed, which says which of its suspensions this is about.
    last_slot: u64,
    keys: BTreeSet<Key>,
}

impl Missed {
    pub(crate) fn since(last_slot: u64) -> Self {
        Self { last_slot, keys: BTreeSet::new() }
    }

    /// Whether this goes back to the suspension of a writer whose lane had reached `slot`. It does
    /// not if that lane has been opened and sealed again since, without its writer hearing of it.
    pub(crate) fn goes_back_to(&self, slot: u64) -> bool {
        self.last_slot < slot + RESUMPTION_GAP
    }

    /// Notes what writers other than `own` have published. Returns false if that is now too much to tell.
    pub(crate) fn note<'a>(
        &mut self,
        own: WriterId,
        published: impl IntoIterator<Item = &'a DurableBatch>,
    ) -> bool {
        let others = published.into_iter().filter(|it| it.batch.id.writer != own);
        let changes = others.flat_map(|durable| &durable.batch.changes);
        self.keys.extend(changes.filter(|it| leaves_no_trace(it)).map(|(key, _)| key.clone()));
        self.keys.len() <= MISSED_KEYS_MAX
    }

    pub(crate) fn bytes(&self) -> usize {
        self.keys.iter().map(|key| key.as_bytes().len()).sum()
    }

    pub(crate) fn into_keys(self) -> Vec<Key> {
        self.keys.into_iter().collect()
    }
}
