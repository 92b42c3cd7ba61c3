//! What an election is told, and what it asks its mount to do.

use std::ops::Range;
use std::time::Duration;

use tarn_format::{Epoch, Head, Member, WriterId};
use tarn_host::Moment;

use crate::MountError;
use crate::head::Versioned;
use crate::message::Whereabouts;

/// What the election must know of its mount.
#[derive(Clone, Debug, Default)]
pub(crate) struct Facts {
    pub(crate) now: Moment,
    pub(crate) identity: Option<Identity>,
    /// As in [`Member::namespace`].
    pub(crate) namespace: u64,
    /// The highest epoch that the mount has heard of.
    pub(crate) epoch: Epoch,
    /// How long the read leases of this epoch last, if its steward has said.
    pub(crate) read_lease_max: Option<(Epoch, Duration)>,
    /// The latest revision of the head that a steward has spoken of, and when it first did.
    pub(crate) revision: Option<(u64, Moment)>,
    pub(crate) is_served: bool,
    /// Whether the mount is still starting, and has not yet been served by any steward.
    pub(crate) is_mounting: bool,
    /// Whether it is a newcomer only because it has slept. It cannot give up, as one that is starting can.
    pub(crate) has_woken: bool,
    /// As in [`crate::Setup`].
    pub(crate) is_errand: bool,
    /// As in [`crate::Setup`].
    pub(crate) outwaits_stalls: bool,
    /// Whether it is of a snapshot or a point.
    pub(crate) is_head_fixed: bool,
    pub(crate) is_leaving: bool,
    /// Whether the mount cannot reach the fast log, although it may still reach the head.
    pub(crate) is_cut_off_from_log: bool,
    /// Whether this mount would be slow to read and seal lanes. A quick swap of the head does not
    /// show that, since the lanes may be in another bucket.
    pub(crate) is_log_swamped: bool,
    /// Whether the steward's messages are arriving, and the mount is not taking them in.
    pub(crate) is_stuck: bool,
    /// Its last steward, if that is certainly dead, and this mount is one of the few that should replace it at once.
    pub(crate) dead_steward: Option<WriterId>,
    pub(crate) in_use_since: Option<Moment>,
    /// When the steward last said anything, if it has been welcomed on its present link.
    pub(crate) heard_at: Option<Moment>,
    /// When the last heartbeat that any steward answered had been sent.
    pub(crate) answered_at: Moment,
    /// Since when this process has been running without a pause.
    pub(crate) awake_since: Moment,
    /// How much longer than usual it waits for a steward, since it is short of processor time itself.
    pub(crate) allowance: Duration,
    /// When it has lately been frozen.
    pub(crate) freeze: Option<Range<Moment>>,
    pub(crate) read_lease_end: Moment,
}

/// A writer, between one suspension or resumption and the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Identity {
    pub(crate) writer: WriterId,
    pub(crate) is_suspended: bool,
    pub(crate) suspensions: u64,
}

pub(crate) enum Event {
    Tick,
    /// A read or a claim has ended, and the next should wait for `pause`.
    Answered {
        answer: Answer,
        pause: Duration,
    },
    /// A steward has summoned this mount, or one that is leaving has said who succeeds it.
    Called(Whereabouts),
    /// A steward that is leaving has handed this mount the head.
    Named(Box<Versioned>),
    Connected,
    /// The steward's machine has taken a connection, though its process has yet to answer.
    Knocked,
    /// The answer to [`Action::Count`].
    Counted(Epoch, usize),
    /// As in [`Facts::dead_steward`].
    StewardDied,
    LinkEnded {
        was_refused: bool,
        /// As in [`tarn_host::Network::has_died`], of the steward.
        has_died: bool,
    },
    /// The steward, which may be this mount's own, wants to be relieved (`steward/fitness.rs`).
    StewardIsUnfit,
    TermEnded(Epoch),
    Failed(MountError),
    /// The mount has been suspended or has lost its id, and with that any link and any office.
    Restart,
}

pub(crate) enum Answer {
    /// The head and its age, read some time after the mount had taken on `identity`.
    Head {
        current: Box<Versioned>,
        age: Option<Duration>,
        identity: Option<Identity>,
    },
    Unreadable(MountError),
    Won {
        claim: Claim,
        current: Box<Versioned>,
        sent: Moment,
    },
    Refused(String),
    Nothing,
}

#[derive(Debug)]
pub(crate) enum Action {
    /// `ReadHead` and `Claim` are answered with [`Event::Answered`]. Each replaces any such request
    /// that is on its way.
    ReadHead {
        patience: Duration,
    },
    Claim {
        claim: Claim,
        current: Box<Versioned>,
    },
    /// Give up the read or the claim that is on its way.
    Cancel,
    /// Find out how many of these mounts, which the head of this term calls suspended, are alive and in reach.
    Count(Epoch, Vec<Member>),
    /// Give up any link, and join this steward.
    Dial(Whereabouts),
    /// Start a steward, give up any link, and join it.
    TakeOffice {
        claim: Claim,
        current: Box<Versioned>,
        sent: Moment,
    },
    LeaveOffice,
    Disconnect,
    Suspend(WriterId),
    Expire(WriterId),
    /// For a read-only mount: answer from the store alone, for as long as this head stands. Only looks from that
    /// moment on give the kernel's pages a term.
    BeginPolling(Box<Head>, Moment),
    /// It would, but the volume does not allow that.
    ForgoPolling,
    Fail(MountError),
}

/// On what terms a mount takes office.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Claim {
    pub(crate) succession: Succession,
    /// When the last read lease that any predecessor gave out ends.
    pub(crate) inherited_read_lease: Moment,
    /// From when the predecessor's silence is counted.
    pub(crate) silent_since: Moment,
    /// How many times in a row the claimant, which is leaving, has had to replace itself because the
    /// successor that it named never took over.
    pub(crate) failed_handovers: u32,
    /// Whether the claimant was welcomed by the steward that it replaces. If not, that steward may have
    /// stood aside during its recovery, in vain.
    pub(crate) is_first_successor: bool,
    /// How much longer than usual the others will wait for its recovery.
    pub(crate) allowance: Duration,
    /// The steward that it replaces, if that had found itself unfit.
    pub(crate) relieved: Option<WriterId>,
    /// The claimant's id. A newcomer lists itself in the same swap, unless every seat is taken.
    pub(crate) writer: Option<WriterId>,
    /// If the volume has just been paused or deserted: every file that it had then is older than this writer.
    pub(crate) first_new_writer: Option<WriterId>,
}

/// What became of the last steward.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Succession {
    /// The last steward stepped down.
    Vacancy,
    /// A newcomer on the same machine found that its process had ended, so mounts with closed ports are sealed at once.
    Crash,
    /// The last steward, which was this writer, stopped renewing the head.
    Silence(WriterId),
    /// A newcomer watched the head stand for longer than even an idle steward lets it, and in all
    /// that time no other mount took over.
    Desertion,
    /// A newcomer found that the head had stood for longer than a lease. The listed mounts may be alive
    /// all the same, since the head also stands while the store is down.
    Abandonment,
}

impl Succession {
    /// Whether a mount that was starting replaced a steward that none of the listed mounts had.
    pub(crate) fn is_by_a_newcomer(self) -> bool {
        matches!(self, Self::Crash | Self::Desertion | Self::Abandonment)
    }
}
