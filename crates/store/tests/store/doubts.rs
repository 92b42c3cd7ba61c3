//! A segment is in doubt just if one of its PUTs has had no answer.

use std::time::Duration;

use tarn_format::{ObjectId, WriterId};
use tarn_store::{Created, Doubt, REQUEST_LIFE, Urgency};
use tokio::time::sleep;

use crate::script::Fate::{Answered, Delayed, ReplyLost, Trickling};
use crate::script::{FOR_EVER_MS, scripted};

#[tokio::test(start_paused = true)]
async fn only_a_put_that_is_never_answered_leaves_a_doubt() {
    let (writer, doubt) = (WriterId(1), Doubt { last_slot: 7, is_awaited: false });
    let key = ObjectId::Segment { writer, slot: 7 }.to_string();
    for (first, puts, is_in_doubt) in [
        (Answered(1), 1, false),
        (Trickling(9000), 1, false),
        (Delayed(1000), 2, false),
        (Delayed(FOR_EVER_MS), 2, true),
        (ReplyLost, 2, true),
    ] {
        let (store, _) = scripted([first]);
        let created = store.create(&key, "bytes".into(), Urgency::Foreground).await;
        assert_eq!((created.unwrap(), store.usage().puts), (Created::Won, puts));
        sleep(Duration::from_secs(3)).await;
        assert_eq!(store.doubts().get(&writer), is_in_doubt.then_some(&doubt));
        sleep(REQUEST_LIFE).await;
        assert!(store.doubts().is_empty());
    }
}
