//! `--fault`: one worker's daemon is paused, killed or frozen in the middle of each cold round.

use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use rustix::process::{Pid, Signal, kill_process};

use super::round::Round;
use crate::seeded::Seeded;

const PAUSE: Duration = Duration::from_secs(3);
/// Most steps take longer. One that does not is struck as it ends.
const LATEST: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub(super) enum Fault {
    /// It stands still for 3 s.
    Pause,
    /// A new worker, with an empty cache, takes its place and begins that step again.
    Kill,
    /// The same, but it stands still for the rest of the round, so nobody knows that it is gone. Only in runs.
    Freeze,
}

/// When a fault hits a worker.
pub(super) struct Strike {
    pub(super) fault: Fault,
    pub(super) step: &'static str,
    pub(super) delay: Duration,
}

impl Strike {
    /// The strike of the `session`th session, if its victim is the worker that plays `round`.
    pub(super) fn draw(fault: Fault, seed: u64, session: usize, round: &Round) -> Option<Self> {
        let mut random = Seeded::new(seed, &format!("strike {session}"));
        let steps = Round::STEPS.into_iter().map(|(name, _)| name);
        let steps = Vec::from_iter(steps.filter(|name| round.has_work_in(name)));
        let is_victim = random.below(round.worker.of) == round.worker.index;
        (is_victim && !steps.is_empty()).then(|| Self {
            fault,
            step: steps[random.below(steps.len())],
            delay: LATEST.mul_f64(random.fraction()),
        })
    }

    /// Does `work`, and has struck `daemon` by the end. The thread ends when any pause has.
    pub(super) fn during<T>(
        &self,
        daemon: Pid,
        work: impl FnOnce() -> T,
    ) -> (T, JoinHandle<Result<()>>) {
        let Self { fault, delay, .. } = *self;
        let ((working, worked), (striking, struck)) =
            (mpsc::channel::<()>(), mpsc::channel::<()>());
        let striker = thread::spawn(move || {
            _ = worked.recv_timeout(delay);
            kill_process(daemon, if fault == Fault::Kill { Signal::KILL } else { Signal::STOP })?;
            drop(striking);
            if fault == Fault::Pause {
                thread::sleep(PAUSE);
                kill_process(daemon, Signal::CONT)?;
            }
            Ok(())
        });
        let outcome = work();
        drop(working);
        _ = struck.recv();
        (outcome, striker)
    }
}
