//! A create is won, lost or unknown, and never one mistaken for another.

use std::time::Duration;

use tarn_store::RequestError::{ConditionFailed, NotFound, Refused};
use tarn_store::{Created, Store, StoreError, Urgency};
use tokio::time::sleep;

use crate::script::Fate::{Answered, Failed, ReplyLost};
use crate::script::{FOR_EVER_MS, Fate, Scripted, scripted, unknown};

async fn create(store: &Store, body: &'static str) -> Result<Created, StoreError> {
    store.create("slot", body.into(), Urgency::Foreground).await
}

#[tokio::test(start_paused = true)]
async fn our_own_earlier_copy_is_a_win() {
    for first in [ReplyLost, Answered(FOR_EVER_MS)] {
        for body in ["ours", ""] {
            let (store, _) = scripted([first.clone()]);
            assert_eq!(create(&store, body).await.unwrap(), Created::Won);
            assert_eq!((store.usage().puts, store.usage().gets), (2, 1));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_seal_is_a_loss_even_after_a_lost_reply() {
    let (store, backend) = scripted([ReplyLost, Answered(1), Failed(1, unknown())]);
    backend.objects.overwrite("slot", "".into());
    assert_eq!(create(&store, "ours").await.unwrap(), Created::Taken("".into()));
}

#[tokio::test(start_paused = true)]
async fn finding_nothing_settles_nothing() {
    for script in [Failed(1, ConditionFailed), Failed(1, NotFound)] {
        let (store, backend) = scripted([script]);
        assert_eq!(create(&store, "ours").await.unwrap(), Created::Won);
        assert_eq!(backend.objects.snapshot()["slot"], "ours");
    }
}

#[tokio::test(start_paused = true)]
async fn a_refusal_is_final_only_if_no_other_copy_was_sent() {
    let refusal = || Failed(1, Refused("revoked".to_owned()));
    let (store, _) = scripted([refusal()]);
    assert!(matches!(create(&store, "ours").await, Err(StoreError::Refused(_))));
    let (store, _) = scripted([ReplyLost, refusal()]);
    assert!(matches!(create(&store, "ours").await, Err(StoreError::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn a_slow_success_outweighs_its_failing_hedges() {
    for error in [unknown(), Refused("revoked".to_owned())] {
        let (store, backend) = scripted([Answered(5000)]);
        *backend.otherwise.lock() = Failed(1, error);
        assert_eq!(create(&store, "ours").await.unwrap(), Created::Won);
    }
}

#[tokio::test(start_paused = true)]
async fn a_race_is_won_by_whichever_copy_lands() {
    for script in
        [[Answered(10), Failed(1, ConditionFailed)], [Failed(1, ConditionFailed), Answered(10)]]
    {
        let (store, _) = scripted(script);
        assert_eq!(store.create_racing("slot", "ours".into(), 2).await.unwrap(), Created::Won);
        assert_eq!((store.usage().puts, store.usage().gets), (2, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_race_with_no_winner_is_settled_like_any_create() {
    let (store, _) = scripted([ReplyLost]);
    assert_eq!(store.create_racing("slot", "ours".into(), 2).await.unwrap(), Created::Won);
    let (store, backend) = scripted([]);
    backend.objects.overwrite("slot", "".into());
    assert_eq!(
        store.create_racing("slot", "ours".into(), 2).await.unwrap(),
        Created::Taken("".into())
    );
}

#[tokio::test(start_paused = true)]
async fn spare_copies_are_rationed() {
    let (store, _) = scripted([]);
    let keys: Vec<_> = (0..1000).map(|slot| slot.to_string()).collect();
    futures::future::try_join_all(
        keys.iter().map(|key| store.create_racing(key, "ours".into(), 2)),
    )
    .await
    .unwrap();
    assert_eq!(store.usage().puts, 1400);

    let store = scripted([]).0.frugal();
    assert_eq!(store.create_racing("slot", "ours".into(), 2).await.unwrap(), Created::Won);
    assert_eq!(store.usage().puts, 1);
}

/// How many copies each of the last 32 of 200 writes gets, if copies meet `fates` in that order.
async fn copies_after_a_while(store: &Store, backend: &Scripted, fates: [Fate; 4]) -> f64 {
    let mut puts = Vec::new();
    for _ in 0..200 {
        *backend.script.lock() = fates.clone().into();
        let key = store.usage().puts.to_string();
        assert_eq!(store.create_racing(&key, "ours".into(), 4).await.unwrap(), Created::Won);
        sleep(Duration::from_millis(100)).await;
        puts.push(store.usage().puts);
    }
    (puts[199] - puts[167]) as f64 / 32.0
}

#[tokio::test(start_paused = true)]
async fn copies_are_sent_only_while_they_save_time() {
    let (store, backend) = scripted([]);
    let copies = |times| copies_after_a_while(&store, &backend, <[u64; 4]>::map(times, Answered));
    let only_trials = 1.0 + 1.0 / 16.0;
    assert_eq!(copies([30, 50, 60, 70]).await, 4.0);
    assert_eq!(copies([30, 42, 42, 42]).await, 3.0);
    assert_eq!(copies([50, 50, 50, 50]).await, only_trials);
    assert_eq!(copies([30, 50, 60, 70]).await, 4.0);
    // The store makes the losers wait.
    assert_eq!(copies([5, 8, 90, 90]).await, only_trials);
    // The copy that takes effect is the last to be answered.
    assert_eq!(copies([70, 30, 30, 30]).await, only_trials);
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_worth_six_copies_gets_them_unless_they_save_nothing() {
    let (store, backend) = scripted([]);
    for (times, copies) in [([28, 37, 46, 54, 63, 71], 6), ([50; 6], 1)] {
        let mut fewest = u64::MAX;
        for _ in 0..100 {
            *backend.script.lock() = times.map(Answered).into();
            let before = store.usage().puts;
            let created = store.create_racing(&before.to_string(), "ours".into(), 6).await;
            assert_eq!(created.unwrap(), Created::Won);
            sleep(Duration::from_millis(100)).await;
            fewest = fewest.min(store.usage().puts - before);
        }
        assert_eq!(fewest, copies);
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_write_gets_fewer_copies() {
    for (kibibytes, copies) in [(64, 6), (160, 2), (400, 1)] {
        let (store, backend) = scripted([]);
        for write in 0..32 {
            *backend.script.lock() = [28, 52, 52, 52, 52, 52].map(Answered).into();
            let (key, body) = (write.to_string(), vec![7; kibibytes << 10].into());
            assert_eq!(store.create_racing(&key, body, 6).await.unwrap(), Created::Won);
            sleep(Duration::from_millis(100)).await;
        }
        assert_eq!(store.usage().puts, 32 * copies, "{kibibytes} KiB");
    }
}

#[tokio::test(start_paused = true)]
async fn racing_soon_starts_again_when_a_store_that_has_long_been_quick_slows_down() {
    // The second store stalls its losers, which counts heavily against racing.
    for (quick, writes_max) in [([7; 6], 100), ([1, 20, 20, 20, 20, 20], 300)] {
        let (store, backend) = scripted([]);
        let copies = async |times: [u64; 6]| {
            *backend.script.lock() = times.map(Answered).into();
            let before = store.usage().puts;
            let created = store.create_racing(&before.to_string(), "ours".into(), 6).await;
            assert_eq!(created.unwrap(), Created::Won);
            sleep(Duration::from_millis(100)).await;
            store.usage().puts - before
        };
        for _ in 0..3000 {
            copies(quick).await;
        }
        assert!(store.usage().puts < 3250);
        let mut writes = 0;
        while copies([28, 54, 46, 54, 63, 71]).await < 6 {
            writes += 1;
            assert!(writes < writes_max, "{quick:?}");
        }
    }
}

/// The times are the sixths of S3's distribution, where a third copy would save under 2 ms.
#[tokio::test(start_paused = true)]
async fn a_store_like_s3_gets_two_copies_of_a_write_that_is_worth_six() {
    let (store, backend) = scripted([]);
    let mut copies = 0;
    for write in 0..500 {
        let mut times: [u64; 6] = [22, 24, 26, 29, 33, 44];
        times.rotate_left(write % 6);
        times.swap(1, 1 + write / 6 % 5);
        // The quickest of those that are sent is the one that lands.
        times[..2].sort_unstable();
        *backend.script.lock() = times.map(Answered).into();
        let before = store.usage().puts;
        let created = store.create_racing(&write.to_string(), "ours".into(), 6).await;
        assert_eq!(created.unwrap(), Created::Won);
        sleep(Duration::from_millis(100)).await;
        copies += if write < 200 { 0 } else { store.usage().puts - before };
    }
    assert_eq!(copies, 2 * 300);
}

#[tokio::test(start_paused = true)]
async fn winning_races_does_not_make_an_ordinary_write_look_late() {
    let (store, backend) = scripted([]);
    copies_after_a_while(&store, &backend, [30, 50, 60, 70].map(Answered)).await;
    let before = store.usage().puts;
    backend.script.lock().push_back(Answered(70));
    assert_eq!(create(&store, "ours").await.unwrap(), Created::Won);
    assert_eq!(store.usage().puts, before + 1);
}
