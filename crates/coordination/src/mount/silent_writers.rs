//! Finding out, before a read-only mount polls, that no writer has returned a change which the lanes lack.
//!
//! The store looks the same after a crash as during a stall, and a writer that is cut off outlasts any wait. So each writer
//! must say so itself, be known to be dead, or be dropped from the head by a steward. See `journal/read-only-keys.md`.

use futures::future::join_all;
use tarn_format::{Head, Member, WriterId};
use tarn_host::Channel;
use tokio::time::{sleep, timeout};

use super::shared::Shared;
use super::state::State;
use super::will::is_missing;
use crate::message::{Greeting, split};
use crate::timing::{COMPLAINT, EXCHANGE, RESPITE};
use crate::{MountError, Setup};

impl State {
    /// Whether this mount is `writer`, and has changes to store or could make some. Those that it carries or keeps count,
    /// since they outlive their maker.
    pub(super) fn may_have_unstored(&self, writer: WriterId) -> bool {
        let current = self.writer.as_ref().filter(|it| it.id == writer);
        current.is_some_and(|it| !it.outbox.is_empty() || self.has_read_lease())
            || self.kept.ids().any(|batch| !self.view.has_applied(batch))
    }
}

/// Returns once no writer of `head` has anything more to store. A mount that is starting fails if one stays silent.
pub(super) async fn outlast(shared: &Shared, head: &Head) {
    let own = shared.with_state(|state| state.writer_id());
    let writers = head.members.iter().filter(|it| !it.is_read_only && it.may_return());
    let mut living =
        Vec::from_iter(writers.filter(|it| Some(it.writer) != own && !is_dead(shared, it)));
    loop {
        join_all(living.iter().map(|it| outlast_one(shared, it))).await;
        // One that has died meanwhile may have left its changes with one that had already answered.
        if living.extract_if(.., |it| is_dead(shared, it)).count() == 0 {
            return;
        }
    }
}

fn is_dead(shared: &Shared, member: &Member) -> bool {
    shared.with_state(|state| state.dead.contains(&member.writer))
        || is_missing(&*shared.setup.network, member)
}

async fn outlast_one(shared: &Shared, member: &Member) {
    let host = &shared.setup.host;
    let (mut answered_at, mut has_warned, mut has_complained) = (host.now(), false, false);
    while !is_dead(shared, member) {
        match timeout(RESPITE, ask(&shared.setup, member)).await.ok().flatten() {
            Some(false) => return,
            Some(true) => answered_at = host.now(),
            None if has_complained || host.now() - answered_at < COMPLAINT => {}
            None => {
                has_complained = true;
                complain(shared, MountError::SilentWriter(member.address.clone()));
            }
        }
        if !std::mem::replace(&mut has_warned, true) {
            let Member { writer, address, .. } = member;
            tracing::warn!(%writer, address, "operations wait for what a silent writer has yet to store");
        }
        sleep(EXCHANGE).await;
    }
}

fn complain(shared: &Shared, error: MountError) {
    shared.with_state(|state| match state.is_mounting() && !state.has_woken() {
        true => state.mount_failure = Some(error),
        false => tracing::error!("calls wait, since {error}; if it has gone, run `tarn gc`"),
    });
    shared.progress.notify_waiters();
}

async fn ask(setup: &Setup, Member { writer, address, .. }: &Member) -> Option<bool> {
    let (sender, mut receiver) = split(setup.network.dial(address, Channel::Control).await.ok()?);
    sender.send(&Greeting::Unstored(*writer));
    // A namesake on another machine would reach itself, and be told that it is not that writer.
    receiver.next().await.filter(|_| *address != setup.network.address())
}
