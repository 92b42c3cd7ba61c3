//! The supervisor's one request for the head: a look, or a claim.
//!
//! It is never awaited in line. A struggling store can take seconds over it, and meanwhile a new
//! steward may call, who will seal this mount if it does not come.

use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tarn_format::WriterId;
use tarn_host::Moment;
use tokio::time::timeout;

use super::Supervisor;
use crate::head::{self, Swap, Versioned};
use crate::mount::state::Identity;
use crate::mount::takeover;
use crate::steward::{Succession, Term};
use crate::{MountError, Timing};

const CLAIM_DEADLINE: Duration = Duration::from_secs(5);

pub(super) struct Errand {
    is_claim: bool,
    pub(super) report: BoxFuture<'static, Report>,
}

pub(super) enum Report {
    /// What the head held, some time after this mount had taken on `identity`.
    Read {
        head: Result<(Versioned, Option<Duration>), MountError>,
        identity: Option<Identity>,
    },
    /// `reserved` is the id that a newcomer has given itself.
    Won {
        term: Term,
        reserved: Option<WriterId>,
    },
    Refused(String),
    Nothing,
}

impl Supervisor {
    pub(super) fn is_claiming(&self) -> bool {
        self.errand.as_ref().is_some_and(|errand| errand.is_claim)
    }

    pub(super) fn look(&mut self) {
        let (is_served, identity) =
            self.shared.with_state(|state| (state.is_served(), state.identity()));
        // The steward may have answered since this look was planned.
        if !is_served {
            self.trouble();
            let (setup, precedence) = (self.shared.setup.clone(), self.precedence());
            let look = async move {
                Report::Read { head: head::read(&setup, precedence).await, identity }
            };
            self.errand = Some(Errand { is_claim: false, report: look.boxed() });
        }
    }

    pub(super) fn claim(&mut self, current: Versioned, first_seen: Moment, succession: Succession) {
        let (setup, precedence) = (self.shared.setup.clone(), self.precedence());
        let (identity, shares_lane) =
            self.shared.with_state(|state| (state.identity(), state.shares_lane));
        let writer = identity.map(|identity| identity.writer);
        let (next, host_writer) = takeover::claim(current.head, writer, setup.network.address());
        let answered_at = self.shared.with_state(|state| state.answered_at);
        let troubled_since = self.trouble().began.min(answered_at + Timing::HEARTBEAT);
        let claim = async move {
            let swap = head::swap(&setup, current.version, next, precedence);
            match timeout(CLAIM_DEADLINE, swap).await {
                Ok(Swap::Won { current, sent }) => Report::Won {
                    term: Term {
                        current: *current,
                        sent,
                        // The swap succeeded, so no renewal followed the one that we saw.
                        inherited_validity: first_seen + Timing::VALIDITY + Timing::DRIFT,
                        succession,
                        troubled_since,
                        host_writer,
                        shares_lane,
                    },
                    reserved: host_writer.filter(|_| writer.is_none()),
                },
                Ok(Swap::Refused(why)) => Report::Refused(why),
                // When mounts start together all but one lose, and what they found names the winner.
                Ok(Swap::Lost(Some(found))) => Report::Read { head: head::decode(found), identity },
                Ok(Swap::Lost(None)) | Err(_) => Report::Nothing,
            }
        };
        self.errand = Some(Errand { is_claim: true, report: claim.boxed() });
    }

    pub(super) fn handle_report(&mut self, report: Report) {
        self.errand = None;
        let (is_served, epoch) = self.shared.with_state(|state| (state.is_served(), state.epoch));
        match report {
            Report::Won { term, reserved } if term.current.head.epoch >= epoch => {
                self.take_office(term, reserved)
            }
            Report::Read { head, identity } if !is_served => self.take_in(head, identity),
            Report::Refused(why) => self.fail(MountError::HeadUnwritable(why)),
            _ => self.look_after(Duration::ZERO),
        }
    }
}
