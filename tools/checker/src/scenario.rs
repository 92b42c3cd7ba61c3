//! The named scenarios: how many mounts, for how long, under which faults.

mod strike;
mod tracks;

use crate::client::Load;
use crate::judge::Promise;
use Cache::{Corrupted, Deleted, Kept};
use Scope::{Daemon, Everything};
use Strike::{Cleanup, Kill, Outage, Pause, Restart};
use Target::{All, Any, Steward};
pub(crate) use strike::{Blow, Cache, Direction, Party, Remote, Scope, Side, Strike, Target};
use tracks::*;

/// What follows the survey.
#[derive(Clone, Copy)]
pub(crate) enum Finale {
    Damage,
    Imports,
    /// The volume has been forked throughout, and is now destroyed.
    Forks,
    /// The volume has been copied throughout, and is now destroyed.
    Replica,
    /// The volume's points have been read throughout, and it is now rolled back and forth.
    History,
    /// The volume has had a quota throughout, and is now filled.
    Quota,
}

pub(crate) struct Scenario {
    pub name: &'static str,
    pub mounts: u32,
    /// Further mounts that only read. Having nothing to lose, they may outlive what fences a writer.
    pub readers: u32,
    /// Each track strikes in a seeded order, alongside the others. The load ends with the last.
    pub tracks: &'static [&'static [Strike]],
    /// How often each track is played.
    pub rounds: u32,
    /// The mean calm before each strike, and the calm after the last.
    pub calm_seconds: u64,
    pub skewed_clocks: bool,
    pub load: Load,
    /// Flags of `tarn mount`. The nodes take turns at each list.
    pub writer_flags: &'static [&'static str],
    pub reader_flags: &'static [&'static str],
    /// This many of the readers have keys that may only read.
    pub read_only_mounts: u32,
    /// The daemons may not trace the programs, and so cannot read their calls.
    pub untraced: bool,
    /// The daemons cannot open an inode by its number, as in a container with Docker's usual capabilities.
    pub powerless: bool,
    /// The volume keeps its lanes in a second store.
    pub fast_log: bool,
    /// The cap on the volume's requests a second, which the load is to exceed.
    pub request_cap: Option<u32>,
    pub finale: Option<Finale>,
    /// The run fails if it never puts one of these to the test.
    pub must_test: &'static [Promise],
}

/// Short enough for CI when run side by side.
pub(crate) const SHORT_SET: [&str; 23] = [
    "calm",
    "drafts",
    "kills",
    "zombie",
    "pauses",
    "cuts",
    "store",
    "history",
    "damage",
    "readers",
    "variety",
    "flags",
    "handovers",
    "imports",
    "blackouts",
    "batches",
    "logs",
    "fast-log",
    "stalls",
    "runs",
    "tables",
    "upgrades",
    "replacements",
];

const USUAL: Scenario = Scenario {
    name: "",
    mounts: 4,
    readers: 0,
    tracks: &[],
    rounds: 1,
    calm_seconds: 6,
    skewed_clocks: false,
    load: Load {
        varied: false,
        crowded: false,
        racing: false,
        tailing: false,
        blind: false,
        slow_logs: false,
        stalking: false,
        linking: false,
        drafting: false,
        inotify: false,
        apart: false,
        deferring: false,
        telling: false,
        preloading: false,
        lulls: false,
        rest_ms: 0,
        pace: 0,
    },
    writer_flags: &[""],
    reader_flags: &[""],
    read_only_mounts: 0,
    untraced: false,
    powerless: false,
    fast_log: false,
    request_cap: None,
    finale: None,
    must_test: &[Promise::Durable, Promise::Visible, Promise::Intact, Promise::Sound],
};

