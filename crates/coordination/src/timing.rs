//! Every duration of the protocol, derived from three: the read lease, the write lease ([`LEASE`]) and
//! the time of a usual request to the store ([`TRIP`]).
//!
//! They are constants because the mounts of a volume must agree on them, at least roughly. Only the
//! read leases and [`DRIFT`] bear on correctness, and [`LEASE`] on what programs are promised.
//! The rest decide who waits for whom, and for how long. The pace of a lane's segments is not here,
//! since it follows the store's measured latency (`mount/pacing.rs`).

use std::time::Duration;

/// The durations that programs can observe.
#[derive(Debug)]
pub struct Timing;

impl Timing {
    /// How long a swap of the head entitles mounts to answer from cache, and so how long a silent
    /// mount holds up the others.
    pub const READ_LEASE: Duration = READ_LEASE;
    /// How long a stall can last and cost its mount only time.
    pub const LEASE: Duration = LEASE;
    /// How long an operation waits before it fails.
    pub const OPERATION_DEADLINE: Duration = OPERATION_DEADLINE;
    /// How long a commit may wait for room in the lanes.
    pub const ROOM_PATIENCE: Duration = ROOM_PATIENCE;
}

// The three.

pub(crate) const READ_LEASE: Duration = Duration::from_millis(1600);
pub(crate) const LEASE: Duration = Duration::from_secs(30);
/// A usual request to the store. Mounts reach each other far sooner than that.
pub(crate) const TRIP: Duration = Duration::from_millis(50);

// Units that the rest is made of.

/// A message that has taken this long is late. Work that is due is done within it.
pub(crate) const MOMENT: Duration = scaled(TRIP, 2, 1);
/// A heartbeat that has taken this much longer than the last was lost at first: TCP sends again after 200 ms.
pub(crate) const LATENESS: Duration = scaled(TRIP, 3, 1);
/// Time for a request to the store, however unlucky, and for acting on its answer.
pub(crate) const EXCHANGE: Duration = scaled(TRIP, 6, 1);
/// A delay of up to this much says nothing about a process or a network.
pub(crate) const HICCUP: Duration = scaled(TRIP, 10, 1);
/// How long a mount that is at work has to answer when it is asked to save a file.
pub(crate) const QUESTION: Duration = Duration::from_secs(5);
/// The pause before something that has failed is tried again, or routine work is looked at again.
pub(crate) const RESPITE: Duration = scaled(HICCUP, 2, 1);

// Read leases and heartbeats.

/// The longest read lease that any build gives without saying so in the head. It is waited out for a
/// steward that has not said how long its own are.
pub(crate) const READ_LEASE_MAX: Duration = scaled(READ_LEASE, 5, 4);
/// Added to every wait for another machine's clock, which may run slower than ours.
pub(crate) const DRIFT: Duration = scaled(READ_LEASE, 1, 32);
/// A request for the head that takes this long leaves next to nothing of the usual read lease.
pub(crate) const SLOW_REQUEST: Duration = PATIENCE;
/// The most that a steward lengthens its read leases to on a slow store (`steward/long_read_leases.rs`).
pub(crate) const LONG_READ_LEASE_MAX: Duration = scaled(LEASE, 1, 3);
/// How often a steward swaps the head while any mount needs a read lease, or has gone silent.
pub(crate) const RENEWAL: Duration = scaled(READ_LEASE, 3, 8);
/// How often a steward swaps the head at other times, only to show that the volume is not
/// abandoned.
pub(crate) const IDLE_RENEWAL: Duration = scaled(LEASE, 1, 5);
/// How long nothing must have changed or gone wrong before a volume is *quiet*, and its steward renews as if it were idle.
pub(crate) const QUIET: Duration = scaled(LEASE, 2, 1);
/// The read lease of a quiet volume. It leaves as long for the next swap as the usual one does.
pub(crate) const QUIET_READ_LEASE: Duration =
    IDLE_RENEWAL.saturating_add(READ_LEASE).saturating_sub(RENEWAL);
/// How often a mount that is in use asks for a longer read lease.
pub(crate) const HEARTBEAT: Duration = scaled(READ_LEASE, 1, 4);
/// How often an idle mount shows that it is alive, and finds out that its steward is.
pub(crate) const IDLE_HEARTBEAT: Duration = RESPITE;
/// How long a mount, or a directory that several are writing in, counts as in use afterwards.
pub(crate) const LINGER: Duration = scaled(LEASE, 1, 10);

// Silence. A mount is suspended, or a steward replaced, about as its read lease runs out.

