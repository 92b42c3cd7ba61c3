//! Keeping a mount attached to a steward, or making it one.
//!
//! While the steward serves it, a mount never reads the head. Otherwise it watches the head,
//! dials whoever that names, and takes over if [`takeover::grounds`] says so.

mod errand;
mod linking;

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use tarn_format::{Epoch, Head, LaneEnd};
use tarn_host::Moment;
use tokio::sync::mpsc;
use tokio::time::sleep;

use self::errand::Errand;
use self::linking::Attempt;
use super::Shared;
use super::state::Identity;
use super::takeover::{self, Sighting, Trouble};
use crate::head::{self, Precedence, Versioned};
use crate::message::{Sender, Whereabouts};
use crate::steward::{Applicant, StewardHandle, Succession};
use crate::{MountError, Setup, Timing};

const LOOK_INTERVAL: Duration = Duration::from_millis(300);
const LOOK_INTERVAL_MIN: Duration = Duration::from_millis(40);

pub(super) enum Signal {
    /// A mount wants to join the steward that it believes is here.
    Applied(Box<Applicant>),
    /// Somebody wants the testimony of the steward that they believe is here.
    Census(Sender),
    Redirect(Whereabouts),
    Succeed(Box<Versioned>),
    Connected {
        link_number: u64,
    },
    LinkEnded {
        link_number: u64,
        was_refused: bool,
    },
    StewardEnded(Epoch),
    Failed(MountError),
    /// The mount may not be getting what it needs.
    Starving,
    /// The mount has lost its id, and with it any link and any office.
    Restart,
}

struct Supervisor {
    shared: Arc<Shared>,
    link: Option<Attempt>,
    errand: Option<Errand>,
    steward: Option<(Epoch, StewardHandle)>,
    /// Mounts that have come to join a steward that may be about to start here.
    early: Vec<(Moment, Applicant)>,
    trouble: Option<Trouble>,
    /// Newcomers that a firewall keeps apart would otherwise depose each other without end.
    has_held_office: bool,
    last_term: Option<(Moment, Moment)>,
    looked_at: Moment,
    look_at: Moment,
}

pub(super) async fn first_sighting(setup: &Setup) -> Result<Sighting, MountError> {
    let (current, age) = head::read_patiently(setup).await?;
    Ok(Sighting::new(current, age, setup.host.now()))
}

pub(super) async fn supervise(
    shared: Arc<Shared>,
    first: Sighting,
    mut signals: mpsc::UnboundedReceiver<Signal>,
) {
    let now = shared.setup.host.now();
    let mut supervisor = Supervisor {
        shared,
        link: None,
        errand: None,
        steward: None,
        early: Vec::new(),
        trouble: None,
        has_held_office: false,
        last_term: None,
        looked_at: now,
        look_at: now,
    };
    supervisor.consider(first, None);
    loop {
        let now = supervisor.now();
        supervisor.early.retain(|(arrived, _)| now - *arrived < Timing::PATIENCE);
        let (is_served, has_left) = (supervisor.shared)
            .with_state(|state| (state.is_served(), state.is_leaving && state.writer.is_none()));
        if let (Some(_), Some((_, ended))) = (&supervisor.steward, &mut supervisor.last_term) {
            *ended = now;
        }
        let must_look = supervisor.steward.is_none() && !is_served && !has_left;
        if !must_look {
            supervisor.trouble = None;
        }
        let may_look = must_look && supervisor.errand.is_none();
        let report = OptionFuture::from(supervisor.errand.as_mut().map(|it| &mut it.report));
        tokio::select! {
            biased;
            Some(signal) = signals.recv() => supervisor.handle(signal, has_left),
            Some(report) = report => supervisor.handle_report(report),
            () = sleep(supervisor.look_at - now), if may_look => supervisor.look(),
            () = sleep(Timing::PATIENCE), if !supervisor.early.is_empty() => {}
        }
    }
}

impl Supervisor {
    fn handle(&mut self, signal: Signal, has_left: bool) {
        let now = self.now();

        match signal {
            Signal::Applied(applicant) => match &self.steward {
                Some((_, steward)) => steward.admit(*applicant),
                None => self.early.push((now, *applicant)),
            },
            Signal::Census(caller) => {
                if let Some((_, steward)) = &self.steward {
                    steward.testify_to(caller);
                }
            }
            Signal::Redirect(steward) => {
                let is_current = self.shared.with_state(|state| {
                    steward.epoch >= state.epoch && !self.shared.vigil_answers_call(state)
                });
                if is_current && !has_left && !self.is_linked_to(&steward) {
                    if let Some((epoch, _)) = self.steward.take() {
                        tracing::info!(%epoch, "no longer the steward: its successor has called");
                    }
                    self.dial(steward);
                }
            }
            Signal::Succeed(current) => self.claim(*current, now, Succession::Vacancy),
            Signal::Connected { link_number } => {
                if self.link.as_ref().is_some_and(|link| link.number == link_number) {
                    self.trouble().connected_at.get_or_insert(now);
                }
            }
            Signal::LinkEnded { link_number, was_refused } => {
                if let Some(ended) = self.link.take_if(|link| link.number == link_number) {
                    // The steward's own mount cannot do without its link, nor it without its mount.
                    self.steward = None;
                    self.shared.with_state(|state| self.shared.disconnect(state));
                    self.look_at = match was_refused {
                        true => self.look_at.min(self.looked_at + LOOK_INTERVAL),
                        false => self.looked_at + LOOK_INTERVAL_MIN,
                    };
                    // For a running mount a refusal may be a firewall, and haste would gain little:
                    // writes must wait out the old validity anyway.
                    if was_refused
                        && self.is_mounting()
                        && !self.has_held_office
                        && !self.is_claiming()
                        && self.shared.setup.may_store
                        && self.trouble().may_have_crashed(ended.epoch)
                    {
                        self.replace_sighted(Succession::Crash);
                    }
                }
            }
            Signal::StewardEnded(epoch) => _ = self.steward.take_if(|(ours, _)| *ours == epoch),
            Signal::Failed(error) => self.fail(error),
            Signal::Starving => {}
            Signal::Restart => {
                (self.link, self.errand, self.steward, self.look_at) = (None, None, None, now);
                self.shared.with_state(|state| self.shared.disconnect(state));
            }
        }
    }

