//! Carrying out a mount's [`Election`]: its requests for the head, its link, and its steward.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use tarn_format::Epoch;
use tarn_host::{Channel, DialError, Link, Moment, Task};
use tarn_store::{Health, Version};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::log_probe::LogProbe;
use super::shared::{Shared, Signal};
use super::{outcasts, polling, raising, will};
use crate::MountError;
use crate::election::{Action, Answer, Claim, Election, Event, Facts};
use crate::head::{self, Precedence, Swap, Versioned};
use crate::keeper::Deputy;
use crate::message::{Greeting, Whereabouts, split};
use crate::steward::{self, Applicant, StewardHandle, Term};
use crate::timing::{ALLOWANCE_MAX, COMPLAINT, EXCHANGE, KNOCK, MOMENT, READ_LEASE};

struct Supervisor {
    shared: Arc<Shared>,
    election: Election,
    /// The read or swap of the head that is under way. It runs beside the handling of signals: a
    /// struggling store can take seconds over it, and meanwhile a new steward may summon this
    /// mount, and will suspend it if it does not join.
    request: Option<BoxFuture<'static, Answer>>,
    link: Option<(u64, Task)>,
    steward: Option<StewardHandle>,
    log_probe: LogProbe,
    /// Mounts that have come to join a steward that may be about to start here.
    early: Vec<(Moment, Applicant)>,
    /// Whether the mount has slept since it last read the head.
    has_slept: bool,
    /// The version of the head with which the mount began.
    first_version: Version,
}

/// Runs for as long as the mount does. `first` is the head as it was read a moment ago.
pub(super) async fn supervise(
    shared: Arc<Shared>,
    first: (Versioned, Option<Duration>),
    mut signals: mpsc::UnboundedReceiver<Signal>,
) {
    let (setup, host) = (&shared.setup, shared.setup.host.clone());
    let election = Election::new(setup.network.address(), setup.may_store, host.now());
    let identity = shared.with_state(|state| state.writer.as_ref().map(|writer| writer.identity()));
    let (request, link, steward, log_probe, early, has_slept) = Default::default();
    let first_version = first.0.version.clone();
    let mut supervisor = Supervisor {
        shared,
        election,
        request,
        link,
        steward,
        log_probe,
        early,
        has_slept,
        first_version,
    };
    supervisor.answered(Answer::Head { current: Box::new(first.0), age: first.1, identity });
    loop {
        supervisor.handle(Event::Tick);
        let now = host.now();
        supervisor.early.retain(|(arrived, _)| now - *arrived < READ_LEASE);
        let expiry = supervisor.early.first().map(|(arrived, _)| *arrived + READ_LEASE);
        let deadline = supervisor.election.next_timeout().into_iter().chain(expiry).min();
        tokio::select! {
            biased;
            Some(signal) = signals.recv() => supervisor.receive(signal),
            Some(answer) = OptionFuture::from(supervisor.request.as_mut()) => {
                supervisor.answered(answer)
            }
            Some(()) = OptionFuture::from(deadline.map(|at| sleep(at - now))) => {}
        }
    }
}

impl Supervisor {
    fn receive(&mut self, signal: Signal) {
        match (signal, &self.steward) {
            // A read-only mount that is polling reads the head instead of joining a steward that
            // may still be unable to reach the store.
            (Signal::Election(Event::Called(_)), _) if polling::answer_call(&self.shared) => {}
            (Signal::Election(event), _) => self.handle(event),
            (Signal::Link(number, event), _) => {
                if self.link.as_ref().is_some_and(|(current, _)| *current == number) {
                    self.handle(event);
                }
            }
            (Signal::Dormant, _) => {
                self.election.fall_asleep(self.shared.setup.host.now());
                (self.request, self.link, self.steward, self.log_probe) = Default::default();
                self.has_slept = true;
            }
            (Signal::Steward(event), Some(steward)) => steward.tell(*event),
            (Signal::Steward(event), None) => match *event {
                steward::Event::Applied(applicant) => {
                    self.early.push((self.shared.setup.host.now(), applicant))
                }
                steward::Event::Unstored(caller) => caller.send(&false),
                _ => {}
            },
        }
    }

