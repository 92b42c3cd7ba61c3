//! Sets of faults. A scenario plays several side by side.

use super::strike::Cache::{Corrupted, Deleted, Full, Kept, Old};
use super::strike::Direction::{Both, Inbound, Outbound};
use super::strike::Party::{Leaver, Others, Successor};
use super::strike::Scope::{Caller, Daemon, Everything};
use super::strike::Side::{Log, Main};
use super::strike::Strike::{
    self, Chain, Cleanup, Cut, Flaky, Handover, Intrusion, Kill, KillDuringCleanup, Limited, Only,
    Outage, Pause, Replace, Restart, Slow, Terminate, Upgrade, Vanish,
};
use super::strike::Target::{All, Any, Most, MostWithSteward, Steward};
use super::strike::{Blow, Remote};

pub(super) const KILLS: &[Strike] = &[
    Kill(Any, Deleted),
    Kill(Any, Corrupted),
    Kill(Steward, Full),
    Kill(Steward, Kept),
    Kill(All, Deleted),
    KillDuringCleanup,
    Restart(Steward),
];
pub(super) const UPGRADES: &[Strike] = &[Upgrade(Any), Upgrade(Steward), Upgrade(All), Cleanup];
pub(super) const REPLACEMENTS: &[Strike] = &[
    Replace(Any),
    Replace(Steward),
    Replace(All),
    Upgrade(Steward),
    Chain(&Cleanup, 500, &Replace(Steward)),
];
/// Each way to lose unsaved writes, and a stall that only delays them.
pub(super) const LOSSES: &[Strike] = &[
    Kill(Any, Deleted),
    Kill(Steward, Kept),
    Kill(All, Deleted),
    Replace(Any),
    Replace(Steward),
    Pause(Any, Daemon, 5),
    Pause(Any, Daemon, 40),
    Vanish(Any, 6),
];
pub(super) const DEATHS: &[Strike] = &[
    Kill(Any, Deleted),
    Kill(Any, Kept),
    Kill(Any, Deleted),
    Kill(Any, Kept),
    Kill(Steward, Kept),
];
pub(super) const VANISHINGS: &[Strike] = &[Vanish(Any, 6), Vanish(Steward, 6)];
pub(super) const SHORT_PAUSES: &[Strike] = &[
    Pause(Any, Daemon, 1),
    Pause(Steward, Everything, 1),
    Pause(Any, Caller, 5),
    Pause(Any, Everything, 5),
    Pause(Steward, Daemon, 5),
    Pause(All, Daemon, 5),
];
pub(super) const LONG_PAUSES: &[Strike] = &[
    Pause(Any, Daemon, 40),
    Pause(Any, Caller, 40),
    Pause(Steward, Everything, 40),
    Pause(All, Everything, 40),
];
pub(super) const SHORT_CUTS: &[Strike] = &[
    Cut(Any, Remote::Peers, Inbound, 8),
    Cut(Any, Remote::Store, Both, 8),
    Cut(Steward, Remote::Peers, Outbound, 8),
    Cut(Steward, Remote::Everyone, Both, 15),
];
pub(super) const LONG_CUTS: &[Strike] = &[
    Cut(Any, Remote::Peers, Both, 40),
    Cut(Any, Remote::Store, Inbound, 40),
    Cut(Any, Remote::Everyone, Outbound, 40),
    Cut(Steward, Remote::Peers, Both, 40),
    Cut(Steward, Remote::Store, Both, 40),
];
pub(super) const FLAKY_STORE: &[Strike] = &[
    Flaky("throttle_rate", 0.5, 8),
    Flaky("lost_reply_rate", 0.2, 8),
    Flaky("late_write_rate", 0.2, 8),
    Flaky("error_rate", 0.2, 4),
    Flaky("conflict_rate", 0.2, 4),
    Flaky("tail_rate", 0.05, 4),
];
pub(super) const SHORT_OUTAGES: &[Strike] = &[Outage("down", 10), Outage("silent", 10)];
/// One of each kind, for scenarios whose point is their load or their flags.
pub(super) const ASSORTED: &[Strike] = &[
    Kill(Any, Old),
    Kill(Steward, Deleted),
    Kill(All, Deleted),
    Pause(Any, Daemon, 5),
    Cut(Any, Remote::Everyone, Both, 8),
    Terminate(Any),
    Outage("silent", 5),
    Cleanup,
];
pub(super) const SHORT_HANDOVERS: &[Strike] = &[
    Restart(Steward),
    Terminate(Steward),
    Handover(Leaver, Blow::Kill),
    Handover(Leaver, Blow::Pause(5)),
    Handover(Leaver, Blow::Cut(Remote::Peers, 5)),
    Handover(Successor, Blow::Kill),
    Handover(Others, Blow::Kill),
    Handover(Others, Blow::Pause(1)),
];
pub(super) const LONG_HANDOVERS: &[Strike] = &[
    Handover(Leaver, Blow::Pause(1)),
    Handover(Leaver, Blow::Pause(40)),
    Handover(Leaver, Blow::Cut(Remote::Store, 8)),
    Handover(Leaver, Blow::Outage(10)),
    Handover(Successor, Blow::Pause(5)),
    Handover(Successor, Blow::Cut(Remote::Everyone, 8)),
    Handover(Others, Blow::Pause(5)),
    Handover(Others, Blow::Cut(Remote::Store, 5)),
    Chain(&Restart(Steward), 500, &Restart(Any)),
    Restart(All),
];
/// A second fault while the steward is sealing, recovering or cleaning up.
pub(super) const INTERRUPTIONS: &[Strike] = &[
    Chain(&Kill(Any, Deleted), 600, &Kill(Steward, Deleted)),
    Chain(&Pause(Any, Daemon, 5), 3_000, &Kill(Steward, Old)),
    Chain(&Pause(Any, Daemon, 5), 3_000, &Pause(Steward, Daemon, 5)),
    Chain(&Pause(Any, Daemon, 5), 3_000, &Restart(Steward)),
    Chain(&Kill(Steward, Kept), 1_500, &Kill(Steward, Deleted)),
    Chain(&Cleanup, 1_000, &Pause(Steward, Everything, 40)),
    Chain(&Cleanup, 1_000, &Restart(Steward)),
];
/// Mounts that reach only some of their peers, and a stranger who reaches one.
pub(super) const PARTIAL_CUTS: &[Strike] = &[
    Cut(Any, Remote::Steward, Both, 8),
    Cut(Any, Remote::Steward, Inbound, 8),
    Cut(Any, Remote::OtherPeers, Both, 15),
    Cut(Any, Remote::OtherPeers, Outbound, 8),
    Intrusion(8),
];
/// The only writer comes and goes, so that read-only mounts keep changing from a steward to none.
pub(super) const VISITS: &[Strike] = &[
    Restart(Steward),
    Restart(Steward),
    Chain(&Restart(Steward), 500, &Pause(Any, Daemon, 5)),
    Chain(&Cut(Any, Remote::Peers, Both, 8), 1_000, &Restart(Steward)),
    Handover(Others, Blow::Pause(5)),
    Handover(Others, Blow::Cut(Remote::Store, 8)),
    Handover(Leaver, Blow::Kill),
    Kill(Steward, Deleted),
    // Long enough for them to turn to its lane, which it then carries on writing.
    Pause(Steward, Daemon, 15),
];
/// Everybody dies while the store is silent, so nothing that was still on its way can land.
pub(super) const BLACKOUTS: &[Strike] = &[
    Chain(&Outage("silent", 2), 1_000, &Kill(All, Deleted)),
    Chain(&Outage("silent", 2), 1_000, &Kill(Any, Deleted)),
];
/// Cuts of the steward from its peers that end at every stage of its replacement.
pub(super) const BRIEF_CUTS: &[Strike] = &[
    Handover(Leaver, Blow::Cut(Remote::Peers, 3)),
    Handover(Leaver, Blow::Cut(Remote::Peers, 4)),
    Handover(Leaver, Blow::Cut(Remote::Peers, 6)),
    Handover(Leaver, Blow::Cut(Remote::Peers, 8)),
    Handover(Successor, Blow::Cut(Remote::Peers, 3)),
    Handover(Successor, Blow::Cut(Remote::Peers, 5)),
    Cut(Steward, Remote::Peers, Both, 2),
    Cut(Steward, Remote::Peers, Both, 3),
    Cut(Steward, Remote::Peers, Both, 4),
    Cut(Steward, Remote::Peers, Both, 5),
];
/// The steward changes while the store turns most requests away.
pub(super) const THROTTLED_CHANGES: &[Strike] = &[
    Chain(&Flaky("throttle_rate", 0.8, 20), 3_000, &Kill(Steward, Deleted)),
    Chain(&Flaky("throttle_rate", 0.8, 20), 3_000, &Restart(Steward)),
    Chain(&Flaky("throttle_rate", 0.8, 20), 3_000, &Pause(Steward, Daemon, 5)),
    Chain(&Flaky("throttle_rate", 0.95, 12), 1_000, &Kill(Steward, Kept)),
    Chain(&Limited(20, 20), 3_000, &Kill(Steward, Deleted)),
    Chain(&Limited(20, 20), 3_000, &Restart(Steward)),
    Chain(&Flaky("lost_reply_rate", 0.6, 12), 2_000, &Kill(Steward, Kept)),
];
/// The same while it takes seconds to answer.
pub(super) const SLOW_CHANGES: &[Strike] = &[
    Chain(&Slow("500-1500", 20), 3_000, &Kill(Steward, Deleted)),
    Chain(&Slow("500-1500", 20), 3_000, &Restart(Steward)),
    Chain(&Slow("1000-3000", 15), 2_000, &Kill(Steward, Kept)),
    Chain(&Slow("1000-3000", 15), 2_000, &Restart(Steward)),
    Chain(&Slow("100-4000", 15), 2_000, &Pause(Steward, Daemon, 5)),
    Slow("4000-6000", 10),
];
/// Mounts lose the store but keep their peers, so not even they may give an error.
pub(super) const STORE_CUTS: &[Strike] = &[
    Cut(Steward, Remote::Store, Both, 10),
    Cut(Steward, Remote::Store, Inbound, 10),
    Cut(Most, Remote::Store, Both, 10),
    Cut(MostWithSteward, Remote::Store, Inbound, 10),
    Chain(&Cut(Any, Remote::Store, Both, 10), 2_000, &Kill(Steward, Deleted)),
    Chain(&Cut(Most, Remote::Store, Inbound, 10), 2_000, &Kill(Steward, Kept)),
    Chain(&Cut(Most, Remote::Store, Both, 10), 2_000, &Restart(Steward)),
    Handover(Leaver, Blow::Cut(Remote::Store, 10)),
    Handover(Successor, Blow::Cut(Remote::Store, 10)),
];
/// A steward that is deaf or mute.
pub(super) const ONE_WAY_CUTS: &[Strike] = &[
    Cut(Steward, Remote::Peers, Inbound, 4),
    Cut(Steward, Remote::Peers, Outbound, 4),
    Cut(Steward, Remote::Peers, Inbound, 15),
    Cut(Steward, Remote::Peers, Outbound, 15),
    Cut(Steward, Remote::Peers, Inbound, 40),
    Cut(Steward, Remote::Peers, Outbound, 40),
    Cut(Steward, Remote::Everyone, Inbound, 8),
    Cut(Steward, Remote::Everyone, Outbound, 8),
];
/// Most mounts go at once, and the few that are left must carry on.
pub(super) const MAJORITIES: &[Strike] = &[
    Kill(Most, Deleted),
    Kill(MostWithSteward, Deleted),
    Pause(Most, Daemon, 40),
    Pause(MostWithSteward, Everything, 40),
    Cut(Most, Remote::Everyone, Both, 40),
];
/// One of a volume's two stores is away, and the other works.
pub(super) const ONE_SIDED_OUTAGES: &[Strike] = &[
    Only(Log, &Outage("down", 8)),
    Only(Main, &Outage("silent", 8)),
    Chain(&Only(Log, &Outage("silent", 2)), 1_000, &Kill(All, Deleted)),
    Chain(&Only(Main, &Outage("silent", 2)), 1_000, &Kill(All, Deleted)),
];
pub(super) const ONE_SIDED_FLAKINESS: &[Strike] = &[
    Only(Log, &Flaky("lost_reply_rate", 0.2, 6)),
    Only(Log, &Flaky("late_write_rate", 0.2, 6)),
    Only(Main, &Flaky("lost_reply_rate", 0.2, 6)),
    Only(Log, &Slow("100-600", 6)),
];
/// The steward changes, or a mount must be sealed, while one of two stores is in trouble.
pub(super) const ONE_SIDED_CHANGES: &[Strike] = &[
    Chain(&Only(Log, &Outage("silent", 8)), 2_000, &Kill(Steward, Deleted)),
    Chain(&Only(Log, &Outage("down", 8)), 2_000, &Restart(Steward)),
    Chain(&Only(Log, &Outage("silent", 8)), 2_000, &Pause(Any, Daemon, 5)),
    Chain(&Only(Main, &Outage("down", 8)), 2_000, &Kill(Steward, Deleted)),
    Chain(&Only(Log, &Slow("500-1500", 15)), 3_000, &Kill(Steward, Kept)),
    Chain(&Only(Main, &Slow("500-1500", 15)), 3_000, &Kill(Any, Deleted)),
    Chain(&Only(Log, &Flaky("lost_reply_rate", 0.6, 12)), 2_000, &Kill(Steward, Kept)),
    Chain(&Only(Log, &Flaky("throttle_rate", 0.8, 12)), 2_000, &Restart(Steward)),
    Cut(Steward, Remote::Log, Both, 10),
    Chain(&Cut(Steward, Remote::Log, Both, 10), 2_000, &Kill(Any, Deleted)),
];
/// Either store is away for longer than a lease, and a zombie meets its seal in the log.
pub(super) const ONE_SIDED_LAPSES: &[Strike] = &[
    Only(Log, &Outage("down", 40)),
    Only(Main, &Outage("down", 40)),
    Cut(Steward, Remote::Log, Both, 40),
    Pause(Any, Daemon, 40),
    Pause(Steward, Everything, 40),
];
/// Within the lease, so mounts that work apart must give no error at all.
pub(super) const STALLS: &[Strike] = &[
    Pause(Any, Daemon, 5),
    Pause(Steward, Daemon, 5),
    Pause(Any, Everything, 10),
    Cut(Any, Remote::Everyone, Both, 8),
    Cut(Steward, Remote::Everyone, Both, 8),
    Cut(Any, Remote::Peers, Inbound, 5),
];
pub(super) const LONG_STALLS: &[Strike] = &[
    Pause(Any, Daemon, 25),
    Pause(Steward, Everything, 25),
    Pause(MostWithSteward, Daemon, 12),
    Pause(All, Daemon, 20),
    Cut(Any, Remote::Peers, Both, 15),
    Cut(Steward, Remote::Peers, Outbound, 15),
    Cut(Steward, Remote::Everyone, Both, 25),
    Cut(Most, Remote::Peers, Both, 12),
    Outage("silent", 40),
];
/// Each leaves runs with closes that the store does not have, and all but the first then lose some.
pub(super) const RUN_BLACKOUTS: &[Strike] = &[
    Outage("down", 4),
    Chain(&Outage("silent", 3), 1_500, &Kill(All, Deleted)),
    Chain(&Outage("silent", 3), 1_500, &Kill(Any, Deleted)),
    Chain(&Slow("2000-3000", 5), 3_000, &Kill(All, Deleted)),
];
pub(super) const RUN_KILLS: &[Strike] =
    &[Kill(Any, Deleted), Kill(Steward, Kept), Kill(All, Deleted), Terminate(Any)];
/// An outage first gives the runs something to hold.
pub(super) const RUN_LAPSES: &[Strike] = &[
    Chain(&Outage("down", 4), 1_500, &Pause(Any, Daemon, 40)),
    Chain(&Outage("down", 4), 1_500, &Pause(All, Daemon, 40)),
    Cut(Any, Remote::Everyone, Both, 40),
    Outage("silent", 40),
];
