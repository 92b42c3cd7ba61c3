//! Counting the suspended mounts that are alive, for one that cannot reach its steward either (`election/majority.rs`).

use futures::future::join_all;
use tarn_format::Member;
use tarn_host::{Channel, Network};
use tokio::time::timeout;

use crate::message::{Greeting, split};
use crate::timing::RESPITE;

/// How many of `members` answer a question. An open port would not do, since a frozen mount has one too.
pub(super) async fn count_answers(network: &dyn Network, members: Vec<Member>) -> usize {
    let ask = async |member: Member| {
        let link = network.dial(&member.address, Channel::Control).await.ok()?;
        let (sender, mut receiver) = split(link);
        sender.send(&Greeting::Unstored(member.writer));
        receiver.next::<bool>().await
    };
    let answers = join_all(members.into_iter().map(|it| timeout(RESPITE, ask(it)))).await;
    answers.into_iter().flatten().flatten().count()
}
