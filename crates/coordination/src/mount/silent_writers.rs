//! Finding out, before a read-only mount polls, that no writer has returned a change which the lanes lack.
//!
//! The store looks the same after a crash as during a stall, but the network need not. So each writer is asked, and one
//! that may only be stalled is waited for until its write lease is over. See `journal/bugs/read-only-mount-misses-a-lone-writers-change.md`.

use std::time::Duration;

use futures::future::join_all;
use tarn_format::{Head, Member, WriterId};
use tarn_host::{Channel, DialError};
use tokio::time::{sleep, timeout};

use super::shared::Shared;
use super::state::State;
use crate::Setup;
use crate::message::{Greeting, split};
use crate::timing::{EXCHANGE, LEASE, RESPITE};

/// A writer that has been stopped for this long has lapsed, however slow its clock.
const LAPSE: Duration = LEASE.saturating_add(RESPITE);

impl State {
    /// Whether this mount is `writer`, and has changes to store or could make some.
    pub(super) fn may_have_unstored(&self, writer: WriterId) -> bool {
        let current = self.writer.as_ref().filter(|it| it.id == writer);
        current.is_some_and(|it| it.outbox.has_own() || self.has_read_lease())
    }

    /// The members of `head` that may have changes of which this mount has been sent no copy.
    fn writers_to_ask<'a>(&self, head: &'a Head) -> Vec<&'a Member> {
        let may_return = |it: &&Member| !it.is_read_only && it.end.is_none_or(|end| end.sealed);
        let mut writers = Vec::from_iter(head.members.iter().filter(may_return));
        let own = self.writer_id().and_then(|id| head.member(id));
        let is_keeper = own.is_some_and(|own| own.end.is_none())
            && self.read_lease_max.is_some_and(|(welcomed_in, _)| welcomed_in == head.epoch)
            && writers.iter().filter(|it| it.end.is_none()).count() == 1;
        writers.retain(|it| !is_keeper || it.end.is_some());
        writers
    }
}

/// Returns once no writer of `head`, which has `stood` for so long, is thought to have anything more to store.
pub(super) async fn outlast(shared: &Shared, head: &Head, stood: Duration) {
    let writers = shared.with_state(|state| state.writers_to_ask(head));
    join_all(writers.into_iter().map(|writer| outlast_one(shared, writer, stood))).await;
}

async fn outlast_one(shared: &Shared, member: &Member, stood: Duration) {
    let Setup { host, network, .. } = &shared.setup;
    let (Member { writer, address, .. }, began) = (member, host.now());
    let (mut answered_at, mut has_warned) = (began, false);
    while !shared.with_state(|state| state.dead.contains(writer)) {
        match timeout(RESPITE, ask(&shared.setup, member)).await.ok().flatten() {
            Some(false) => return,
            Some(true) => answered_at = host.now(),
            None => {
                // A process may have been stopped long after an outage left the head standing.
                let is_stopped = timeout(RESPITE, network.knock(address)).await == Ok(Ok(()));
                let earlier =
                    if is_stopped || answered_at > began { Duration::ZERO } else { stood };
                if earlier + (host.now() - answered_at) > LAPSE {
                    return;
                }
            }
        }
        if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(%writer, address, "operations wait for what a silent writer has yet to store");
        }
        sleep(EXCHANGE).await;
    }
}

async fn ask(setup: &Setup, Member { writer, address, .. }: &Member) -> Option<bool> {
    let (sender, mut receiver) = match setup.network.dial(address, Channel::Control).await {
        Ok(link) => split(link),
        Err(error) => return (error == DialError::Refused).then_some(false),
    };
    sender.send(&Greeting::Unstored(*writer));
    receiver.next().await
}
