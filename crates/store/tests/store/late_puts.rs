//! Knowing whether a PUT of files' bytes may yet land, and sending none without a lease.

use std::pin::pin;
use std::time::Duration;

use tarn_format::{ObjectId, WriterId};
use tarn_store::{Created, Urgency};
use tokio::time::{sleep, timeout};

use crate::script::Fate::{Answered, Delayed, ReplyLost, Trickling};
use crate::script::{FOR_EVER_MS, scripted};

const SEGMENT: ObjectId = ObjectId::Segment { writer: WriterId(1), slot: 7 };
const PACK: ObjectId = ObjectId::Pack { writer: WriterId(1), number: 7 };

#[tokio::test(start_paused = true)]
async fn only_a_put_that_is_never_answered_is_noted() {
    for object in [SEGMENT, PACK] {
        for (first, puts, is_unanswered) in [
            (Answered(1), 1, false),
            (Trickling(9000), 1, false),
            (Delayed(1000), 2, false),
            (Delayed(FOR_EVER_MS), 2, true),
            (ReplyLost, 2, true),
        ] {
            let (store, _) = scripted([first]);
            let created =
                store.create(&object.to_string(), "bytes".into(), Urgency::Foreground).await;
            assert_eq!((created.unwrap(), store.usage().puts), (Created::Won, puts));
            store.await_answers(Duration::from_secs(3)).await;
            assert_eq!(store.unanswered_at().is_some(), is_unanswered);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn files_bytes_wait_for_the_lease_and_a_seal_does_not() {
    let ((store, _), second) = (scripted([]), Duration::from_secs(1));
    let _in_force = store.lease().enforce();
    store.lease().extend(store.host().now() + second);
    sleep(second).await;
    let (segment, pack) = (SEGMENT.to_string(), PACK.to_string());
    let mut put = pin!(store.create_racing(&pack, "bytes".into(), 3));
    assert!(timeout(10 * second, &mut put).await.is_err() && store.usage().puts == 0);
    let sealed = store.create(&segment, "".into(), Urgency::Foreground).await;
    assert_eq!(sealed.unwrap(), Created::Won);
    store.lease().extend(store.host().now() + second);
    assert_eq!(put.await.unwrap(), Created::Won);
}
