//! Letting the other mounts know for certain that this one has died.
//!
//! Silence, or a closed port, may be a stall or a firewall, so a suspended mount keeps its locks for its write lease. But a
//! process that outlives the daemon can say that it is dead, once the kernel has dropped its pages. The *will* is all that this takes.

use std::collections::BTreeSet;

use futures::future::join_all;
use minicbor::{Decode, Encode};
use tarn_format::{Head, Member, WriterId, tagged};
use tarn_host::{Channel, Network, Secret};
use tokio::time::timeout;

use super::shared::{Executor, Mount, Shared};
use super::state::State;
use crate::election::Event;
use crate::message::{Greeting, ToSteward, split};
use crate::steward;
use crate::timing::FIRST_CONTACT;

/// So many of the oldest mounts replace a dead steward at once. All of them together would only collide at the store.
const HEIRS: usize = 3;

#[derive(Encode, Decode)]
#[rustfmt::skip]
struct Will {
    #[cbor(n(0), with = "minicbor::bytes")] secret: Secret,
    #[n(1)] writer: WriterId,
    /// All of them are told, since any may be the next steward.
    #[n(2)] others: Vec<String>,
}

impl Mount {
    /// Keeps `executor` supplied with this mount's will, which holds the volume's secret. Call it at most once.
    pub fn leave_will_with(&self, executor: Executor) {
        let _ = self.shared.executor.set(executor);
        self.shared.with_state(|state| self.shared.revise_will(state));
    }
}

impl State {
    /// As in [`Facts::dead_steward`](crate::election::Facts::dead_steward).
    pub(super) fn dead_steward(&self) -> Option<WriterId> {
        Some(self.roster.steward)
            .filter(|steward| self.is_among_oldest() && self.dead.contains(steward))
    }

    /// Whether this mount is one of the few that should be the first to replace the steward.
    pub(super) fn is_among_oldest(&self) -> bool {
        let living = self.roster.members.iter().filter(|(member, _)| !self.dead.contains(member));
        living.take(HEIRS).any(|(member, _)| Some(*member) == self.writer_id())
    }
}

impl Shared {
    pub(super) fn note_death(&self, writer: WriterId) {
        self.with_state(|state| {
            state.dead.insert(writer);
            state.send(&ToSteward::Died(writer));
            // A steward that is still recovering has welcomed nobody, not even its own mount.
            self.tell_steward(steward::Event::Died(writer));
            if state.dead_steward().is_some() {
                self.tell_election(Event::StewardDied);
            }
        });
    }

    pub(super) fn revise_will(&self, state: &State) {
        let Some(executor) = self.executor.get() else { return };
        let will = state.writer_id().map(|writer| {
            let others = state.roster.members.iter().filter(|(member, _)| *member != writer);
            Will {
                secret: state.secret,
                writer,
                others: others.map(|(_, it)| it.clone()).collect(),
            }
        });
        let will = will.filter(|will| !will.others.is_empty());
        executor(&will.map_or(Vec::new(), |it| tagged::encode(&it)));
    }
}

/// Tells the other mounts that the one which left `will` is dead. Its daemon must have ended, and its kernel have no pages.
pub async fn execute_will(network: &dyn Network, will: &[u8]) {
    let Some(Will { secret, writer, others }) = tagged::decode(will) else { return };
    network.trust(&secret);
    let tell = async |address: String| {
        let (sender, mut receiver) = split(network.dial(&address, Channel::Control).await.ok()?);
        sender.send(&Greeting::Died(writer));
        receiver.next::<bool>().await
    };
    let _ = timeout(FIRST_CONTACT, join_all(others.into_iter().map(tell))).await;
}

/// The members that ran beside this mount, and whose processes have ended. If all died at once, no will reached anybody.
pub(super) fn missing_here(network: &dyn Network, head: &Head) -> BTreeSet<WriterId> {
    head.members.iter().filter(|it| is_missing(network, it)).map(|it| it.writer).collect()
}

/// The same for one member, which is not this mount.
pub(super) fn is_missing(network: &dyn Network, member: &Member) -> bool {
    member.namespace == Some(network.namespace())
        && (member.address == network.address() || network.has_died(&member.address))
}

#[cfg(test)]
#[test]
fn a_will_has_its_golden_bytes() {
    let will = Will { secret: [7; 32], writer: WriterId(3), others: vec!["a:1".into()] };
    assert_eq!(
        tagged::encode(&will),
        [&b"\x83\x58\x20"[..], &[7; 32], b"\x03\x81\x63a:1"].concat()
    );
}
