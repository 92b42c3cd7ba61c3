//! When copies are sent, and when an operation gives up. The clock is simulated, so it is exact.

use std::time::Duration;

use futures::future::join_all;
use futures::poll;
use tarn_store::RequestError::Throttled;
use tarn_store::Urgency::{self, Background, Foreground, Guess};
use tarn_store::{Condition, Created, Health, Store, StoreError};
use tokio::time::{Instant, advance, sleep, timeout};

use crate::script::Fate::{Answered, Failed, Trickling};
use crate::script::{FOR_EVER_MS, USUAL_MS, scripted, unknown};

/// Gives the time that a read took.
async fn read(store: &Store, urgency: Urgency) -> Result<Duration, StoreError> {
    let started = Instant::now();
    match store.read("key", Some(0..10), urgency).await {
        Ok(_) | Err(StoreError::NotFound(_)) => Ok(started.elapsed()),
        Err(error) => Err(error),
    }
}

#[tokio::test(start_paused = true)]
async fn work_resumes_promptly_after_an_outage() {
    for (outage, resumed_by_ms) in [(Failed(1, unknown()), 10_600), (Answered(FOR_EVER_MS), 12_100)]
    {
        let (store, backend) = scripted([]);
        *backend.otherwise.lock() = outage;
        let recovery = async {
            sleep(Duration::from_secs(10)).await;
            *backend.otherwise.lock() = Answered(USUAL_MS);
        };
        let (took, ()) = tokio::join!(read(&store, Foreground), recovery);
        assert!(took.unwrap() <= Duration::from_millis(resumed_by_ms));
        assert!(store.usage().gets < 50);
    }
}

#[tokio::test(start_paused = true)]
async fn patience_lasts_thirty_seconds() {
    for outage in [Failed(0, unknown()), Failed(40, Throttled), Answered(FOR_EVER_MS)] {
        let (store, backend) = scripted([]);
        *backend.otherwise.lock() = outage;
        let started = Instant::now();
        assert!(matches!(read(&store, Foreground).await, Err(StoreError::Unavailable(_))));
        assert_eq!(started.elapsed().as_secs(), 30);
    }
}