    fn answered(&mut self, mut answer: Answer) {
        self.request = None;
        if let Answer::Head { current, .. } = &answer {
            answer = self.take_in(current).map_or_else(Answer::Unreadable, |()| answer);
        }
        self.shared.with_state(|state| match &answer {
            Answer::Unreadable(error)
                if state.is_waking() || matches!(error, MountError::OtherProtocol(_)) =>
            {
                state.mount_failure = Some(error.clone());
                self.shared.progress.notify_waiters();
            }
            Answer::Head { .. } if state.is_waking() => state.mount_failure = None,
            _ => {}
        });
        let usual = if matches!(answer, Answer::Nothing) { Duration::ZERO } else { EXCHANGE };
        let pause = match self.precedence_of_reads() {
            Precedence::First => self.shared.setup.jittered(usual),
            Precedence::Last => self.shared.setup.backed_off(usual),
        };
        self.handle(Event::Answered { answer, pause });
    }

    /// Fails if this mount must not act on this head.
    fn take_in(&mut self, current: &Versioned) -> Result<(), MountError> {
        let (shared, head) = (&self.shared, &current.head);
        raising::check_still_usable(&shared.setup, current, &self.first_version)?;
        if shared.with_state(|state| state.has_woken() && head.secret != state.secret) {
            return Err(MountError::Overslept);
        } else if head.volume != shared.reader.framing().volume() {
            return Err(MountError::NoVolume);
        }
        let has_slept = std::mem::take(&mut self.has_slept);
        let missing = has_slept.then(|| will::missing_here(&*shared.setup.network, head));
        shared.with_state(|state| {
            state.missing.extend(missing.into_iter().flatten());
            state.note_head(head);
        });
        Ok(())
    }

    fn handle(&mut self, event: Event) {
        if matches!(event, Event::Answered { .. } | Event::Named(_)) {
            self.election.set_address(self.shared.setup.network.address());
        }
        let facts = self.shared.with_state(|state| Facts {
            identity: state.writer.as_ref().map(|writer| writer.identity()),
            namespace: self.shared.setup.network.namespace(),
            epoch: state.epoch,
            read_lease_max: state.read_lease_max,
            is_cut_off_from_log: self.shared.setup.store.is_cut_off_from_log(),
            is_log_swamped: self.shared.setup.store.is_log_swamped()
                || self.log_probe.is_slow(state.now),
            is_errand: self.shared.setup.is_errand,
            outwaits_stalls: self.shared.setup.outwaits_stalls,
            is_head_fixed: self.shared.setup.store.is_head_fixed(),
            dead_steward: state.dead_steward().filter(|_| !self.log_probe.is_out()),
            is_served: state.is_served(),
            is_leaving: state.is_leaving,
            has_woken: state.has_woken(),
            ..self.shared.liveness.lock().facts(state.now)
        });
        self.election.handle(&facts, event);
        while let Some(action) = self.election.poll_action() {
            self.perform(action, &facts);
        }
    }

