//! What a run consists of. Each seed draws a different mixture.
//!
//! A run that has a little of everything is always much the same, and never piles one thing high.
//! So each seed leaves most activities and faults out, and has plenty of the rest.

use std::time::Duration;

use tarn_format::Quota;

use crate::activity::{Activity, DRAFTED, Workload};
use crate::dice::Dice;
use crate::fault::{Fault, Side, Strike, Target};
use crate::machine::network::CutKind;
use crate::machine::process::Hardware;
use crate::machine::store::{Outage, Service};

/// The moments that an ambush waits for.
const CUES: [&str; 13] = [
    "suspending a mount",
    "registering a newcomer",
    "writes must wait",
    "the steward is retiring",
    "sparing an orphan",
    "sending a seal",
    "sending a pack",
    "sending moved chunks",
    "sending a run of the index",
    "sending deletions",
    "this mount is now the steward",
    "no longer the steward",
    "joined the volume",
];

/// The steps of a handover.
const HANDOVER_CUES: [&str; 5] = [
    "the steward is retiring",
    "no longer the steward",
    "this mount is now the steward",
    "joined the volume",
    "asking to leave",
];

/// The steps of falling asleep and waking.
const SLEEP_CUES: [&str; 4] =
    ["asking to leave", "the steward is retiring", "is dormant until", "is needed, and wakes"];

/// The outages in which batches stay undurable for long, while the head can still be swapped.
const SLOWDOWNS: [Outage; 4] =
    [Outage::WriteStorm, Outage::Sluggish, Outage::Crawling, Outage::Laneless];

/// Everything about a run but its luck.
#[derive(Clone, Debug)]
pub struct Plan {
    /// How many mounts start at once.
    pub mounts: u64,
    /// How many more do, with keys that may not write to the store.
    pub read_only_mounts: u64,
    /// Whether the volume lets those poll. It does anyway if there are any at the start.
    pub allows_polling: bool,
    /// What their programs do.
    pub workload: Workload,
    /// What goes wrong.
    pub strikes: Vec<Strike>,
    /// How long the programs go on after the last fault.
    pub aftermath: Duration,
    /// How the mounts end.
    pub ending: Ending,
    /// How well the store works.
    pub service: Service,
    /// How well the machines do.
    pub hardware: Hardware,
    /// The longest that a packet travels, in milliseconds.
    pub network_delay_max_ms: u64,
    /// Whether a mount that has lapsed may write again.
    pub rejoins: bool,
    /// How many machines the mounts take turns to start on.
    pub machines: usize,
    /// Whether a close returns without waiting for the store.
    pub async_close: bool,
    /// Whether calls that follow each other closely return before their second copies are answered.
    pub has_bursts: bool,
    /// The size of each mount's cache of objects.
    pub cache_bytes: u64,
    /// If the volume has a fast log, which bucket its outages strike.
    pub fast_log: Option<Side>,
    /// The volume's quota, which the programs must not reach.
    pub quota: Option<Quota>,
    /// If mounts fall asleep, for how long each must have been unused. It is far less than a real one waits.
    pub sleeps_after: Option<Duration>,
    /// Whether the volume has client-side encryption.
    pub is_encrypted: bool,
}

/// How the mounts end, before a new one checks what is left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// All are killed in the middle of their work.
    Crash,
    /// They stop working, each reads everything, and they unmount at once.
    Together,
    /// The same, but they unmount within moments of each other.
    Straggling,
}

impl Plan {
    /// Three busy mounts on sound machines, for a scenario to add its faults to.
    pub fn calm() -> Self {
        let workload = Workload {
            activities: Activity::ALL.into(),
            programs: 2,
            names: 2,
            depth: 0.5,
            rest: 0.5,
            rest_max_ms: 600,
            rush: Duration::ZERO..Duration::ZERO,
            large_writes: (0, 0),
        };
        Self {
            mounts: 3,
            read_only_mounts: 0,
            allows_polling: true,
            workload,
            strikes: Vec::new(),
            aftermath: Duration::from_secs(4),
            ending: Ending::Together,
            service: Service { delay_max_ms: 30, ..Service::default() },
            hardware: Hardware::default(),
            network_delay_max_ms: 2,
            rejoins: false,
            machines: 1,
            async_close: false,
            has_bursts: false,
            cache_bytes: 96 << 20,
            fast_log: None,
            quota: None,
            sleeps_after: None,
            is_encrypted: false,
        }
    }

