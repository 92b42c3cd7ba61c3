//! For how long a request can take effect.

use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use tarn_host::TokioHost;
use tarn_store::{Backend, Condition, RequestError, Store};

use crate::fixture::LocalStore;

const PACK: &str = "pack/00000001/0000000000000007";

#[tokio::test]
async fn a_write_does_not_land_once_its_signature_has_expired() {
    let local = LocalStore::start("--late-write-rate 1 --late-write-ms 3000 --signature-seconds 1");
    let backend = local.backend("v");
    assert!(backend.put("key", "body".into(), Condition::Absent).await.is_err());
    tokio::time::sleep(Duration::from_secs(4)).await;
    local.set(json!({ "late_write_rate": 0, "signature_seconds": 60 })).await;
    assert!(matches!(backend.get("key", None).await, Err(RequestError::NotFound)));
    backend.put("key", "body".into(), Condition::Absent).await.unwrap();
    assert_eq!(backend.clock().unwrap().signature_life, Duration::from_secs(60));
}

/// A direct request skips the store's own wait for the lease, as one does whose process stalls just after that.
#[tokio::test]
async fn a_signed_request_does_not_leave_once_the_lease_has_run_out() {
    let local = LocalStore::start("");
    let store = Store::new(TokioHost::seeded(1), Arc::new(local.backend("v")));
    let _in_force = store.lease().enforce();
    let put = async || store.direct().put(PACK, "body".into(), Condition::Absent).await;
    assert!(matches!(put().await, Err(RequestError::Unknown(why)) if why.contains("lease")));
    assert!(matches!(store.direct().get(PACK, None).await, Err(RequestError::NotFound)));
    store.lease().extend(store.host().now() + Duration::from_secs(3600));
    put().await.unwrap();
}