    fn perform(&mut self, action: Action, facts: &Facts) {
        let shared = self.shared.clone();
        let (setup, precedence, identity) =
            (shared.setup.clone(), self.precedence(), facts.identity);
        // Only a newcomer has not seen enough to bound the head's age for itself.
        let sceptic = facts.is_mounting.then(|| setup.store.clone());
        let found = move |read: Result<(Versioned, Option<_>), _>| match read {
            Ok((current, age)) => {
                let age = age.map(|age| sceptic.as_ref().map_or(age, |store| store.least_age(age)));
                Answer::Head { current: Box::new(current), age, identity }
            }
            Err(error) => Answer::Unreadable(error),
        };
        match action {
            Action::ReadHead { patience } => {
                if !facts.is_mounting {
                    self.log_probe.renew(&setup);
                }
                let precedence = self.precedence_of_reads();
                let read = async move { found(head::read(&setup, precedence, patience).await) };
                self.request = Some(read.boxed());
            }
            Action::Claim { claim, current } => {
                let swap = async move {
                    let swap = head::swap(&setup, current.version, current.head, precedence);
                    match timeout(COMPLAINT, swap).await {
                        Ok(Swap::Won { current, sent }) => Answer::Won { claim, current, sent },
                        Ok(Swap::Refused(why)) => Answer::Refused(why),
                        // When mounts start together all but one lose, and so find the winner.
                        Ok(Swap::Lost(Some(object))) => found(head::decode(object)),
                        Ok(Swap::Lost(None)) | Err(_) => Answer::Nothing,
                    }
                };
                self.request = Some(swap.boxed());
            }
            Action::Count(epoch, members) => {
                let count = async move {
                    let count = outcasts::count_answers(&*setup.network, members).await;
                    shared.tell_election(Event::Counted(epoch, count));
                };
                self.shared.setup.host.spawn(count.boxed());
            }
            Action::Cancel => self.request = None,
            Action::Dial(steward) => self.dial(steward, READ_LEASE + facts.allowance),
            Action::TakeOffice { claim, current, sent } => self.take_office(claim, *current, sent),
            Action::LeaveOffice => self.steward = None,
            Action::Disconnect => {
                self.link = None;
                shared.with_state(|state| shared.disconnect(state));
            }
            Action::Suspend(writer) => shared.with_state(|state| shared.suspend(state, writer)),
            Action::Expire(writer) => shared.with_state(|state| shared.expire(state, writer)),
            Action::BeginPolling(head, pages_from) => {
                self.link = None;
                shared.with_state(|state| polling::begin(&shared, state, &head, pages_from));
            }
            Action::ForgoPolling => {
                let is_newcomer = shared.liveness.lock().is_newcomer() && !facts.has_woken;
                match is_newcomer {
                    true => self.perform(Action::Fail(MountError::NoPolling), facts),
                    false => tracing::error!("calls wait, since {}", MountError::NoPolling),
                }
            }
            // The error fails a mount that is still starting. A running mount can only log it and
            // keep trying.
            Action::Fail(error) => {
                if !facts.is_mounting || facts.has_woken {
                    tracing::error!("{error}");
                }
                shared.with_state(|state| state.mount_failure = Some(error));
                shared.progress.notify_waiters();
            }
        }
    }

    fn dial(&mut self, Whereabouts { epoch, address }: Whereabouts, patience: Duration) {
        let is_mounting = self.shared.liveness.lock().is_mounting();
        self.start_link(epoch, address.clone(), async move |shared, link_number| {
            let knock = async {
                sleep(KNOCK).await;
                if shared.setup.network.knock(&address).await.is_err() {
                    std::future::pending().await
                }
            };
            let give_up = async {
                if !is_mounting {
                    return sleep(patience).await;
                }
                tokio::select! {
                    biased;
                    () = knock => {}
                    () = run_for(patience) => return,
                }
                shared.with_state(|state| state.has_found_stall = true);
                shared.signal(Signal::Link(link_number, Event::Knocked));
                // The steward may be too busy for a quick handshake, and another would be no quicker.
                run_for(patience + ALLOWANCE_MAX).await
            };
            let link = tokio::select! {
                biased;
                link = shared.setup.network.dial(&address, Channel::Control) => link?,
                () = give_up => return Err(DialError::Unreachable("it timed out".into())),
            };
            let (sender, mut receiver) = split(link);
            shared.signal(Signal::Link(link_number, Event::Connected));
            let Some((join, joining)) = shared.prepare_join(link_number, false, None).await else {
                return Ok(());
            };
            sender.send(&Greeting::Join(Box::new(join)));
            shared.follow(joining, sender, &mut receiver).await;
            if let Some(theirs) = receiver.mismatch() {
                shared.tell_election(Event::Failed(MountError::OtherProtocol(theirs)));
            }
            Ok(())
        });
    }