/// How long a mount may leave a question unanswered before it is suspended.
pub(crate) const GRACE: Duration = READ_LEASE.saturating_sub(MOMENT);
/// How long the head must stand still before a mount that is not being served takes over.
pub(crate) const PATIENCE: Duration = RENEWAL.saturating_add(HICCUP);
/// A machine that is there takes a connection within this, however busy or stopped the mount on it is.
pub(crate) const KNOCK: Duration = scaled(MOMENT, 2, 1);
/// How long a steward that hears few mounts lets the head stand, so that they can replace it.
pub(crate) const ABSTENTION: Duration = READ_LEASE_MAX.saturating_add(GRACE);
/// Like [`ABSTENTION`], if some of the mounts are idle and so take longer to notice.
pub(crate) const IDLE_ABSTENTION: Duration =
    ABSTENTION.saturating_add(IDLE_HEARTBEAT).saturating_add(HICCUP);
/// How long suspended mounts try to reach a living steward before they replace it, if they outnumber those that it serves.
pub(crate) const EXCLUSION: Duration = scaled(LEASE, 1, 5);
/// How long a listed mount with read-only keys must have wanted a renewal before it polls.
pub(crate) const POLLING_PATIENCE: Duration =
    READ_LEASE.saturating_add(FLUSH).saturating_add(IDLE_HEARTBEAT);
/// How long a head that names a steward must have stood before a mount that polls lets its kernel have pages. Whoever
/// replaces a head that may have stood so long waits those out, and after a usual crash nobody need.
pub(crate) const DESERTION: Duration = IDLE_RENEWAL.saturating_add(scaled(RESPITE, 4, 1));
/// A steward's own mount gets more grace than another, since replacing it stalls everybody.
pub(crate) const HOST_GRACE: Duration = scaled(GRACE, 2, 1);
/// How long a mount that a steward has accepted waits for its welcome before it dials again.
pub(crate) const WELCOME_DEADLINE: Duration = scaled(LEASE, 1, 2);
/// The most that is added to any of those waits, for mounts that are short of processor time or for a recovery.
pub(crate) const ALLOWANCE_MAX: Duration = LONG_READ_LEASE_MAX.saturating_sub(READ_LEASE);

// Handing over.

/// How long a steward that is leaving waits before it hands over. Mounts tend to leave together,
/// and hearing from them first saves handing over to each in turn.
pub(crate) const FAREWELLS: Duration = scaled(TRIP, 6, 5);
/// How long one nominee has to show that it can write, before the next is asked too.
pub(crate) const NOMINATION: Duration = scaled(TRIP, 5, 1);
/// How long a steward that must give way waits before it asks a nominee again.
pub(crate) const RENOMINATION: Duration = scaled(READ_LEASE, 2, 1);
/// How long a steward waits for its successor to depose it. Its last renewal must still give a read
/// lease.
pub(crate) const INTERREGNUM: Duration = PATIENCE.saturating_sub(RENEWAL);

// Leases.

/// How long a grant is kept for an operation that has run, and waits for a block or another grant.
pub(crate) const PIN: Duration = scaled(TRIP, 4, 1);
/// How long a grant is kept for an operation that has not yet had a processor. Its mount must still
/// answer any recall in time.
pub(crate) const PIN_MAX: Duration = GRACE.saturating_sub(HICCUP);
/// A mount that has sat on a recall for this long gets no new read lease until it answers.
pub(crate) const RECALL_PATIENCE: Duration = EXCHANGE.saturating_add(TRIP);
/// How long a mount whose link keeps breaking is believed to be about to give up a recalled token.
/// That covers the rest of a rewrite, and its commit.
pub(crate) const YIELDING: Duration = GRACE;
/// How long a reader's grant may wait for batches to become durable, so that it need not carry them.
pub(crate) const POSTPONEMENT: Duration = scaled(TRIP, 5, 2);
/// A key counts as in use for between one and two of these.
pub(crate) const RECENT: Duration = scaled(TRIP, 14, 1);
/// A key that has been prepared for a change counts as in use until that comes, or for this long.
pub(crate) const EXPECTATION: Duration = scaled(LEASE, 1, 3);

// Second copies.

/// A thread whose changes come closer together than this is in a burst, and does not wait for their second copies.
/// So waiting costs a thread at most one round trip in this time. Zero makes every change wait, which protects a burst
/// against a cut too, and makes bulk work several times slower (`journal/second-copy.md`).
pub(crate) const BURST_GAP: Duration = scaled(TRIP, 1, 25);
/// How far a burst may run ahead of its keeper's answers.
pub(crate) const BURST_LEAD: Duration = scaled(TRIP, 2, 5);

// Commits.