    /// The plan that `seed` stands for.
    pub fn from_seed(seed: u64) -> Self {
        let dice = Dice::new(!seed);
        let mounts =
            if dice.chance(0.01) { 25 } else { dice.pick(&[1, 2, 2, 3, 3, 3, 4, 4, 5, 7]) };
        let span_ms = dice.pick(&[500, 3000, 3000, 8000, 8000, 25_000]);
        let mut strikes = strikes(&dice, span_ms);
        if dice.chance(0.25) {
            aim_at_handover(&mut strikes, &dice, dice.millis(0, span_ms));
        }
        if dice.chance(0.25) {
            slow_the_store(&mut strikes, &dice, span_ms);
        }
        let aftermath = dice.millis(200, 4000);
        let length = strikes.iter().map(|strike| strike.at + strike.duration).max();
        let length = length.unwrap_or_default() + aftermath;
        let rarely = |chance| if dice.chance(0.3) { chance } else { 0.0 };
        let plan = Self {
            mounts,
            read_only_mounts: dice.pick(&[0, 0, 0, 0, 1, 2]),
            allows_polling: false,
            workload: workload(&dice, mounts, length),
            strikes,
            aftermath,
            ending: dice.pick(&[Ending::Crash, Ending::Together, Ending::Straggling]),
            service: Service {
                delay_max_ms: dice.pick(&[4, 20, 40, 40]),
                slow: rarely(0.02),
                throttled: rarely(0.03),
                lost_reply: rarely(0.02),
                late: rarely(0.02),
                repeated: rarely(0.1),
            },
            hardware: Hardware {
                preemption: dice.pick(&[0.0, 0.01, 0.1]),
                starvation: Duration::ZERO,
                drift_ppm: dice.pick(&[0, 100, 5000]),
                skew: Duration::from_secs(dice.pick(&[0, 1, 10_000])),
            },
            network_delay_max_ms: dice.pick(&[0, 1, 2, 10]),
            rejoins: dice.chance(0.3),
            machines: 1,
            cache_bytes: dice.pick(&[1 << 10, 96 << 20, 96 << 20]),
            async_close: dice.chance(0.1),
            has_bursts: !seed.is_multiple_of(4),
            fast_log: None,
            quota: None,
            sleeps_after: None,
            is_encrypted: false,
        };
        if mounts >= 2 && dice.chance(0.25) { plan.with_rush() } else { plan }
    }

    /// The same plan on a volume with a fast log, and half the time with one more outage.
    pub fn with_fast_log_from_seed(seed: u64) -> Self {
        use Outage::*;
        let (mut plan, dice) = (Self::from_seed(seed), Dice::new(seed.rotate_left(32)));
        plan.fast_log = Some(dice.pick(&[Side::Main, Side::Log, Side::Any, Side::Any]));
        if dice.chance(0.5) {
            let outage = dice.pick(&[Silent, Failing, Unanswered, Storm, Stalled, Crawling]);
            let first = plan.strikes.first().map_or(Duration::ZERO, |strike| strike.at);
            plan.strikes.push(Strike {
                at: (first + dice.millis(0, 3000)).saturating_sub(Duration::from_millis(1500)),
                target: dice.pick(&[Target::Steward, Target::Member]),
                fault: dice.pick(&[Fault::StoreDown(outage), Fault::StoreCut(outage)]),
                duration: dice.millis(0, dice.pick(&[3000, 10_000, 45_000])),
            });
        }
        plan
    }

