//! A fixed plan, run with many seeds.

use std::time::Duration;

use tarn_simulator::{Activity, Fault, Plan, Strike, Target, run};

const SEEDS: u64 = 16;
/// A narrow race may take this many more to come about.
const SEEDS_MAX: u64 = 120;

pub(crate) struct Scenario(pub(crate) Plan);

impl Scenario {
    pub(crate) fn new() -> Self {
        Self(Plan::calm())
    }

    pub(crate) fn with(mut self, change: impl FnOnce(&mut Plan)) -> Self {
        change(&mut self.0);
        self
    }

    pub(crate) fn doing(self, activities: &[Activity]) -> Self {
        self.with(|plan| plan.workload.activities = activities.into())
    }

    /// Puts the strikes off until the mounts are sharing a lane.
    pub(crate) fn rushing(self) -> Self {
        Self(self.0.with_rush())
    }

    pub(crate) fn strike(self, at_ms: u64, target: Target, fault: Fault, for_ms: u64) -> Self {
        let (at, duration) = (Duration::from_millis(at_ms), Duration::from_millis(for_ms));
        self.with(|plan| plan.strikes.push(Strike { at, target, fault, duration }))
    }

    /// No run may log any of `upsets`.
    pub(crate) fn never(self, upsets: &[&str]) -> Self {
        for seed in 0..SEEDS {
            let outcome = run(&self.0, seed);
            let upset = upsets.iter().find(|words| outcome.mentions(words) > 0);
            assert_eq!(upset, None, "{}seed {seed}", outcome.transcript());
        }
        self
    }

    /// Every run must keep every promise, and some run must log all of `evidence`.
    pub(crate) fn reaches(self, evidence: &[&str]) {
        let mut was_reached = false;
        for seed in 0..SEEDS_MAX {
            let outcome = run(&self.0, seed);
            let violations = &outcome.violations;
            assert!(violations.is_empty(), "{}seed {seed}: {violations:#?}", outcome.transcript());
            was_reached |= evidence.iter().all(|words| outcome.mentions(words) > 0);
            if was_reached && seed + 1 >= SEEDS {
                return;
            }
        }
        panic!("no run logged all of {evidence:?}");
    }
}