/// How long changes that nobody has synced stay in memory alone. Watchers on other mounts hear of them
/// only once they are stored, which should be within a second.
pub(crate) const UNSYNCED: Duration = scaled(EXCHANGE, 2, 1);
/// How long a batch waits on one route to the store before it tries the other too.
pub(crate) const FLUSH: Duration = RESPITE;
/// The same for a batch that the steward has, while the store is throttling.
pub(crate) const THROTTLED_FLUSH: Duration = scaled(LEASE, 1, 2);
/// How long a commit that is too small for a pack of its own waits for room in the lanes, before it gets one all the same.
pub(crate) const ROOM_PATIENCE: Duration = scaled(RESPITE, 2, 1);
/// The longest that announcements are gathered for one round, which a close does not notice beside
/// a usual PUT.
pub(crate) const ROUND: Duration = scaled(TRIP, 1, 3);
/// The shortest interval between rounds, for each mount that a round must reach.
pub(crate) const ROUND_PER_MOUNT: Duration = scaled(ROUND, 1, 64);
/// The interval at which a busy steward looks at all its mounts, for each of them. Offers wait for it.
pub(crate) const REVIEW_PER_MOUNT: Duration = scaled(ROUND, 1, 128);
/// How often a mount is sent the batches that it is not waiting for.
pub(crate) const DEFERRAL: Duration = scaled(TRIP, 3, 1);
/// How long a mount holds a file that has no name before it tells the others. Most are let go at once.
pub(crate) const HOLDING_DELAY: Duration = scaled(TRIP, 2, 1);
/// The shared lane costs about one PUT in this time.
pub(crate) const SHARED_PUT: Duration = scaled(TRIP, 11, 50);

// Upkeep.

/// The longest that a durable batch stays out of the index.
pub(crate) const CHECKPOINTING: Duration = scaled(LEASE, 1, 3);
/// How long after taking office a steward waits before it compacts, so as not to slow a resume
/// down.
pub(crate) const FIRST_COMPACTION: Duration = scaled(CHECKPOINTING, 2, 1);
/// How often a read-only mount that has files open, and no steward, looks for one.
pub(crate) const LOOKOUT: Duration = RESPITE;
/// How long after taking office a steward reclaims no orphan, so that such a mount can join it first.
pub(crate) const FIRST_RECLAIM: Duration = LOOKOUT.saturating_add(scaled(HICCUP, 3, 1));
/// The shortest interval between compactions.
pub(crate) const COMPACTION_SPACING: Duration = scaled(CHECKPOINTING, 1, 2);
/// How long a fork waits for a checkpoint that it has asked for, before it reads the lanes itself.
pub(crate) const CHECKPOINT_REQUEST: Duration = READ_LEASE;
/// Garbage stays this long for reads that began on the old index. A slower one starts again.
pub(crate) const REPRIEVE: Duration = READ_LEASE_MAX;

// Giving up.

/// How often something that is stalled says so in the log.
pub(crate) const COMPLAINT: Duration = scaled(LEASE, 1, 6);
/// How long an operation waits before it fails: the longest stall, and a resumption after it.
pub(crate) const OPERATION_DEADLINE: Duration = scaled(LEASE, 4, 3);
/// How long `mount` keeps trying a store, or a live steward, that does not answer.
pub(crate) const FIRST_CONTACT: Duration = scaled(RESPITE, 4, 1);
/// How long its first request may go unanswered. A swamped store can be that slow.
pub(crate) const FIRST_SILENCE: Duration = scaled(LEASE, 2, 3);
/// How long `mount` waits, from its start or from when its recovery last got further with the lanes.
pub(crate) const MOUNT_DEADLINE: Duration = scaled(LEASE, 5, 6);
/// How long `mount` waits for its turn at a store that is throttling.
pub(crate) const TURN: Duration = scaled(LEASE, 4, 1);
/// How long a mount with nothing left to save tries to leave in good order, under any one steward.
pub(crate) const LEAVE_DEADLINE: Duration = scaled(LEASE, 1, 3);
/// How long a steward tries to leave in good order. It may have to checkpoint and compact the
/// volume first.
pub(crate) const CLOSE_DEADLINE: Duration = scaled(LEASE, 2, 1);

/// Like [`DRIFT`], for a read lease of any length. It is the same for all that the head need not tell of.
pub(crate) fn drift_over(read_lease: Duration) -> Duration {
    if read_lease > READ_LEASE_MAX { read_lease / 32 } else { DRIFT }
}

/// How much longer than usual a new steward of so many `members` may let the head stand, if so many `terms` have begun since
/// one last welcomed anybody. Its successor would have the same recovery to make, so that wait must grow until it is enough.
pub(crate) fn recovery_allowance(members: usize, terms: u32) -> Duration {
    let for_crowd = TRIP / 2 * (members as u32).saturating_sub(32);
    (for_crowd + READ_LEASE * terms.saturating_sub(2)).min(ALLOWANCE_MAX)
}

const fn scaled(unit: Duration, times: u64, parts: u64) -> Duration {
    Duration::from_nanos(unit.as_nanos() as u64 * times / parts)
}
