//! The leases that a mount has from one steward, and its requests for more.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tarn_host::Moment;
use tokio::sync::oneshot;

use super::holdings::Holdings;
use super::previews::Previews;
use crate::lease::Claim;
use crate::message::Sender;

/// How far one keeper has got, in tickets of the outbox.
#[derive(Default)]
pub(super) struct Copies {
    /// As in [`Keeper::At`](crate::keeper::Keeper::At).
    pub(super) number: u64,
    pub(super) sent: u64,
    pub(super) asked: u64,
    /// Since when an answer has been due.
    pub(super) asked_at: Moment,
    pub(super) kept: u64,
    /// The ticket, the time and the size of each copy that was sent after that.
    pub(super) unanswered: VecDeque<(u64, Moment, usize)>,
    pub(super) unanswered_bytes: usize,
    /// When the copies that may still be in this machine's socket must leave it.
    pub(super) group_ends_at: Option<Moment>,
}

impl Copies {
    pub(super) fn lag(&self, now: Moment) -> Duration {
        self.unanswered.front().map(|(_, sent, _)| now - *sent).unwrap_or_default()
    }
}

/// The state that belongs to one link to a steward, and is dropped with that link.
pub(super) struct Session {
    pub(super) sender: Sender,
    /// Whether the steward is in this process, so that this mount's lane is the shared one.
    pub(super) hosts_steward: bool,
    pub(super) has_asked_to_leave: bool,
    /// Set once it has begun to wait for its last PUTs' answers, so as to leave, and true once that is over.
    pub(super) has_awaited_answers: Option<bool>,
    /// Whether the mount has asked for a checkpoint since the last.
    pub(super) awaits_checkpoint: bool,
    /// Whether the steward is leaving batches out (`steward/selection.rs`), and whether it has been asked not to.
    pub(super) is_selective: bool,
    pub(super) wants_all: bool,
    /// Whether it has been told of inotify watches here, and the previews that it has sent for them.
    pub(super) has_watches: bool,
    pub(super) previews: Previews,
    /// While it wants this mount's previews, the ticket of the last.
    pub(super) previewed_ticket: Option<u64>,
    pub(super) copies: Copies,
    /// Until when the steward would have this mount's lane get no further.
    pub(super) paused_until: Moment,

    pub(super) holdings: Holdings,
    pub(super) requests: BTreeMap<u64, Request>,
    /// Recalls that cannot be answered until a pin or a token on their keys has ended.
    pub(super) recalls: Vec<(u64, Vec<Claim>)>,
    pub(super) grants_seen: u64,
    /// `grants_seen` as it was for each release that is under way.
    pub(super) releasing: Vec<u64>,

    pub(super) valid_until: Moment,
}

/// A request for leases, from when it is sent until its operation has run.
pub(super) struct Request {
    pub(super) claims: Vec<Claim>,
    pub(super) granted: Option<oneshot::Sender<()>>,
    pub(super) pinned_until: Moment,
    /// Its operation is yet to be made, and may be any that needs these keys (`reservation.rs`).
    pub(super) is_reservation: bool,
}

impl Session {
    /// Every release that is still to be sent was decided after this many grants had arrived.
    pub(super) fn grants_settled(&self) -> u64 {
        self.releasing.iter().copied().min().unwrap_or(self.grants_seen)
    }

    pub(super) fn end_release(&mut self, grants_seen: u64) {
        if let Some(position) = self.releasing.iter().position(|seen| *seen == grants_seen) {
            self.releasing.swap_remove(position);
        }
    }

    pub(super) fn pinned(&self, now: Moment) -> impl Iterator<Item = &Claim> {
        self.requests
            .values()
            .filter(move |request| now < request.pinned_until)
            .flat_map(|request| &request.claims)
    }
}
