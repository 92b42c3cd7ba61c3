//! Finds out whether a store enforces conditional writes. Some gateways drop the headers, and some
//! servers check and then write with no lock between, so the writes here race each other.

use bytes::Bytes;
use futures::future::{join, join_all};
use tarn_format::PinKey;

use super::Bucket;
use super::persist::Operation;
use crate::places::digest;
use crate::{Backend, Condition, RequestError, StoreError, Version};

/// SeaweedFS stalls the third and later writers of one key for a second each.
const RACERS: u8 = 2;
const RACES: usize = 3;
const NAMES: [&str; 2] = ["create", "swap"];

/// Why a store is not known to be safe.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ProbeError {
    /// The check could not be made.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// Several writes won, under this header, where only one may.
    #[error("the store accepted two conflicting writes with {0}")]
    NotEnforced(&'static str),
    /// No write won, under this header, where one must.
    #[error("the store rejected a valid write with {0}")]
    NotSupported(&'static str),
}

impl Bucket {
    pub(crate) fn is_probed(&self) -> bool {
        self.origin.place().is_none_or(|it| self.places.is_known(digest(&it)))
    }

    /// Probes this place, unless it is known to have passed.
    pub(crate) async fn require_conditions(&self) -> Result<(), StoreError> {
        if self.is_probed() {
            return Ok(());
        }
        let _turn = self.places.turn.lock().await;
        let verdict = if self.is_probed() { Ok(()) } else { self.check_conditional_writes().await };
        match verdict {
            // Keys that may not delete have only left the probe's objects.
            _ if self.is_probed() => Ok(()),
            Err(ProbeError::Store(error)) => Err(error),
            verdict => verdict.map_err(|error| StoreError::Unsafe(error.to_string())),
        }
    }

    /// No two processes write one pin, and a reader's keys may be good for nothing else.
    pub(super) async fn require_conditions_for(&self, key: &str) -> Result<(), StoreError> {
        if PinKey::parse(key).is_some() { Ok(()) } else { self.require_conditions().await }
    }

    /// Races several writes against each other under `probe/`, and deletes them again.
    pub(crate) async fn check_conditional_writes(&self) -> Result<(), ProbeError> {
        let key = |name| format!("probe/{:016x}-{name}", self.host.random());
        let keys: Vec<_> = NAMES.into_iter().flat_map(|name| [name; RACES]).map(key).collect();
        let creates = join_all(keys[..RACES].iter().map(|key| self.race(key, Condition::Absent)));
        let swaps = join_all(keys[RACES..].iter().map(|key| self.race_to_swap(key)));
        let (created, swapped) = join(creates, swaps).await;
        let verdict: Result<(), _> = created.into_iter().chain(swapped).collect();
        if let Err(ProbeError::Store(_)) = verdict {
            // The store is failing, so do not wait for it all over again.
            let _ = self.with_patience(self.patience / 10).delete(&keys).await;
            return verdict;
        }
        if let (Ok(()), Some(place)) = (&verdict, self.origin.place()) {
            self.places.note_passed(digest(&place));
        }
        let cleaned = self.delete(&keys).await;
        verdict.and(cleaned.map_err(ProbeError::from))
    }

    /// Whether the bucket would take a write of `key`, found out with a write whose condition cannot hold.
    pub(crate) async fn takes_write(&self, key: &str) -> Result<bool, StoreError> {
        let never = Condition::Unchanged(Version(format!("\"{:032x}\"", 0)));
        match self.put_if(key, Bytes::new(), &never).await {
            Err(StoreError::Refused(_)) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    async fn race_to_swap(&self, key: &str) -> Result<(), ProbeError> {
        let version = match self.put_if(key, Bytes::new(), &Condition::Absent).await? {
            Some(version) => version,
            None => {
                let found = self.read_if_present(key).await?;
                found.ok_or(ProbeError::NotSupported("If-None-Match"))?.version
            }
        };
        self.race(key, Condition::Unchanged(version)).await
    }

    /// Sends different bytes under one condition, all at once. Exactly one write must win.
    async fn race(&self, key: &str, condition: Condition) -> Result<(), ProbeError> {
        let header = match condition {
            Condition::Absent => "If-None-Match",
            Condition::Unchanged(_) => "If-Match",
        };
        let racers = (0..RACERS).map(|racer| self.put_if(key, vec![racer].into(), &condition));
        let outcomes: Vec<_> = join_all(racers).await.into_iter().collect::<Result<_, _>>()?;
        match outcomes.iter().flatten().count() {
            1 => Ok(()),
            // The winner's reply may have been lost, in which case its bytes are there.
            0 => match self.read_if_present(key).await? {
                Some(object) if !object.bytes.is_empty() => Ok(()),
                _ => Err(ProbeError::NotSupported(header)),
            },
            _ => Err(ProbeError::NotEnforced(header)),
        }
    }

    /// Gives the new version, or nothing if the condition did not hold.
    async fn put_if(
        &self,
        key: &str,
        body: Bytes,
        condition: &Condition,
    ) -> Result<Option<Version>, StoreError> {
        let send = || async {
            match self.meter.put(key, body.clone(), condition.clone()).await {
                Err(RequestError::ConditionFailed) => Ok(None),
                outcome => outcome.map(Some),
            }
        };
        self.persist(Operation::unhedged(key), send).await
    }
}

/// Whether `key` is one that an interrupted check could have left behind.
pub(crate) fn is_probe(key: &str) -> bool {
    let parts = key.strip_prefix("probe/").and_then(|rest| rest.split_once('-'));
    parts.is_some_and(|(nonce, name)| {
        u64::from_str_radix(nonce, 16).is_ok() && NAMES.contains(&name)
    })
}
