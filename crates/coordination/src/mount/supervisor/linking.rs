//! Opening a link: to the steward that the head names, or to a new one in this process.

use std::sync::Arc;
use std::time::Duration;

use tarn_format::{Epoch, WriterId};
use tarn_host::{Channel, DialError, Link, Moment, Task};
use tokio::time::timeout;

use super::LOOK_INTERVAL;
use super::{Signal, Supervisor};
use crate::Timing;
use crate::message::{Greeting, Whereabouts, split};
use crate::mount::Shared;
use crate::steward::{Applicant, StewardHandle, Term};

const DIAL_DEADLINE: Duration = Duration::from_secs(2);
const WELCOME_DEADLINE: Duration = Duration::from_secs(15);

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

    pub(super) fn take_office(&mut self, term: Term, reserved: Option<WriterId>) {
        let shared = self.shared.clone();
        let epoch = term.current.head.epoch;
        let signals = shared.signals.clone();
        let ended = move || _ = signals.send(Signal::StewardEnded(epoch));
        let steward =
            StewardHandle::start(shared.setup.clone(), shared.reader.clone(), term, ended);
        self.early.drain(..).for_each(|(_, applicant)| steward.admit(applicant));
        (self.steward, self.has_held_office) = (Some((epoch, steward)), true);
        self.last_term = Some((self.now(), self.now()));
        self.start_link(
            Whereabouts { epoch, address: shared.setup.network.address() },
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
