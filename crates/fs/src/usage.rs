//! Tallying what is committed, against a quota.

use tarn_coordination::{Incomplete, Transaction};
use tarn_format::{Quota, QuotaKey, Usage};

use crate::Result;

/// Adds `change` to this seat's tally, if the volume has a quota. Call it once in a transaction.
pub(crate) fn tally(transaction: &mut Transaction<'_>, change: Usage) -> Result<()> {
    if change != Usage::default() && quota(transaction)?.is_some() {
        let key = QuotaKey::Tally(transaction.seat()).key();
        let tally: Usage = transaction.get(&key)?.unwrap_or_default();
        transaction.put(key, &(tally + change));
    }
    Ok(())
}

/// On a volume that never had a quota this key is below every run, so it needs no block.
pub(crate) fn quota(transaction: &mut Transaction<'_>) -> Result<Option<Quota>, Incomplete> {
    transaction.glimpse(&QuotaKey::Limits.key())
}
