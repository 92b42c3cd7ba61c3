//! Opening a link: to the steward that the head names, or to a new one in this process.

use std::sync::Arc;
use std::time::Duration;

use tarn_format::Epoch;
use tarn_host::{Channel, DialError, Link, Moment, Task};
use tokio::time::timeout;

use super::LOOK_INTERVAL;
use super::{Signal, Supervisor};
use crate::head::{self, Swap, Versioned};
use crate::message::{Greeting, Whereabouts, split};
use crate::mount::Shared;
use crate::mount::takeover;
use crate::steward::{Applicant, StewardHandle, Succession, Term};
use crate::{MountError, Timing};

const DIAL_DEADLINE: Duration = Duration::from_secs(2);
const WELCOME_DEADLINE: Duration = Duration::from_secs(15);
const TAKEOVER_DEADLINE: Duration = Duration::from_secs(5);

pub(super) struct Attempt {
    pub(super) number: u64,
    pub(super) epoch: Epoch,
    address: String,
    began: Moment,
    _task: Task,
}

impl Supervisor {
    /// A steward that leaves names its successor, but another mount may win that epoch instead.
    pub(super) fn is_linked_to(&self, steward: &Whereabouts) -> bool {
        let is_settled =
            self.steward.is_some() || self.shared.with_state(|state| state.session.is_some());
        self.link.as_ref().is_some_and(|link| {
            link.epoch > steward.epoch
                || (link.epoch == steward.epoch && (is_settled || link.address == steward.address))
        })
    }

    pub(super) fn should_dial(&self, steward: &Whereabouts) -> bool {
        let is_linked = self.is_linked_to(steward);
        self.shared.with_state(|state| {
            let is_stuck = |link: &Attempt| match &state.session {
                Some(session) => state.now - session.heard_at > Timing::PATIENCE,
                None => state.now - link.began > WELCOME_DEADLINE,
            };
            steward.epoch >= state.epoch && (!is_linked || self.link.as_ref().is_some_and(is_stuck))
        })
    }

    pub(super) fn dial(&mut self, steward: Whereabouts) {
        self.start_link(steward.clone(), async move |shared, link_number| {
            let dialled = timeout(
                DIAL_DEADLINE,
                shared.setup.network.dial(&steward.address, Channel::Control),
            )
            .await;
            let (sender, mut receiver) =
                split(dialled.unwrap_or(Err(DialError::Unreachable("it timed out".into())))?);
            shared.signal(Signal::Connected { link_number });
            let (join, joining) = shared.prepare_join(link_number, false, None).await;
            sender.send(&Greeting::Join(Box::new(join)));
            shared.follow(joining, sender, &mut receiver).await;
            if let Some(error) = receiver.mismatch() {
                shared.signal(Signal::Failed(error));
            }
            Ok(())
        });
    }

    pub(super) async fn take_over(
        &mut self,
        current: Versioned,
        first_seen: Moment,
        succession: Succession,
    ) {
        let shared = self.shared.clone();
        let network = &shared.setup.network;
        let (writer, shares_lane) =
            shared.with_state(|state| (state.writer_id(), state.shares_lane));
        let (next, host_writer) = takeover::claim(current.head, writer, network.address());
        let (current, sent) = match timeout(
            TAKEOVER_DEADLINE,
            head::swap(&shared.setup, current.version, next, self.precedence()),
        )
        .await
        {
            Ok(Swap::Won { current, sent }) => (*current, sent),
            Ok(Swap::Refused(why)) => return self.fail(MountError::HeadUnwritable(why)),
            // When mounts start together all but one lose, and what they found names the winner.
            Ok(Swap::Lost(Some(found))) => {
                return Box::pin(self.take_in(head::decode(found), writer)).await;
            }
            Ok(Swap::Lost(None)) | Err(_) => return self.look_after(Duration::ZERO),
        };
        let epoch = current.head.epoch;
        // The swap succeeded, so no renewal followed the one that we saw.
        let inherited_validity = first_seen + Timing::VALIDITY + Timing::DRIFT;
        let term = Term { current, sent, inherited_validity, succession, host_writer, shares_lane };
        let signals = shared.signals.clone();
        let ended = move || _ = signals.send(Signal::StewardEnded(epoch));
        let steward =
            StewardHandle::start(shared.setup.clone(), shared.reader.clone(), term, ended);
        self.early.drain(..).for_each(|(_, applicant)| steward.admit(applicant));
        (self.steward, self.has_held_office) = (Some((epoch, steward)), true);
        let reserved = host_writer.filter(|_| writer.is_none());
        self.start_link(
            Whereabouts { epoch, address: network.address() },
            async move |shared, link_number| {
                let (ours, theirs) = Link::pair();
                let (join, joining) = shared.prepare_join(link_number, true, reserved).await;
                let (sender, receiver) = split(theirs);
                shared.signal(Signal::Applied(Box::new(Applicant {
                    join,
                    sender,
                    receiver,
                    is_host: true,
                })));
                let (sender, mut receiver) = split(ours);
                shared.follow(joining, sender, &mut receiver).await;
                Ok(())
            },
        );
    }

    /// Gives up any link, and runs `attend` as the new one.
    fn start_link<F>(
        &mut self,
        Whereabouts { epoch, address }: Whereabouts,
        attend: impl FnOnce(Arc<Shared>, u64) -> F,
    ) where
        F: Future<Output = Result<(), DialError>> + Send + 'static,
    {
        let (shared, began) = (self.shared.clone(), self.now());
        let number = shared.with_state(|state| {
            shared.disconnect(state);
            state.epoch = state.epoch.max(epoch);
            state.link_number
        });
        let attending = attend(shared.clone(), number);
        let task = Task::spawn(&self.shared.setup.host, async move {
            let was_refused = attending.await == Err(DialError::Refused);
            shared.signal(Signal::LinkEnded { link_number: number, was_refused });
        });
        self.link = Some(Attempt { number, epoch, address, began, _task: task });
        self.look_at = began + LOOK_INTERVAL;
    }
}