    fn take_office(&mut self, mut claim: Claim, current: Versioned, sent: Moment) {
        let (shared, epoch) = (&self.shared, current.head.epoch);
        let signals = shared.signals.clone();
        let ended = move || _ = signals.send(Signal::Election(Event::TermEnded(epoch)));
        let deputy = Deputy::default();
        let shares_lane = shared.with_state(|state| {
            state.deputy = deputy.clone();
            state.took_office_unseated = claim.writer.is_none();
            state.shares_lane
        });
        // A steward that resumed the volume may have handed over, or died, before its wait was over.
        let inherited = shared.with_state(|state| state.first_new_writer);
        claim.first_new_writer = claim.first_new_writer.or(inherited);
        let memoirs = shared.state.read().memoirs.clone();
        let term = Term { claim, current, sent, shares_lane, deputy, memoirs };
        let (reader, signs) = (shared.reader.clone(), shared.signs.clone());
        let steward = StewardHandle::start(shared.setup.clone(), reader, signs, term, ended);
        self.early
            .drain(..)
            .for_each(|(_, applicant)| steward.tell(steward::Event::Applied(applicant)));
        shared.with_state(|state| {
            state.dead.iter().for_each(|it| steward.tell(steward::Event::Died(*it)))
        });
        self.steward = Some(steward);
        self.start_link(epoch, shared.setup.network.address(), async move |shared, link_number| {
            let (ours, theirs) = Link::pair();
            let Some((join, joining)) = shared.prepare_join(link_number, true, claim.writer).await
            else {
                return Ok(());
            };
            let (sender, receiver) = split(theirs);
            let applicant = Applicant { join: Box::new(join), sender, receiver, is_host: true };
            shared.tell_steward(steward::Event::Applied(applicant));
            let (sender, mut receiver) = split(ours);
            shared.follow(joining, sender, &mut receiver).await;
            Ok(())
        });
    }

    /// Gives up any link, and runs `attend` as the new one, to the steward of `epoch` at `address`.
    fn start_link<F>(
        &mut self,
        epoch: Epoch,
        address: String,
        attend: impl FnOnce(Arc<Shared>, u64) -> F,
    ) where
        F: Future<Output = Result<(), DialError>> + Send + 'static,
    {
        let shared = self.shared.clone();
        let number = shared.with_state(|state| {
            shared.disconnect(state);
            state.hear_of(epoch);
            state.link_number
        });
        let attending = attend(shared.clone(), number);
        let task = Task::spawn(&self.shared.setup.host, async move {
            let was_refused = attending.await == Err(DialError::Refused);
            let has_died = was_refused && shared.setup.network.has_died(&address);
            shared.signal(Signal::Link(number, Event::LinkEnded { was_refused, has_died }));
        });
        self.link = Some((number, task));
    }

    /// While the store throttles and the steward answers, only a few mounts insist on watching the head. All together they
    /// would use up the requests that its renewal needs.
    fn precedence_of_reads(&self) -> Precedence {
        let state = self.shared.state.read();
        let is_spare = self.shared.setup.store.health() == Health::Throttling
            && state.is_in_touch()
            && !state.is_among_oldest();
        drop(state);
        if is_spare { Precedence::Last } else { self.precedence() }
    }

    /// A mount that has slept backs off only for a while, since its programs' calls have deadlines.
    fn precedence(&self) -> Precedence {
        let facts = self.shared.liveness.lock().facts(self.shared.setup.host.now());
        let is_awaited = facts.in_use_since.is_some_and(|since| facts.now - since > COMPLAINT)
            && self.shared.state.read().has_woken();
        if facts.is_mounting && !is_awaited { Precedence::Last } else { Precedence::First }
    }
}

/// Sleeps in steps, so that the time for which this process is kept from running counts for little.
async fn run_for(time: Duration) {
    for _ in 0..time.div_duration_f32(MOMENT).round() as u32 {
        sleep(MOMENT).await;
    }
}
