//! What a fork asks of its parent's steward: a checkpoint, so that it need not read the lanes.

use tarn_format::{Head, ObjectId};
use tarn_host::{Channel, Network};
use tokio::time::timeout;

use crate::message::{Greeting, split};
use crate::timing::{CHECKPOINT_REQUEST, EXCHANGE};

/// Asks the steward that `head` names to put `segments` in the index, and waits a while for that. Only a
/// later head shows whether it has.
pub async fn request_checkpoint(network: &dyn Network, head: &Head, segments: Vec<ObjectId>) {
    let Some(steward) = &head.steward else { return };
    network.trust(&head.secret);
    if let Ok(Ok(link)) = timeout(EXCHANGE, network.dial(&steward.address, Channel::Control)).await
    {
        let (sender, mut receiver) = split(link);
        sender.send(&Greeting::Checkpoint(segments));
        let _ = timeout(CHECKPOINT_REQUEST, receiver.next::<bool>()).await;
    }
}
