//! Answering those who dial this mount.

use std::sync::Arc;

use futures::FutureExt;
use tarn_host::Channel;
use tokio::time::timeout;

use super::shared::Shared;
use crate::election::Event;
use crate::message::{Greeting, split};
use crate::steward::{self, Applicant};
use crate::timing::LEASE;

/// Takes the calls of other mounts: those that want a steward, and stewards that want this mount.
pub(super) async fn answer_callers(shared: Arc<Shared>) {
    loop {
        let (sender, mut receiver) = split(shared.setup.network.accept(Channel::Control).await);
        let callee = Arc::downgrade(&shared);
        let answer = async move {
            let greeting = timeout(LEASE, receiver.next()).await.ok()??;
            let shared = callee.upgrade()?;
            match greeting {
                Greeting::Join(join) => {
                    let applicant = Applicant { join, sender, receiver, is_host: false };
                    shared.tell_steward(steward::Event::Applied(applicant));
                }
                Greeting::Died(writer) => {
                    shared.note_death(writer);
                    sender.send(&true);
                }
                Greeting::Unstored(writer) => {
                    match shared.with_state(|state| state.may_have_unstored(writer)) {
                        true => sender.send(&true),
                        false => shared.tell_steward(steward::Event::Unstored(sender)),
                    }
                }
                Greeting::Status => shared.tell_steward(steward::Event::Status(sender)),
                Greeting::Checkpoint(segments) => {
                    shared.tell_steward(steward::Event::Checkpoint(segments, sender))
                }
                Greeting::Summons { writer, steward } => {
                    let is_here = shared.with_state(|state| {
                        if state.writer.is_none() {
                            // We are about to deny being `writer`, yet an earlier steward's welcome
                            // that gives us that id may still be on its way. Noting the newer epoch
                            // makes us ignore that welcome.
                            state.hear_of(steward.epoch);
                        }
                        state.writer_id() == Some(writer)
                    });
                    sender.send(&is_here);
                    if is_here {
                        shared.tell_election(Event::Called(steward));
                    }
                }
            }
            Some(())
        };
        shared.setup.host.spawn(answer.map(drop).boxed());
    }
}
