//! What destroying deletes, refuses and leaves.

use std::pin::pin;
use std::time::Duration;

use tarn_format::{Head, ObjectId};
use tarn_volume::{Uncheckpointed, VolumeError, destroy, move_log};

use crate::fixture::Fixture;

#[tokio::test]
async fn only_the_volumes_own_keys_are_deleted() {
    let fixture = Fixture::sample().await;
    let own = fixture.keys();
    let nested = ["log", "log/00000001", "probe", "sub"].iter();
    let nested = nested.flat_map(|prefix| own.iter().map(move |key| format!("{prefix}/{key}")));
    let mut foreign: Vec<_> = nested.chain(["notes.txt".into()]).collect();
    foreign.sort();
    foreign.iter().for_each(|key| fixture.put(key, "theirs"));
    fixture.put("probe/00000000000000ab-swap", "ours");

    assert_eq!(destroy(fixture.store.clone()).await.unwrap().objects, 3);
    foreign.insert(0, Head::KEY.into());
    assert_eq!(fixture.keys(), foreign);
    assert!(matches!(destroy(fixture.store.clone()).await, Err(VolumeError::Missing)));
    fixture.create(None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_head_that_looks_old_is_watched_for_a_whole_lease() {
    let fixture = Fixture::sample().await;
    fixture.register();
    let stalled = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    fixture.edit_head(|head| head.members[0].address = stalled.local_addr().unwrap().to_string());
    *fixture.backend.age.lock() = Some(Duration::from_secs(600));
    let resume = async || {
        tokio::time::sleep(Duration::from_secs(29)).await;
        fixture.edit_head(|head| head.revision += 1);
    };
    let (destroyed, ()) = tokio::join!(destroy(fixture.store.clone()), resume());
    assert!(matches!(destroyed, Err(VolumeError::Mounted(_))), "{destroyed:?}");
    let (host, store) = (fixture.host.clone(), fixture.store.clone());
    let (moved, ()) = tokio::join!(move_log(host, store, None, Uncheckpointed::Abandon), resume());
    assert!(matches!(moved, Err(VolumeError::Mounted(_))), "{moved:?}");
}

#[tokio::test(start_paused = true)]
async fn a_mounted_volume_is_refused_until_its_head_is_long_stale() {
    let fixture = Fixture::sample().await;
    fixture.register();
    let before = fixture.backend.memory.snapshot();
    for age in [None, Some(Duration::from_secs(40))] {
        *fixture.backend.age.lock() = age;
        assert!(matches!(destroy(fixture.store.clone()).await, Err(VolumeError::Mounted(_))));
        assert_eq!(fixture.backend.memory.snapshot(), before);
    }
    *fixture.backend.age.lock() = Some(Duration::from_secs(61));
    destroy(fixture.store.clone()).await.unwrap();
    assert_eq!(fixture.keys(), [Head::KEY]);
}

#[tokio::test]
async fn a_later_volume_uses_no_name_that_a_paused_mount_may_write_or_delete() {
    let fixture = Fixture::sample().await;
    let sleeper = fixture.register();
    fixture.put(ObjectId::Segment { writer: sleeper, slot: 3 }, "");
    fixture.edit_head(|head| head.members.clear());
    let mut last = sleeper;
    // The volumes in between are unmounted in good order.
    for _ in 0..3 {
        destroy(fixture.store.clone()).await.unwrap();
        assert_eq!(fixture.keys().len(), 1);
        assert!(matches!(destroy(fixture.store.clone()).await, Err(VolumeError::Missing)));
        fixture.put(ObjectId::Segment { writer: sleeper, slot: 3 }, "written on waking");
        fixture.create(None).await.unwrap();
        let first = fixture.register();
        assert!(first > last);
        last = first;
        fixture.edit_head(|head| head.members.clear());
    }
}

#[tokio::test]
async fn an_interrupted_destroy_can_be_finished_and_blocks_a_new_volume_until_then() {
    for head_remains in [true, false] {
        let fixture = Fixture::sample().await;
        fixture.put(ObjectId::Segment { writer: fixture.register(), slot: 1 }, "");
        fixture.put(Head::KEY, "destroying 3");
        if !head_remains {
            fixture.store.delete(&[Head::KEY.into()]).await.unwrap();
        }
        assert!(fixture.create(None).await.is_err());
        destroy(fixture.store.clone()).await.unwrap();
        assert_eq!(fixture.keys(), [Head::KEY]);
        assert_eq!(fixture.get(Head::KEY), "destroyed 3");
    }
}

#[tokio::test]
async fn a_destroy_that_is_paused_at_any_request_spares_the_next_volume() {
    let write = |fixture: &Fixture| {
        fixture.put(ObjectId::Segment { writer: fixture.register(), slot: 1 }, "confirmed");
        fixture.edit_head(|head| head.members.clear());
    };
    // Until its first request, it has not begun.
    for requests in 1.. {
        let fixture = Fixture::sample().await;
        write(&fixture);
        *fixture.backend.stall_after.lock() = Some(requests);
        let mut paused = pin!(destroy(fixture.store.clone()));
        tokio::select! {
            _ = &mut paused => return assert!(requests > 3),
            () = fixture.backend.stalled.notified() => {}
        }
        destroy(fixture.store.clone()).await.unwrap();
        fixture.create(None).await.unwrap();
        write(&fixture);
        let next_volume = fixture.backend.memory.snapshot();
        fixture.backend.wake.notify_one();
        let _ = paused.await;
        assert_eq!(fixture.backend.memory.snapshot(), next_volume, "paused after {requests}");
    }
}
