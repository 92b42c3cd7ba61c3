//! The faults that a nemesis can inject.

#[derive(Clone, Copy, Debug)]
pub(crate) enum Target {
    Any,
    Steward,
    /// Over half of the mounts, and not the steward.
    Most,
    /// Over half of the mounts, the steward among them.
    MostWithSteward,
    All,
}

/// What a killed mount finds on its disk when it returns.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Cache {
    Kept,
    Deleted,
    /// As it was some seconds before the kill.
    Old,
    Corrupted,
    Full,
}

/// Which of a node's processes are paused.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Scope {
    Daemon,
    Caller,
    Everything,
}

/// What a node is cut off from.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Remote {
    Peers,
    Steward,
    /// Every peer but the steward.
    OtherPeers,
    /// Both stores, if there are two.
    Store,
    /// The store that holds the fast log.
    Log,
    Everyone,
}

/// One of the two stores of a volume with a fast log.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Side {
    Main,
    Log,
}

/// Which packets a cut drops.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Direction {
    Inbound,
    Outbound,
    Both,
}

/// Whom a fault strikes while the steward leaves.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Party {
    Leaver,
    /// As soon as `tarn status` names it.
    Successor,
    Others,
}

/// What strikes them. A number is its length in seconds.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Blow {
    Kill,
    Pause(u64),
    Cut(Remote, u64),
    Outage(u64),
}

/// One fault. A number is its length in seconds.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Strike {
    Kill(Target, Cache),
    /// A kill of which nobody hears, since the machine drops all packets for this long.
    Vanish(Target, u64),
    /// A clean unmount and a new mount.
    Restart(Target),
    /// `tarn upgrade`, with the programs still at work.
    Upgrade(Target),
    /// The same for a kill of a daemon that has `--restart`.
    Replace(Target),
    /// SIGTERM, with the programs still at work.
    Terminate(Target),
    Handover(Party, Blow),
    /// `tarn gc` runs meanwhile.
    Pause(Target, Scope, u64),
    Cut(Target, Remote, Direction, u64),
    /// Turns on this setting of the store.
    Outage(&'static str, u64),
    /// Sets this rate in the store.
    Flaky(&'static str, f64, u64),
    /// Every request takes this range of milliseconds.
    Slow(&'static str, u64),
    /// The store takes only this many reads, and this many writes, a second.
    Limited(u32, u64),
    /// One of the last four, in only one of two stores.
    Only(Side, &'static Strike),
    Cleanup,
    /// Kills `tarn gc` and the steward in the middle of a pass.
    KillDuringCleanup,
    /// The second strikes about this many milliseconds after the first began.
    Chain(&'static Strike, u64, &'static Strike),
    /// Nonsense on the steward's port.
    Intrusion(u64),
}