#[tokio::test(start_paused = true)]
async fn a_pause_of_our_own_does_not_use_up_patience() {
    let (store, _) = scripted([Failed(USUAL_MS, unknown())]);
    let mut reading = Box::pin(read(&store, Foreground));
    assert!(poll!(&mut reading).is_pending());
    advance(Duration::from_secs(40)).await;
    reading.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_store_slower_than_every_deadline_still_gets_there() {
    let (store, backend) = scripted([]);
    *backend.otherwise.lock() = Answered(20_000);
    read(&store, Foreground).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn only_foreground_stragglers_are_hedged() {
    let (store, backend) = scripted((0..300).map(|index| Answered(20 + index * 37 % 61)));
    backend.objects.overwrite("key", "bytes".into());
    for _ in 0..300 {
        read(&store, Foreground).await.unwrap();
    }
    assert_eq!(store.usage().gets, 300);

    backend.script.lock().extend([Answered(1000), Answered(1000)]);
    assert_eq!(read(&store, Background).await.unwrap(), Duration::from_secs(1));
    assert!(read(&store, Foreground).await.unwrap() < Duration::from_millis(160));
    assert_eq!((store.usage().gets, store.usage().hedges), (303, 1));
}

#[tokio::test(start_paused = true)]
async fn background_work_is_bounded_and_gives_way_to_throttling() {
    for (first, at_once) in [(Answered(1), 64), (Failed(1, Throttled), 2)] {
        let (store, _) = scripted([first]);
        let _ = store.direct().get("key", None).await;
        let mut backlog = Box::pin(join_all((0..200).map(|_| read(&store, Background))));
        assert!(timeout(Duration::from_millis(1), &mut backlog).await.is_err());
        assert_eq!(store.usage().gets - 1, at_once);
        assert_eq!(read(&store, Foreground).await.unwrap(), Duration::from_millis(USUAL_MS));
        assert!(backlog.await.iter().all(Result::is_ok));
    }
}

#[tokio::test(start_paused = true)]
async fn a_stall_of_everything_is_not_answered_with_a_flood() {
    let (store, backend) = scripted([]);
    *backend.otherwise.lock() = Answered(1500);
    join_all((0..1000).map(|_| read(&store, Foreground))).await;
    assert_eq!(store.usage().gets, 1032);
}

#[tokio::test(start_paused = true)]
async fn pushback_grows_with_throttling_and_reads_do_not_ease_that_of_writes() {
    let (store, backend) = scripted([]);
    let throttled = || Failed(1, Throttled);
    for (fate, expected_ms) in
        [(throttled(), 40), (throttled(), 120), (throttled(), 360), (Answered(1), 120)]
    {
        backend.script.lock().extend([fate]);
        let _ = store.direct().put("key", "bytes".into(), Condition::Absent).await;
        read(&store, Foreground).await.unwrap();
        assert_eq!(store.pushback(), Duration::from_millis(expected_ms));
    }
    sleep(Duration::from_secs(1)).await;
    assert_eq!(store.pushback(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_new_process_does_not_hedge_at_a_store_that_is_slow_for_everybody() {
    let (store, backend) = scripted([]);
    backend.objects.overwrite("key", "bytes".into());
    *backend.otherwise.lock() = Answered(400);
    store.direct().get("key", None).await.unwrap();
    read(&store, Foreground).await.unwrap();
    assert_eq!(store.usage().hedges, 0);
}

#[tokio::test(start_paused = true)]
async fn a_stall_of_large_reads_is_answered_with_few_bytes() {
    let (store, backend) = scripted([]);
    *backend.otherwise.lock() = Answered(1500);
    join_all((0..10).map(|_| store.read("key", Some(0..1 << 20), Foreground))).await;
    assert_eq!(store.usage().hedges, 2);
}

#[tokio::test(start_paused = true)]
async fn a_throttled_read_backs_off_until_it_has_starved_and_a_background_one_for_ever() {
    for (urgency, tries_later) in [(Foreground, 30..50), (Background, 8..16)] {
        let (store, backend) = scripted([]);
        *backend.otherwise.lock() = Failed(USUAL_MS, Throttled);
        let mut reading = Box::pin(read(&store, urgency));
        let mut tries_in_four_seconds = async || {
            let before = store.usage().gets;
            assert!(timeout(Duration::from_secs(4), &mut reading).await.is_err());
            store.usage().gets - before
        };
        assert!(tries_in_four_seconds().await < 18);
        let tries = tries_in_four_seconds().await;
        assert!(tries_later.contains(&tries), "{tries}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_is_arriving_is_neither_copied_nor_given_up() {
    let (store, _) = scripted([Trickling(60_000)]);
    read(&store, Foreground).await.unwrap();
    assert_eq!(store.usage().gets, 1);
}

#[tokio::test(start_paused = true)]
async fn a_slow_store_that_lost_the_first_copy_still_gets_there() {
    let (store, backend) = scripted([Answered(FOR_EVER_MS)]);
    *backend.otherwise.lock() = Answered(7000);
    read(&store, Foreground).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn throttling_errors_and_delay_alike_hold_back_reads_and_races_but_not_commits() {
    for trouble in [Failed(1, Throttled), Failed(1, unknown()), Answered(1000)] {
        let (store, _) = scripted([trouble.clone(), trouble]);
        join_all((0..2).map(|_| store.direct().get("key", None))).await;
        assert!(store.is_strained());
        let mut backlog = Box::pin(join_all((0..200).map(|_| read(&store, Foreground))));
        assert!(poll!(&mut backlog).is_pending());
        assert_eq!(store.usage().gets - 2, 16);
        assert_eq!(store.create_racing("log", "bytes".into(), 4).await.unwrap(), Created::Won);
        assert_eq!((store.usage().puts, store.usage().gets - 2), (1, 16));
        assert!(backlog.await.iter().all(Result::is_ok));
        sleep(Duration::from_secs(1)).await;
        assert!(!store.is_strained());
    }
}

#[tokio::test(start_paused = true)]
async fn reads_that_queue_in_an_outage_give_up_too() {
    let (store, backend) = scripted([]);
    *backend.otherwise.lock() = Answered(FOR_EVER_MS);
    let started = Instant::now();
    let outcomes = join_all((0..1000).map(|_| read(&store, Foreground))).await;
    assert!(outcomes.iter().all(Result::is_err));
    assert!(started.elapsed().as_secs() <= 60);
}

#[tokio::test(start_paused = true)]
async fn a_process_that_has_waited_out_its_pushback_does_not_take_the_store_for_well() {
    let (store, _) = scripted(vec![Failed(1, Throttled); 6]);
    join_all((0..6).map(|_| store.direct().get("key", None))).await;
    sleep(store.pushback()).await;
    read(&store, Foreground).await.unwrap();
    assert_eq!(store.health(), Health::Throttling);
}

#[tokio::test(start_paused = true)]
async fn guesses_are_given_up_once_the_store_turns_them_away() {
    let (store, backend) = scripted([]);
    *backend.otherwise.lock() = Failed(USUAL_MS, Throttled);
    let outcomes = join_all((0..200).map(|_| read(&store, Guess))).await;
    assert!(outcomes.iter().all(Result::is_err));
    assert_eq!(store.usage().gets, 64);
}

#[tokio::test(start_paused = true)]
async fn failures_beside_a_silent_copy_do_not_stretch_the_deadline() {
    let failures = (0..25).map(|_| Failed(1, Throttled));
    let silence = || [Answered(FOR_EVER_MS)].into_iter();
    let (store, _) = scripted(silence().chain(failures).chain(silence()));
    read(&store, Foreground).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_is_still_leaving_is_neither_copied_nor_given_up() {
    let (store, _) = scripted([Trickling(100_000)]);
    let created = store.create("key", vec![0; 4 << 20].into(), Foreground).await;
    assert_eq!((created.unwrap(), store.usage().puts), (Created::Won, 1));
}
