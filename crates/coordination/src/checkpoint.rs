//! What a fork asks of its parent's steward: a checkpoint, so that it need not read the lanes, and a mark.

use tarn_format::{Head, ObjectId};
use tarn_host::{Channel, Network};
use tokio::time::timeout;

use crate::message::{Greeting, split};
use crate::timing::{CHECKPOINT_REQUEST, EXCHANGE};

/// Asks the steward that `head` names to put `segments` in the index, and waits a while for that. Only a
/// later head shows whether it has.
pub async fn request_checkpoint(network: &dyn Network, head: &Head, segments: Vec<ObjectId>) {
    request(network, head, Greeting::Checkpoint(segments)).await;
}

/// Asks the steward that `head` names to mark its next head as having pins. On a slow store its swaps
/// leave no gap in which anybody else could. Only a later head shows whether it has.
pub async fn request_mark(network: &dyn Network, head: &Head) {
    request(network, head, Greeting::Mark).await;
}

async fn request(network: &dyn Network, head: &Head, greeting: Greeting) {
    let Some(steward) = &head.steward else { return };
    network.trust(&head.secret);
    if let Ok(Ok(link)) = timeout(EXCHANGE, network.dial(&steward.address, Channel::Control)).await
    {
        let (sender, mut receiver) = split(link);
        sender.send(&greeting);
        let _ = timeout(CHECKPOINT_REQUEST, receiver.next::<bool>()).await;
    }
}