    /// Has every program do nothing but change and read one file.
    #[must_use]
    pub fn with_one_contested_file(mut self) -> Self {
        use Activity::*;
        self.workload.activities = vec![Jumble, Jumble, Jumble, Rewrite, Append, Read];
        (self.workload.names, self.workload.depth) = (1, 0.0);
        self
    }

    /// Has the programs leave files unsaved for long, while others rename, link, sync and grant access to them.
    /// One more fault lies in wait for such a file.
    #[must_use]
    pub fn with_drafts_from_seed(mut self, seed: u64) -> Self {
        use Activity::*;
        let dice = Dice::new(seed.rotate_left(8));
        self.strikes.push(Strike {
            at: dice.millis(0, 3000),
            target: Target::Logging(DRAFTED),
            fault: dice.pick(&[Fault::Kill, Fault::Kill, Fault::PowerLoss, Fault::Pause]),
            duration: dice.millis(0, dice.pick(&[3000, 10_000, 45_000])),
        });
        let writing = [Draft, Draft, Draft, Jumble, Append, Unlink, Directory];
        let publishing =
            [Rename, Rename, Rename, SetMode, SetMode, Link, SyncFile, MoveDirectory, Read];
        self.workload.activities = [&writing[..], &publishing].concat();
        (self.workload.names, self.workload.depth) = (4, self.workload.depth / 4.0);
        // Long enough for a writer that has vanished to be dropped.
        self.aftermath *= 12;
        self.workload.rest_max_ms = self.workload.rest_max_ms.clamp(200, 3000);
        self.workload.rest = self.workload.rest.max(0.5);
        self
    }

    /// Has the mounts fall asleep whenever their programs rest, and some faults lie in wait for that.
    #[must_use]
    pub fn with_sleep_from_seed(mut self, seed: u64) -> Self {
        let dice = Dice::new(seed.rotate_left(16));
        self.sleeps_after = Some(Duration::from_millis(dice.pick(&[0, 50, 300, 3500])));
        // A steward sleeps only after a checkpoint.
        if dice.chance(0.6) {
            self.aftermath += Duration::from_secs(90);
            (self.workload.programs, self.workload.rest_max_ms) = (1, 20_000 * self.mounts.min(3));
        }
        for strike in
            self.strikes.iter_mut().filter(|it| it.fault != Fault::Flood && dice.chance(0.5))
        {
            let words = dice.pick(&SLEEP_CUES);
            strike.at += dice.millis(0, self.aftermath.as_millis() as u64);
            strike.target = dice.pick(&[Target::Logging(words), Target::Bystander(words)]);
        }
        self
    }

    /// Whether at most one fault strikes, at one mount or at the store, and ends well within a write lease.
    pub(crate) fn has_one_short_fault(&self) -> bool {
        let mut faults = self.strikes.iter().filter(|strike| strike.fault != Fault::Flood);
        let is_short = |&Strike { target, fault, duration, .. }: &Strike| {
            let is_single = !matches!(target, Target::Some | Target::All)
                || matches!(fault, Fault::StoreDown(_));
            is_single && duration <= Duration::from_secs(25)
        };
        faults.next().is_none_or(is_short) && faults.next().is_none()
    }

    /// Has the mounts sharing one lane, and all working, when the first strike listed comes.
    #[must_use]
    pub fn with_rush(mut self) -> Self {
        const LEAD: Duration = Duration::from_millis(1500);
        let at = self.strikes.first().map_or(Duration::ZERO, |strike| strike.at);
        self.strikes.iter_mut().for_each(|strike| strike.at += LEAD + LEAD / 5);
        self.strikes.push(Strike {
            at: at + LEAD / 5,
            target: Target::All,
            fault: Fault::Flood,
            duration: LEAD,
        });
        self.workload.rush = at + LEAD..at + LEAD + LEAD / 4;
        self
    }
}

