//! Rivals that create one volume.

use std::pin::pin;

use tarn_store::MemoryBackend;

use crate::fixture::Fixture;

#[tokio::test]
async fn a_rival_that_dies_at_any_request_does_not_spoil_a_create() {
    for memory in [MemoryBackend::new, MemoryBackend::with_opaque_versions] {
        let requests = {
            let fixture = Fixture::on(memory());
            *fixture.backend.stall_after.lock() = Some(usize::MAX);
            fixture.create(None).await.unwrap();
            usize::MAX - fixture.backend.stall_after.lock().unwrap()
        };
        for rival_requests in 0..requests {
            let fixture = Fixture::on(memory());
            // Only the swap of the head is left to do.
            let mut first = pin!(fixture.create(None));
            *fixture.backend.stall_after.lock() = Some(requests - 1);
            tokio::select! {
                _ = &mut first => panic!("it ended before its last request"),
                () = fixture.backend.stalled.notified() => {}
            }
            let mut rival = pin!(fixture.create(None));
            *fixture.backend.stall_after.lock() = Some(rival_requests);
            tokio::select! {
                _ = &mut rival => continue,
                () = fixture.backend.stalled.notified() => {}
            }
            fixture.backend.wake.notify_one();
            assert_eq!(first.await.unwrap(), fixture.head(), "after {rival_requests} requests");
        }
    }
}
