//! How long a command waits for its first answers from the store.

use std::time::Duration;

use tarn_store::{Object, Store, StoreError};

/// A wrong address should be reported while the person who typed it is still looking.
const PATIENCE: Duration = Duration::from_secs(4);
/// As long as a mount waits for its turn at a store that is throttling.
const TURN: Duration = Duration::from_secs(120);

/// Makes `requests`, and soon gives up unless the store is only throttling them.
pub async fn first_contact<T, F: Future<Output = Result<T, StoreError>>>(
    store: &Store,
    requests: impl Fn(Store) -> F,
) -> Result<T, StoreError> {
    let began = store.host().now();
    loop {
        let throttled = store.usage().throttled;
        match requests(store.with_patience(PATIENCE)).await {
            Err(StoreError::Unavailable(_))
                if store.usage().throttled > throttled && store.host().now() - began < TURN => {}
            outcome => return outcome,
        }
    }
}

/// Reads, with that patience, an object that may well not be there.
pub async fn read_first(store: &Store, key: &str) -> Result<Option<Object>, StoreError> {
    first_contact(store, |store| async move { store.read_if_present(key).await }).await
}
