//! A log that is emptied while a writer and a sealer are both after one slot.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tarn_format::{FastLog, Head, Manifest, VolumeId};
use tarn_store::Urgency::Foreground;
use tarn_store::{Backend, Created, Store, StoreError};
use tokio::time::sleep;

use crate::script::Fate::{Answered, Delayed};
use crate::script::{Scripted, scripted};

const SLOT: &str = "log/1/2";

async fn with_log() -> (Store, Arc<Scripted>) {
    let ((store, main), (_, log)) = (scripted([]), scripted([]));
    let named = Some(FastLog { url: "s3://fast/log".into(), nonce: 1 });
    let head = Head { log: named, ..Head::new(VolumeId(1), [0; 32], Manifest::default()) };
    main.objects.overwrite(Head::KEY, head.encode());
    log.objects.overwrite(FastLog::ANCHOR, Bytes::new());
    *log.otherwise.lock() = Answered(2);
    let way = log.clone();
    let store = store.reaching_logs(Box::new(move |_| Ok(way.clone())));
    store.read(Head::KEY, None, Foreground).await.unwrap();
    (store, log)
}

/// The segment is too large to be hedged, so it lands just when its script says.
async fn commit(store: &Store) -> Result<Created, StoreError> {
    store.create_racing(SLOT, Bytes::from_static(&[0; 3 << 20]), 1).await
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_lands_in_an_emptied_log_fails_however_quick_it_was() {
    let (store, log) = with_log().await;
    log.script.lock().push_back(Delayed(7));
    let empty = async {
        sleep(Duration::from_millis(5)).await;
        log.objects.delete(&[FastLog::ANCHOR.into()]).await.unwrap();
    };
    assert!(matches!(tokio::join!(commit(&store), empty).0, Err(StoreError::LogLost(_))));
}

#[tokio::test(start_paused = true)]
async fn a_commit_and_a_seal_of_one_slot_never_both_stand_whenever_the_log_is_emptied() {
    let (mut commits, mut seals) = (0, 0);
    for lands_ms in (1..400).step_by(23) {
        for emptied_ms in (1..400).step_by(19) {
            let (store, log) = with_log().await;
            log.script.lock().push_back(Delayed(lands_ms));
            let seal = async {
                sleep(Duration::from_millis(2)).await;
                store.create(SLOT, Bytes::new(), Foreground).await
            };
            let empty = async {
                sleep(Duration::from_millis(emptied_ms)).await;
                log.objects.delete(&[FastLog::ANCHOR.into(), SLOT.into()]).await.unwrap();
            };
            let (committed, sealed, ()) = tokio::join!(commit(&store), seal, empty);
            let [is_committed, is_sealed] =
                [committed, sealed].map(|it| matches!(it, Ok(Created::Won)));
            assert!(!(is_committed && is_sealed), "lands at {lands_ms}, emptied at {emptied_ms}");
            (commits, seals) = (commits + u32::from(is_committed), seals + u32::from(is_sealed));
        }
    }
    assert!(commits > 0 && seals > 0);
}
