//! Each injected fault does what it says, and the client reads it rightly.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use serde_json::json;
use tarn_store::RequestError::{Conflict, NotFound, Throttled, Unknown};
use tarn_store::{Backend, Condition, Created, ProbeError, Urgency};
use tokio::time::{sleep, timeout};

use crate::fixture::LocalStore;

#[tokio::test]
async fn a_failed_write_has_no_verdict_and_is_not_resent() {
    for (flag, lands) in
        [("--error-rate 1", false), ("--down", false), ("--lost-reply-rate 1", true)]
    {
        let local = LocalStore::start(flag);
        let backend = local.backend("volume");
        let outcome = backend.put("key", "body".into(), Condition::Absent).await;
        assert!(matches!(outcome, Err(Unknown(_))), "{flag}: {outcome:?}");
        let counters = local.counters("bucket/volume").await;
        assert_eq!((&counters["put"], &counters["faults"]), (&json!(1), &json!(1)), "{flag}");
        local.set(json!({"error_rate": 0, "down": false})).await;
        assert_eq!(backend.list("", None).await.unwrap().len(), usize::from(lands), "{flag}");
    }
}

#[tokio::test]
async fn a_conflict_changes_nothing_and_is_not_resent() {
    let local = LocalStore::start("--conflict-rate 1");
    let backend = local.backend("volume");
    assert!(matches!(backend.put("key", "body".into(), Condition::Absent).await, Err(Conflict)));
    let counters = local.counters("bucket/volume").await;
    assert_eq!((&counters["put"], &counters["faults"]), (&json!(1), &json!(1)));
    assert_eq!(backend.list("", None).await.unwrap(), []);
}

#[tokio::test]
async fn rivals_for_one_key_conflict_and_that_is_no_sign_of_strain() {
    let local = LocalStore::start("--profile s3");
    local.set(json!({"latency_ms": "500"})).await;
    let store = local.store("volume");
    let put = |key: String| {
        let store = &store;
        async move { store.direct().put(&key, "body".into(), Condition::Absent).await }
    };
    // A machine that stalls for the whole of a write lets its rivals arrive after it.
    for round in 0.. {
        let outcomes = join_all((0..4).map(|_| put(format!("key-{round}")))).await;
        assert_eq!(outcomes.iter().filter(|outcome| outcome.is_ok()).count(), 1);
        if outcomes.iter().any(|outcome| matches!(outcome, Err(Conflict))) {
            break;
        }
        assert!(round < 20, "no rival ever met a conflict");
    }
    assert_eq!(store.usage().failed, 0);
}

#[tokio::test]
async fn a_directory_bucket_gives_the_same_bytes_a_new_version() {
    let local = LocalStore::start("--profile express");
    let backend = local.backend("volume");
    let put = |key| backend.put(key, "same".into(), Condition::Absent);
    assert_ne!(put("one").await.unwrap(), put("two").await.unwrap());
}

#[tokio::test]
async fn a_late_write_lands_after_its_sender_gave_up() {
    let local = LocalStore::start("--late-write-rate 1 --late-write-ms 200");
    let backend = local.backend("volume");
    assert!(matches!(backend.put("key", "late".into(), Condition::Absent).await, Err(Unknown(_))));
    let landed = async {
        while let Err(NotFound) = backend.get("key", None).await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(60), landed).await.unwrap();
    assert_eq!(backend.get("key", None).await.unwrap().bytes, "late");
}

#[tokio::test]
async fn an_operation_outlasts_a_silent_store() {
    let local = LocalStore::start("--silent");
    let store = local.store("volume");
    let mut create = Box::pin(store.create("key", "body".into(), Urgency::Foreground));
    assert!(timeout(Duration::from_millis(500), &mut create).await.is_err());
    local.set(json!({"silent": false})).await;
    assert_eq!(create.await.unwrap(), Created::Won);
}

#[tokio::test]
async fn limits_are_per_prefix_unless_shared() {
    for (flag, is_shared) in [("", false), ("--shared-limit", true)] {
        let local = LocalStore::start(&format!("--reads-per-second 1 {flag}"));
        let backends: Vec<_> = (0..50).map(|n| local.backend(&format!("ws-{n}"))).collect();
        let apart = join_all(backends.iter().map(|backend| backend.get("key", None))).await;
        assert_eq!(apart.iter().any(|outcome| matches!(outcome, Err(Throttled))), is_shared);
        let together = join_all((0..50).map(|_| backends[0].get("key", None))).await;
        assert!(together.iter().any(|outcome| matches!(outcome, Err(Throttled))));
    }
}

#[tokio::test]
async fn requests_and_bytes_are_counted_by_prefix() {
    let local = LocalStore::start("--prefix-depth 2");
    let backend = local.backend("team/one");
    backend.put("log/1", "0123456789".into(), Condition::Absent).await.unwrap();
    backend.get("log/1", Some(0..4)).await.unwrap();
    backend.list("", None).await.unwrap();
    backend.delete(&["log/1".to_owned()]).await.unwrap();
    local.backend("team/two").get("head", None).await.unwrap_err();
    let expected = json!({"get": 1, "head": 0, "put": 1, "list": 1, "delete": 1, "other": 0,
        "bytes_in": 10, "bytes_out": 4, "throttled": 0, "faults": 0});
    let mut counters = local.counters("bucket/team/one").await;
    let dollars = counters.as_object_mut().unwrap().remove("dollars").unwrap();
    assert_eq!(counters, expected);
    assert!((dollars.as_f64().unwrap() - 0.000_010_4).abs() < 1e-12);
    assert_eq!(local.counters("").await["get"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn racing_creates_agree_on_one_winner_under_every_fault() {
    let local = LocalStore::start(
        "--tail-rate 0.1 --error-rate 0.1 --throttle-rate 0.05 --conflict-rate 0.1 \
         --lost-reply-rate 0.2 --late-write-rate 0.1 --late-write-ms 1-100",
    );
    let store = &local.store("volume");
    let race = |slot| async move {
        let key = format!("log/{slot}");
        let bodies = ["", "one", "two"].map(Bytes::from);
        let creates =
            bodies.iter().map(|body| store.create(&key, body.clone(), Urgency::Foreground));
        let outcomes = join_all(creates).await;
        let stored = store.read(&key, None, Urgency::Foreground).await.unwrap().bytes;
        for (body, outcome) in bodies.iter().zip(outcomes) {
            let truth = if *body == stored { Created::Won } else { Created::Taken(stored.clone()) };
            assert_eq!(outcome.unwrap(), truth);
        }
    };
    join_all((0..100).map(race)).await;
    for outcome in join_all((0..20).map(|_| store.check_conditional_writes())).await {
        outcome.unwrap();
    }
}

#[tokio::test]
async fn the_probe_catches_a_store_that_ignores_conditions() {
    let local = LocalStore::start("--ignore-conditions");
    let store = local.store("volume");
    assert!(matches!(store.check_conditional_writes().await, Err(ProbeError::NotEnforced(_))));
    assert_eq!(store.list("", None).await.unwrap(), []);
}