    fn replace_sighted(&mut self, succession: Succession) {
        if let Some(seen) = &self.trouble().sighting {
            let (current, first_seen) = (seen.current.clone(), seen.first_seen);
            self.claim(current, first_seen, succession);
        }
    }

    /// Acts on a read of the head that began while this mount had `identity`. Only if it still has
    /// can the read show that its lane has ended.
    fn take_in(
        &mut self,
        read: Result<(Versioned, Option<Duration>), MountError>,
        identity: Option<Identity>,
    ) {
        let now = self.now();
        self.looked_at = now;
        self.look_after(LOOK_INTERVAL);
        match read {
            Ok((current, age)) if current.head.volume == self.shared.reader.volume() => {
                self.consider(Sighting::new(current, age, now), identity);
            }
            failed => {
                let error = failed.err().unwrap_or(MountError::NoVolume);
                if self.trouble().store_failed_at.replace(now).is_none() {
                    tracing::warn!("cannot read the head: {error}");
                }
            }
        }
    }

    fn consider(&mut self, sighting: Sighting, identity: Option<Identity>) {
        let (shared, now) = (self.shared.clone(), self.now());
        let head = sighting.current.head.clone();
        if let Some(Identity { writer, .. }) = identity
            && shared.with_state(|state| state.identity()) == identity
        {
            match head.member(writer).map(|member| member.end) {
                Some(None) => {}
                Some(Some(LaneEnd { sealed: true, .. })) => {
                    if identity.is_some_and(|it| !it.is_suspended) {
                        return shared.with_state(|state| shared.suspend(state, writer));
                    }
                }
                _ => return shared.with_state(|state| shared.expire(state, writer)),
            }
        }
        if !shared.setup.may_store && head.steward.is_none() {
            return self.begin_vigil(&head);
        }
        let steward = head
            .steward
            .as_ref()
            .map(|steward| Whereabouts { epoch: head.epoch, address: steward.address.clone() });
        // A mount that could not hold the office lets the others go first next time.
        let has_failed = self.last_term.is_some_and(|(began, ended): (Moment, Moment)| {
            ended - began < Timing::LINGER * 2 && now - ended < Timing::LEASE
        });
        let reluctance = if has_failed { Timing::VALIDITY } else { Duration::ZERO };
        let trouble = self.trouble();
        let grounds = shared.with_state(|state| {
            state.epoch = state.epoch.max(sighting.current.head.epoch);
            trouble.note(sighting, state);
            takeover::grounds(trouble, state, &shared.setup.network.address(), reluctance)
        });
        let would_be_stuck = shared.setup.may_store && shared.setup.store.is_cut_off_from_log();
        let grounds = grounds.filter(|_| !would_be_stuck);
        let is_unreachable = trouble.steward_is_unreachable(now, Timing::FIRST_CONTACT);
        match (grounds, steward) {
            (Some(succession), _) if shared.setup.may_store => self.replace_sighted(succession),
            (Some(_), _) if self.trouble().nobody_took_over(now) => self.begin_vigil(&head),
            (None, Some(steward)) if is_unreachable && self.is_mounting() => {
                self.fail(MountError::StewardUnreachable(steward.address));
            }
            (_, Some(steward)) if self.should_dial(&steward) => self.dial(steward),
            _ => {}
        }
    }

    fn begin_vigil(&mut self, head: &Head) {
        (self.link, self.look_at) = (None, self.now());
        self.shared.with_state(|state| self.shared.begin_vigil(state, head));
    }

    /// Fails the mount if it is still starting. Later there is nothing for it but to keep trying.
    fn fail(&mut self, error: MountError) {
        if !self.is_mounting() {
            tracing::error!("{error}");
        }
        self.look_at = self.now() + Timing::RENEWAL;
        self.shared.with_state(|state| state.mount_failure = Some(error));
        self.shared.progress.notify_waiters();
    }

    fn look_after(&mut self, usual: Duration) {
        let pause = match self.precedence() {
            Precedence::First => self.shared.setup.jittered(usual),
            Precedence::Last => self.shared.setup.backed_off(usual),
        };
        self.look_at = self.now() + pause;
    }

    fn precedence(&self) -> Precedence {
        if self.is_mounting() { Precedence::Last } else { Precedence::First }
    }

    fn is_mounting(&self) -> bool {
        self.shared.with_state(|state| state.lease_until.is_none())
    }

    fn trouble(&mut self) -> &mut Trouble {
        let now = self.now();
        self.trouble.get_or_insert_with(|| Trouble::new(now))
    }

    fn now(&self) -> Moment {
        self.shared.setup.host.now()
    }
}
