//! What `Backend` promises, asked of every implementation.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use tarn_cloud::CloudBackend;
use tarn_host::TokioHost;
use tarn_store::RequestError::{ConditionFailed, NotFound, Refused};
use tarn_store::{Backend, Condition, MemoryBackend, Store};

use crate::fixture::LocalStore;

#[tokio::test]
async fn the_memory_backend_keeps_the_contract() {
    check(Arc::new(MemoryBackend::new())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_local_store_keeps_the_contract() {
    let local = LocalStore::start("");
    check(Arc::new(local.backend("team/a b+c%20é"))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_profile_keeps_the_contract() {
    for profile in ["s3", "express"] {
        let local = LocalStore::start(&format!("--profile {profile}"));
        check(Arc::new(local.backend("volume"))).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the AWS_* variables, and an unused s3://BUCKET/VOLUME in TARN_TEST_VOLUME"]
async fn an_outside_store_keeps_the_contract() {
    let url = std::env::var("TARN_TEST_VOLUME").unwrap().parse().unwrap();
    check(Arc::new(CloudBackend::from_env(&url).unwrap())).await;
}

async fn check(backend: Arc<dyn Backend>) {
    check_conditions(&*backend).await;
    check_ranges(&*backend).await;
    check_listing(&*backend).await;
    let store = Store::new(TokioHost::seeded(1), backend);
    store.check_conditional_writes().await.unwrap();
    assert_eq!(keys(store.direct(), "probe", None).await, [""; 0]);
    store.delete(&keys(store.direct(), "", None).await).await.unwrap();
    assert_eq!(keys(store.direct(), "", None).await, [""; 0]);
}

async fn keys(backend: &dyn Backend, prefix: &str, after: Option<&str>) -> Vec<String> {
    backend.list(prefix, after).await.unwrap().into_iter().map(|listed| listed.key).collect()
}

async fn check_conditions(backend: &dyn Backend) {
    let put = |key, body: &'static str, condition| backend.put(key, body.into(), condition);
    assert!(matches!(backend.get("head", None).await, Err(NotFound)));
    let first = put("head", "one", Condition::Absent).await.unwrap();
    assert_eq!(backend.get("head", None).await.unwrap().version, first);
    assert!(matches!(put("head", "two", Condition::Absent).await, Err(ConditionFailed)));
    let unchanged = || Condition::Unchanged(first.clone());
    let second = put("head", "two", unchanged()).await.unwrap();
    assert!(matches!(put("head", "three", unchanged()).await, Err(ConditionFailed)));
    assert!(matches!(put("missing", "three", unchanged()).await, Err(ConditionFailed)));
    let head = backend.get("head", None).await.unwrap();
    assert_eq!((head.bytes, head.version), ("two".into(), second));

    let racers = (0..25).map(|racer| backend.put("race", vec![racer].into(), Condition::Absent));
    let outcomes = join_all(racers).await;
    let winners: Vec<u8> = (0..25).filter(|&racer| outcomes[racer as usize].is_ok()).collect();
    assert_eq!(backend.get("race", None).await.unwrap().bytes, winners);
}

async fn check_ranges(backend: &dyn Backend) {
    let version = backend.put("digits", "0123456789".into(), Condition::Absent).await.unwrap();
    for (range, expected) in
        [(2..5, "234"), (8..20, "89"), (7..u64::MAX, "789"), (10..12, ""), (50..60, ""), (3..3, "")]
    {
        let object = backend.get("digits", Some(range.clone())).await.unwrap();
        assert_eq!((object.bytes, &object.version), (expected.into(), &version), "{range:?}");
    }
    backend.put("empty", Bytes::new(), Condition::Absent).await.unwrap();
    for range in [None, Some(0..10)] {
        assert_eq!(backend.get("empty", range).await.unwrap().bytes, "");
    }
    assert!(matches!(backend.get("missing", Some(0..0)).await, Err(NotFound)));
}

async fn check_listing(backend: &dyn Backend) {
    // More than a page, with names that sort on either side of the slash.
    let mut expected: Vec<_> = (0..1010).map(|seq| format!("log/1/{seq:04}")).collect();
    expected.extend(["log/10/0", "log/2/0"].map(String::from));
    let all = expected.iter().map(String::as_str).chain(["log-a", "logs/0"]);
    let create = |key| async move { drop(backend.put(key, "x".into(), Condition::Absent).await) };
    stream::iter(all).for_each_concurrent(64, create).await;

    assert_eq!(keys(backend, "log", None).await, expected);
    assert_eq!(keys(backend, "log/1/", None).await, expected[..1010]);
    assert_eq!(keys(backend, "log/", Some("log/1/1007")).await, expected[1008..]);
    assert_eq!(backend.list("log/2", None).await.unwrap()[0].size, 1);
    backend.delete(&["log/2/0".to_owned(), "log/never".to_owned()]).await.unwrap();
    assert_eq!(keys(backend, "log/2", None).await, [""; 0]);
}

#[tokio::test]
async fn a_volume_never_sees_its_neighbour() {
    let local = LocalStore::start("");
    local.backend("ws-10").put("head", "ten".into(), Condition::Absent).await.unwrap();
    let neighbour = local.backend("ws-1");
    assert_eq!(keys(&neighbour, "", None).await, [""; 0]);
    assert!(matches!(neighbour.get("../ws-10/head", None).await, Err(Refused(_))));
}

#[tokio::test]
async fn a_read_tells_the_age_of_its_object() {
    let local = LocalStore::start("");
    let backend = local.backend("volume");
    backend.put("head", "one".into(), Condition::Absent).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_millis(2100)).await;
    assert!(backend.get("head", None).await.unwrap().age.unwrap().as_secs() >= 1);
}

#[tokio::test]
async fn wrong_keys_are_refused_by_name() {
    let local = LocalStore::start("");
    for (access, secret, expected) in
        [("who", "tarn-secret", "the access key is not known"), ("tarn", "x", "the secret key is")]
    {
        let keys = [("AWS_ACCESS_KEY_ID", access), ("AWS_SECRET_ACCESS_KEY", secret)];
        let backend = local.backend_with("volume", &keys);
        for error in [
            backend.get("head", None).await.unwrap_err(),
            backend.put("head", Bytes::new(), Condition::Absent).await.unwrap_err(),
            backend.list("", None).await.unwrap_err(),
            backend.delete(&["head".to_owned()]).await.unwrap_err(),
        ] {
            assert!(matches!(&error, Refused(why) if why.starts_with(expected)), "{error:?}");
        }
    }
}