fn workload(dice: &Dice, mounts: u64, length: Duration) -> Workload {
    const STEPS: u64 = 250;
    let share = dice.pick(&[0.15, 0.4, 0.9]);
    let mut activities = vec![dice.pick(&Activity::ALL[..5]), dice.pick(&Activity::ALL[5..8])];
    activities.extend(Activity::ALL.into_iter().filter(|_| dice.chance(share)));
    let (programs, burst) = (dice.pick(&[1, 1, 2, 4]), dice.pick(&[1, 3, 10, 30]));
    Workload {
        activities,
        programs,
        names: dice.pick(&[1, 2, 2, 4]),
        depth: dice.pick(&[0.0, 0.5, 0.8]),
        rest: 1.0 / burst as f64,
        // Whatever the length of the run, it has about the same number of steps.
        rest_max_ms: 2 * length.as_millis() as u64 * mounts * programs * burst / STEPS,
        rush: Duration::ZERO..Duration::ZERO,
        large_writes: match dice.between(0, 99) {
            0 => (2, 8 << 20),
            1..=15 => (4, 260 << 10),
            _ => (0, 0),
        },
    }
}

fn strikes(dice: &Dice, span_ms: u64) -> Vec<Strike> {
    let outage = || {
        use Outage::*;
        let usual = [Silent, Failing, Unanswered, Storm, Stalled, Headless];
        let usual = [&usual[..], &SLOWDOWNS].concat();
        dice.pick(if dice.chance(0.85) { &usual[..] } else { &[Forbidden, Misdated] })
    };
    let cut = || {
        use CutKind::*;
        dice.pick(&[Deaf, Mute, Both, Partial, Laggy, Refusing, HalfOpen])
    };
    let fault = || {
        let (cut, store_cut) = (Fault::Cut(cut()), Fault::StoreCut(outage()));
        let others = [Fault::Isolate, Fault::StoreDown(outage()), Fault::Reset, Fault::Cleanup];
        let usual = [Fault::Kill, Fault::PowerLoss, Fault::Leave, Fault::Pause, Fault::Pause, cut];
        dice.pick(&[&usual[..], &others, &[cut, store_cut, Fault::Jam]].concat())
    };
    let faults: Vec<_> = (0..dice.between(1, 4)).map(|_| fault()).collect();
    let strike = |_| {
        let words = dice.pick(&CUES);
        let (cue, bystander) = (Target::Logging(words), Target::Bystander(words));
        let (steward, member) = (Target::Steward, Target::Member);
        let longest = dice.pick(&[100, 1000, 1000, 5000, 5000, 5000, 10_000, 10_000, 45_000]);
        Strike {
            at: dice.millis(0, span_ms),
            target: dice.pick(&[
                steward,
                steward,
                member,
                member,
                Target::Some,
                Target::All,
                cue,
                cue,
                bystander,
            ]),
            fault: dice.pick(&faults),
            duration: dice.millis(longest / 2, longest),
        }
    };
    (0..dice.pick(&[0, 1, 2, 2, 3, 3, 4, 6, 9])).map(strike).collect()
}

/// Has the steward leave, and most of the other faults lie in wait for some step of that.
fn aim_at_handover(strikes: &mut Vec<Strike>, dice: &Dice, at: Duration) {
    for strike in strikes.iter_mut().filter(|_| dice.chance(0.7)) {
        let words = dice.pick(&HANDOVER_CUES);
        strike.at = at;
        strike.target = dice.pick(&[Target::Logging(words), Target::Bystander(words)]);
    }
    let duration = dice.millis(0, dice.pick(&[200, 5000]));
    strikes.insert(0, Strike { at, target: Target::Steward, fault: Fault::Leave, duration });
}

/// Has the store struggling when the first strike listed comes.
fn slow_the_store(strikes: &mut Vec<Strike>, dice: &Dice, span_ms: u64) {
    let outage = dice.pick(&SLOWDOWNS);
    let first = strikes.first().map_or(dice.millis(0, span_ms), |strike| strike.at);
    let longest = if outage.is_bearable() { dice.pick(&[10_000, 45_000]) } else { 10_000 };
    strikes.push(Strike {
        at: first.saturating_sub(dice.millis(0, 1500)),
        target: Target::All,
        fault: Fault::StoreDown(outage),
        duration: dice.millis(longest / 3, longest),
    });
}
