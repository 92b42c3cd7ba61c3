//! Timing a phase, from the moment that all workers begin it until the last has ended it.

use std::fs;
use std::time::Instant;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::activity::{Activity, Sampler};
use crate::crew::Meeting;
use crate::figures::percentile;
use crate::process::machine_cpu_seconds;
use crate::testbed::{Testbed, Traffic, Volume};

/// The wait for the slowest worker, and the traffic of them all.
pub(super) struct Phase {
    pub(super) name: &'static str,
    pub(super) seconds: f64,
    /// That of all the workers' machines.
    pub(super) cpu_seconds: f64,
    pub(super) traffic: Option<Traffic>,
    /// The seconds of each worker, if it had work.
    pub(super) finishes: Vec<Option<f64>>,
    /// What every host's tools were seen doing until 90% of those workers had finished.
    pub(super) activities: Vec<Activity>,
}

impl Phase {
    /// The seconds until `percent` of the workers that had work were done.
    pub(super) fn until_done(&self, percent: usize) -> f64 {
        until_done(&self.finishes, percent)
    }
}

fn until_done(finishes: &[Option<f64>], percent: usize) -> f64 {
    let mut sorted = Vec::from_iter(finishes.iter().flatten().copied());
    sorted.sort_by(f64::total_cmp);
    percentile(&sorted, percent)
}

/// What one host saw of a phase.
#[derive(Serialize, Deserialize)]
struct Sighting {
    /// Hosts that are namespaces of one machine have the same, and count the same processors.
    boot: String,
    cpu_seconds: f64,
    activities: Vec<Activity>,
}

pub(super) struct Clock<'a> {
    pub(super) meeting: Meeting,
    testbed: &'a Testbed,
    volume: &'a Volume,
    worker: usize,
    samples: bool,
    counted: Option<Traffic>,
}

impl<'a> Clock<'a> {
    pub(super) fn start(
        testbed: &'a Testbed,
        volume: &'a Volume,
        meeting: Meeting,
        worker: usize,
        samples: bool,
    ) -> Result<Self> {
        let mut clock = Self { meeting, testbed, volume, worker, samples, counted: None };
        clock.restart_count()?;
        Ok(clock)
    }

    pub(super) fn time<T>(
        &mut self,
        name: &'static str,
        has_work: bool,
        work: impl FnOnce() -> Result<T>,
    ) -> Result<(T, Phase)> {
        // The first barrier absorbs any untimed work. Nobody passes the second before worker 0 has
        // started its clock, however late that thread is scheduled.
        self.meeting.wait()?;
        let watches = self.testbed.crew.is_first_on_host(self.worker);
        let sampler = (watches && self.samples).then(Sampler::start);
        let (cpu_before, start) = (watches.then(machine_cpu_seconds).transpose()?, Instant::now());
        self.meeting.wait()?;
        let result = work().context(name)?;
        let finishes = self.meeting.gather(&has_work.then(|| start.elapsed().as_secs_f64()))?;
        let seconds = start.elapsed().as_secs_f64();

        let sight = |cpu_before| -> Result<Sighting> {
            Ok(Sighting {
                cpu_seconds: machine_cpu_seconds()? - cpu_before,
                activities: sampler
                    .map(|it| it.stop(until_done(&finishes, 90)))
                    .unwrap_or_default(),
                boot: fs::read_to_string("/proc/sys/kernel/random/boot_id")?,
            })
        };
        let sightings = self.meeting.gather(&cpu_before.map(sight).transpose()?)?;
        let mut sightings = Vec::from_iter(sightings.into_iter().flatten());
        let activities = sightings.iter().flat_map(|it| &it.activities).copied().collect();
        sightings.sort_by(|a, b| a.boot.cmp(&b.boot));
        sightings.dedup_by(|a, b| a.boot == b.boot);
        let cpu_seconds = sightings.iter().map(|it| it.cpu_seconds).sum();
        let traffic = self.restart_count()?;
        Ok((result, Phase { name, seconds, cpu_seconds, traffic, finishes, activities }))
    }

    /// Returns the traffic since the last call, so that no request falls between two phases.
    fn restart_count(&mut self) -> Result<Option<Traffic>> {
        let earlier = self.counted;
        if self.worker == 0 {
            self.counted = self.testbed.traffic(self.volume)?;
        }
        Ok(self.counted.zip(earlier).map(|(now, earlier)| now - earlier))
    }
}