const VARIED: Scenario = Scenario {
    load: Load { varied: true, pace: 20, ..USUAL.load },
    must_test: &[
        Promise::Durable,
        Promise::Visible,
        Promise::Intact,
        Promise::Moves,
        Promise::Links,
        Promise::Permissions,
    ],
    ..USUAL
};
const RACES: Scenario = Scenario {
    name: "races",
    mounts: 3,
    readers: 2,
    load: Load { racing: true, ..USUAL.load },
    tracks: &[&[Cleanup, Restart(Steward), Pause(Any, Daemon, 1), Kill(Steward, Kept)]],
    calm_seconds: 15,
    must_test: &[Promise::Permissions, Promise::Appends, Promise::Intact],
    ..USUAL
};
const LOGS: Scenario = Scenario {
    load: Load { tailing: true, blind: true, ..USUAL.load },
    calm_seconds: 8,
    must_test: &[Promise::Appends, Promise::Intact],
    ..USUAL
};
const BATCHES: Scenario = Scenario {
    name: "batches",
    load: Load { deferring: true, ..USUAL.load },
    writer_flags: &["", "", "--rejoin"],
    tracks: &[KILLS, SHORT_OUTAGES],
    calm_seconds: 10,
    must_test: &[Promise::Batches, Promise::Durable, Promise::NoDivergence],
    ..USUAL
};
const RUNS: Scenario = Scenario {
    name: "runs",
    load: Load { telling: true, ..USUAL.load },
    tracks: &[RUN_BLACKOUTS],
    calm_seconds: 10,
    must_test: &[Promise::RunsHold, Promise::RunsEnd, Promise::RunsDeliver],
    ..USUAL
};
const UPGRADED: Scenario =
    Scenario { name: "upgrades", tracks: &[UPGRADES], rounds: 4, calm_seconds: 3, ..VARIED };
const REPLACED: Scenario = Scenario {
    name: "replacements",
    writer_flags: &["--restart"],
    tracks: &[REPLACEMENTS],
    ..UPGRADED
};
const MIXED_FLAGS: &[&str] = &["--async-close", "--rejoin", "--async-close --rejoin", "--frugal"];

