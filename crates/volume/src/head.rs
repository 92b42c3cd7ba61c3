//! Reading and replacing the head, with no steward.

use std::time::Duration;

use bytes::Bytes;
use tarn_format::{Head, ObjectId, WriterId};
use tarn_store::{Created, Object, Store, StoreError, Urgency, Version};

/// A wrong address should be reported while the person who typed it is still looking.
const HEAD_PATIENCE: Duration = Duration::from_secs(4);
/// A head that has stood still for two leases has no writer left that could succeed at anything.
const ABANDONED_AFTER: Duration = Duration::from_secs(60);

/// Whether a head of this age has no writers to fear, whomever it lists.
pub(crate) fn is_abandoned(age: Option<Duration>) -> bool {
    age.is_some_and(|age| age >= ABANDONED_AFTER)
}

pub(crate) async fn read_head(store: &Store) -> Result<Option<Object>, StoreError> {
    store.with_patience(HEAD_PATIENCE).read_if_present(Head::KEY).await
}

/// Writes `next` if the head is still as it was `found`, and returns what is then there.
pub(crate) async fn swap_head(
    store: &Store,
    found: Option<Version>,
    next: Bytes,
) -> Result<Option<Bytes>, StoreError> {
    swap(store, Head::KEY, found, next).await
}

/// The same for any object.
pub(crate) async fn swap(
    store: &Store,
    key: &str,
    found: Option<Version>,
    next: Bytes,
) -> Result<Option<Bytes>, StoreError> {
    match found {
        Some(version) => store.replace(key, &version, next).await,
        None => Ok(Some(match store.create(key, next.clone(), Urgency::Foreground).await? {
            Created::Won => next,
            Created::Taken(other) => other,
        })),
    }
}

/// Whose object has this key, if it is a writer's.
pub(crate) fn writer_of(key: &str) -> Option<WriterId> {
    match ObjectId::parse(key)? {
        ObjectId::Segment { writer, .. } | ObjectId::Pack { writer, .. } => Some(writer),
        _ => None,
    }
}
