//! What leaving a fast log deletes from it.

use std::sync::Arc;
use std::time::Duration;

use tarn_format::{FastLog, LaneEnd, ObjectId};
use tarn_store::{MemoryBackend, Store};
use tarn_volume::{Uncheckpointed, move_log};

use crate::fixture::Fixture;

#[tokio::test(start_paused = true)]
async fn the_slots_in_which_a_suspended_writer_may_have_resumed_are_spared() {
    let (fixture, log) = (Fixture::sample().await, Arc::new(MemoryBackend::new()));
    let writer = fixture.register();
    fixture.edit_head(|head| {
        head.log = Some(FastLog { url: "s3://fast/log".into(), nonce: 1 });
        head.members[0].checkpointed_slot = 3;
        head.members[0].end = Some(LaneEnd { last_slot: 3, sealed: true });
    });
    *fixture.backend.age.lock() = Some(Duration::from_secs(600));
    let [spent, resumed] = [3, 68].map(|slot| ObjectId::Segment { writer, slot }.to_string());
    for key in [FastLog::ANCHOR, &spent, &resumed] {
        log.overwrite(key, "bytes".into());
    }
    let reached = log.clone();
    let store = Store::new(fixture.host.clone(), fixture.backend.clone())
        .reaching_logs(Box::new(move |_| Ok(reached.clone())));
    let moved = move_log(fixture.host.clone(), store, None, Uncheckpointed::Refuse).await.unwrap();
    assert_eq!(Vec::from_iter(log.snapshot().into_keys()), [FastLog::ANCHOR, &resumed]);
    assert!(moved.may_hold_data);
}