pub(crate) const SCENARIOS: &[Scenario] = &[
    Scenario {
        name: "calm",
        mounts: 25,
        tracks: &[&[Cleanup, Restart(Any), Restart(Steward)]],
        must_test: &[Promise::Exclusive, Promise::Appends, Promise::Directories],
        ..USUAL
    },
    Scenario {
        name: "drafts",
        load: Load { drafting: true, ..USUAL.load },
        writer_flags: &["--restart"],
        tracks: &[LOSSES],
        calm_seconds: 4,
        must_test: &[Promise::Published],
        ..USUAL
    },
    Scenario { name: "kills", tracks: &[KILLS], calm_seconds: 10, ..USUAL },
    Scenario {
        name: "zombie",
        mounts: 5,
        tracks: &[&[Pause(Steward, Everything, 40)], &[Pause(Any, Daemon, 40)]],
        calm_seconds: 15,
        must_test: &[Promise::Fenced],
        ..USUAL
    },
    Scenario { name: "pauses", tracks: &[SHORT_PAUSES], skewed_clocks: true, ..USUAL },
    Scenario { name: "cuts", tracks: &[SHORT_CUTS], calm_seconds: 10, ..USUAL },
    Scenario {
        name: "store",
        tracks: &[FLAKY_STORE, SHORT_OUTAGES],
        must_test: &[Promise::NoDivergence],
        ..USUAL
    },
    Scenario {
        name: "damage",
        mounts: 2,
        tracks: &[&[Cleanup]],
        calm_seconds: 3,
        finale: Some(Finale::Damage),
        must_test: &[Promise::DamageReported],
        ..USUAL
    },
    Scenario {
        name: "readers",
        mounts: 2,
        readers: 3,
        tracks: &[SHORT_PAUSES, SHORT_CUTS],
        ..USUAL
    },
    Scenario { name: "long-pauses", readers: 2, tracks: &[LONG_PAUSES], calm_seconds: 25, ..USUAL },
    Scenario { name: "long-cuts", readers: 2, tracks: &[LONG_CUTS], calm_seconds: 20, ..USUAL },
    Scenario {
        name: "lapses",
        mounts: 16,
        tracks: &[&[Pause(All, Daemon, 40), Pause(All, Everything, 40)]],
        calm_seconds: 22,
        must_test: &[Promise::Fenced],
        ..USUAL
    },
    Scenario {
        name: "stalls",
        load: Load { apart: true, pace: 20, ..USUAL.load },
        tracks: &[STALLS],
        calm_seconds: 4,
        ..USUAL
    },
    Scenario {
        name: "long-stalls",
        mounts: 12,
        load: Load { apart: true, pace: 100, ..USUAL.load },
        tracks: &[LONG_STALLS],
        ..USUAL
    },
    Scenario { name: "long-outage", tracks: &[&[Outage("down", 60)]], calm_seconds: 25, ..USUAL },
    Scenario {
        name: "crashes",
        mounts: 8,
        tracks: &[KILLS, &[Kill(All, Corrupted), Kill(Any, Deleted), Cleanup], FLAKY_STORE],
        rounds: 3,
        calm_seconds: 8,
        ..USUAL
    },
    Scenario {
        name: "deaths",
        mounts: 16,
        readers: 2,
        load: Load { pace: 100, tailing: true, ..VARIED.load },
        tracks: &[DEATHS, DEATHS, VANISHINGS],
        rounds: 5,
        calm_seconds: 3,
        ..VARIED
    },
    Scenario {
        name: "soak",
        mounts: 25,
        tracks: &[
            KILLS,
            SHORT_PAUSES,
            LONG_PAUSES,
            SHORT_CUTS,
            LONG_CUTS,
            FLAKY_STORE,
            SHORT_OUTAGES,
        ],
        calm_seconds: 75,
        skewed_clocks: true,
        ..USUAL
    },
    Scenario { name: "variety", readers: 1, tracks: &[ASSORTED], calm_seconds: 8, ..VARIED },
    Scenario {
        name: "flags",
        readers: 2,
        read_only_mounts: 1,
        writer_flags: MIXED_FLAGS,
        reader_flags: &["--read-only"],
        tracks: &[ASSORTED],
        ..VARIED
    },
    Scenario { name: "handovers", tracks: &[SHORT_HANDOVERS], calm_seconds: 5, ..VARIED },
    Scenario { name: "blackouts", tracks: &[BLACKOUTS], rounds: 3, calm_seconds: 8, ..USUAL },
    Scenario {
        name: "crowds",
        mounts: 6,
        readers: 2,
        load: Load { crowded: true, ..USUAL.load },
        tracks: &[&[Cleanup, Restart(Steward)]],
        calm_seconds: 30,
        ..USUAL
    },
    Scenario {
        name: "imports",
        mounts: 1,
        calm_seconds: 1,
        finale: Some(Finale::Imports),
        must_test: &[Promise::Imports],
        ..USUAL
    },
    Scenario {
        name: "forks",
        tracks: &[KILLS, &[Cleanup, Pause(Steward, Everything, 5), Cleanup]],
        finale: Some(Finale::Forks),
        must_test: &[Promise::Forks, Promise::Durable, Promise::Intact, Promise::Sound],
        ..USUAL
    },
    Scenario {
        name: "replica",
        tracks: &[KILLS, &[Cleanup, Pause(Steward, Everything, 5), Cleanup]],
        finale: Some(Finale::Replica),
        must_test: &[Promise::Forks, Promise::Durable, Promise::Intact, Promise::Sound],
        ..USUAL
    },
    Scenario {
        name: "history",
        tracks: &[
            KILLS,
            &[
                Cleanup,
                Pause(Steward, Everything, 5),
                Cleanup,
                Pause(Steward, Everything, 40),
                Cleanup,
            ],
        ],
        finale: Some(Finale::History),
        must_test: &[Promise::History, Promise::Forks, Promise::Durable, Promise::Sound],
        ..USUAL
    },
    Scenario {
        name: "untraced",
        readers: 1,
        untraced: true,
        tracks: &[ASSORTED, KILLS],
        calm_seconds: 12,
        ..VARIED
    },
    Scenario {
        name: "async-close",
        mounts: 6,
        writer_flags: &["--async-close"],
        tracks: &[KILLS, SHORT_PAUSES, SHORT_HANDOVERS, SHORT_OUTAGES],
        calm_seconds: 18,
        ..VARIED
    },
    Scenario {
        name: "rejoins",
        writer_flags: &["--rejoin"],
        tracks: &[&[
            Pause(Any, Daemon, 40),
            Pause(Steward, Everything, 40),
            Pause(All, Daemon, 40),
            Pause(Any, Daemon, 5),
        ]],
        calm_seconds: 42,
        must_test: &[Promise::Fenced, Promise::Rejoins],
        ..VARIED
    },
    Scenario {
        name: "read-only",
        mounts: 2,
        readers: 3,
        reader_flags: &["--read-only"],
        read_only_mounts: 2,
        tracks: &[KILLS, SHORT_PAUSES, SHORT_CUTS, SHORT_HANDOVERS],
        calm_seconds: 20,
        ..VARIED
    },
    Scenario {
        name: "read-only-keys",
        mounts: 1,
        readers: 3,
        reader_flags: &["--read-only"],
        read_only_mounts: 3,
        tracks: &[VISITS],
        rounds: 2,
        ..VARIED
    },
    Scenario {
        name: "long-handovers",
        mounts: 6,
        readers: 1,
        tracks: &[SHORT_HANDOVERS, LONG_HANDOVERS, FLAKY_STORE],
        rounds: 2,
        calm_seconds: 10,
        ..VARIED
    },
    Scenario { name: "brief-cuts", mounts: 6, tracks: &[BRIEF_CUTS], calm_seconds: 8, ..VARIED },
    Scenario {
        name: "interruptions",
        mounts: 6,
        tracks: &[INTERRUPTIONS],
        calm_seconds: 15,
        ..VARIED
    },
    Scenario {
        name: "partial-cuts",
        mounts: 12,
        tracks: &[PARTIAL_CUTS],
        calm_seconds: 12,
        ..VARIED
    },
    Scenario {
        name: "throttled",
        mounts: 8,
        tracks: &[THROTTLED_CHANGES],
        calm_seconds: 12,
        ..VARIED
    },
    Scenario { name: "slow-store", mounts: 8, tracks: &[SLOW_CHANGES], calm_seconds: 12, ..VARIED },
    Scenario { name: "store-cuts", mounts: 6, tracks: &[STORE_CUTS], calm_seconds: 14, ..VARIED },
    Scenario {
        name: "one-way-cuts",
        mounts: 6,
        tracks: &[ONE_WAY_CUTS],
        calm_seconds: 20,
        ..VARIED
    },
    Scenario { name: "majorities", mounts: 7, tracks: &[MAJORITIES], calm_seconds: 22, ..VARIED },
    Scenario {
        name: "logs",
        readers: 1,
        // A starved mount may be passed over by a close, which the judge cannot see.
        load: Load { blind: false, ..LOGS.load },
        tracks: &[SHORT_CUTS, SHORT_PAUSES],
        ..LOGS
    },
    Scenario {
        name: "lost-logs",
        readers: 2,
        writer_flags: MIXED_FLAGS,
        reader_flags: &["", "--read-only"],
        tracks: &[ASSORTED, SHORT_CUTS, SHORT_PAUSES],
        rounds: 2,
        calm_seconds: 10,
        ..LOGS
    },
    Scenario {
        name: "slow-logs",
        readers: 1,
        load: Load { slow_logs: true, blind: false, ..LOGS.load },
        tracks: &[ASSORTED, SHORT_PAUSES],
        ..LOGS
    },
    Scenario { name: "untraced-logs", untraced: true, tracks: &[ASSORTED], ..LOGS },
    Scenario {
        name: "fast-log",
        fast_log: true,
        tracks: &[ONE_SIDED_OUTAGES, ONE_SIDED_FLAKINESS],
        must_test: &[Promise::Durable, Promise::Visible, Promise::Intact, Promise::NoDivergence],
        ..USUAL
    },
    Scenario {
        name: "fast-log-changes",
        fast_log: true,
        mounts: 6,
        readers: 2,
        read_only_mounts: 1,
        reader_flags: &["--read-only"],
        tracks: &[ONE_SIDED_CHANGES],
        calm_seconds: 12,
        ..VARIED
    },
    Scenario {
        name: "fast-log-lapses",
        fast_log: true,
        mounts: 5,
        tracks: &[ONE_SIDED_LAPSES],
        calm_seconds: 20,
        must_test: &[Promise::Fenced, Promise::NoDivergence],
        ..USUAL
    },
    BATCHES,
    Scenario {
        name: "batch-blackouts",
        load: Load { apart: true, ..BATCHES.load },
        tracks: &[BLACKOUTS],
        rounds: 3,
        calm_seconds: 6,
        ..BATCHES
    },
    Scenario {
        name: "lost-batches",
        tracks: &[LONG_PAUSES, ASSORTED, &[Outage("down", 40)], FLAKY_STORE],
        calm_seconds: 20,
        must_test: &[Promise::Batches, Promise::Fenced],
        ..BATCHES
    },
    RUNS,
    Scenario { name: "run-kills", tracks: &[BLACKOUTS, RUN_KILLS], rounds: 3, ..RUNS },
    Scenario {
        name: "run-stalls",
        load: Load { apart: true, ..RUNS.load },
        tracks: &[STALLS, FLAKY_STORE],
        calm_seconds: 6,
        must_test: &[Promise::RunsHold, Promise::RunsDeliver],
        ..RUNS
    },
    Scenario {
        name: "run-lapses",
        writer_flags: &["", "--rejoin"],
        tracks: &[RUN_LAPSES],
        calm_seconds: 20,
        ..RUNS
    },
    Scenario {
        name: "tables",
        mounts: 3,
        readers: 2,
        load: Load { preloading: true, stalking: true, ..USUAL.load },
        tracks: &[SHORT_PAUSES, SHORT_CUTS, &[Pause(Any, Daemon, 5); 4]],
        calm_seconds: 8,
        ..USUAL
    },
    Scenario {
        name: "varied-tables",
        readers: 1,
        load: Load { preloading: true, stalking: true, ..VARIED.load },
        tracks: &[ASSORTED, SHORT_HANDOVERS],
        calm_seconds: 8,
        ..VARIED
    },
    UPGRADED,
    Scenario {
        name: "upgraded-runs",
        load: RUNS.load,
        must_test: &[Promise::RunsHold, Promise::RunsDeliver],
        ..UPGRADED
    },
    Scenario {
        name: "upgraded-batches",
        load: BATCHES.load,
        must_test: &[Promise::Batches],
        ..UPGRADED
    },
    Scenario {
        name: "upgraded-races",
        must_test: RACES.must_test,
        load: Load { inotify: true, stalking: true, tailing: true, ..RACES.load },
        ..UPGRADED
    },
    REPLACED,
    Scenario {
        name: "replaced-tables",
        load: Load { preloading: true, stalking: true, ..VARIED.load },
        ..REPLACED
    },
    Scenario {
        name: "replaced-runs",
        load: RUNS.load,
        must_test: &[Promise::RunsHold],
        ..REPLACED
    },
    Scenario {
        name: "troubled-replacements",
        tracks: &[REPLACEMENTS, SHORT_PAUSES, SHORT_CUTS, FLAKY_STORE, KILLS],
        rounds: 2,
        calm_seconds: 10,
        ..REPLACED
    },
    RACES,
    Scenario {
        name: "watched",
        readers: 1,
        load: Load { inotify: true, ..VARIED.load },
        tracks: &[ASSORTED, SHORT_PAUSES],
        calm_seconds: 8,
        ..VARIED
    },
    Scenario {
        name: "watched-crowds",
        load: Load { inotify: true, crowded: true, tailing: true, ..RACES.load },
        calm_seconds: 10,
        ..RACES
    },
    Scenario {
        name: "moved-names",
        mounts: 3,
        readers: 2,
        load: Load { stalking: true, ..USUAL.load },
        tracks: &[SHORT_PAUSES, SHORT_CUTS],
        calm_seconds: 8,
        ..USUAL
    },
    Scenario {
        name: "linkers",
        load: Load { linking: true, apart: true, ..USUAL.load },
        tracks: &[BLACKOUTS, KILLS],
        must_test: &[Promise::Permissions, Promise::Durable],
        ..USUAL
    },
    Scenario {
        name: "quotas",
        tracks: &[KILLS, SHORT_PAUSES],
        calm_seconds: 8,
        finale: Some(Finale::Quota),
        must_test: &[Promise::Quotas],
        ..VARIED
    },
    Scenario {
        name: "lulls",
        readers: 2,
        read_only_mounts: 1,
        reader_flags: &["--read-only"],
        load: Load { lulls: true, ..USUAL.load },
        tracks: &[&[Cleanup, Kill(Any, Kept)], &[Pause(Any, Daemon, 5), Outage("down", 5)]],
        calm_seconds: 65,
        ..USUAL
    },
    Scenario { name: "capped", tracks: &[KILLS, SHORT_PAUSES], request_cap: Some(20), ..VARIED },
    Scenario { name: "powerless", powerless: true, ..RACES },
    Scenario {
        name: "full-load",
        mounts: 25,
        load: Load { pace: 100, ..VARIED.load },
        tracks: &[
            KILLS,
            SHORT_PAUSES,
            LONG_PAUSES,
            SHORT_CUTS,
            LONG_CUTS,
            PARTIAL_CUTS,
            SHORT_HANDOVERS,
            FLAKY_STORE,
            SHORT_OUTAGES,
        ],
        calm_seconds: 75,
        skewed_clocks: true,
        ..VARIED
    },
];
