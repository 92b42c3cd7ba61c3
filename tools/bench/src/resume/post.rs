//! A worker's mount, and the way in which its steps are performed there.

use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

use super::gated::Agent;
use super::round::{Round, Step};
use super::saved::Saved;
use crate::testbed::{Mount, Target, Testbed, Volume};

pub(super) struct Post<'a> {
    testbed: &'a Testbed,
    target: Target,
    agent: Option<Agent>,
    pub(super) mount: Mount,
}

impl<'a> Post<'a> {
    /// A mount that `is_metered` can tell its [`Mount::request_times`].
    pub(super) fn take(
        testbed: &'a Testbed,
        volume: &Volume,
        worker: usize,
        is_metered: bool,
    ) -> Result<Self> {
        let (mount, target) = (testbed.mount_metered(volume, worker, is_metered)?, volume.target);
        let agent = target.is_gated().then(|| Agent::start(testbed, &mount.root)).transpose()?;
        Ok(Self { testbed, target, agent, mount })
    }

    pub(super) fn perform(
        &mut self,
        round: &Round,
        saved: &Saved,
        (name, step): (&str, Step),
    ) -> Result<()> {
        let root = &self.mount.root;
        match &mut self.agent {
            Some(agent) => agent.perform(&saved.step(name, root)),
            None if self.target == Target::Batch => {
                saved.step(name, root).perform_in_batch(self.testbed)
            }
            None => self.testbed.user.act(|| step(round, root)),
        }
    }

    /// Stops the daemon for good, `delay` into a step or at its end. Tells whether the step was done.
    pub(super) fn freeze_in(&mut self, saved: &Saved, step: &str, delay: Duration) -> Result<bool> {
        let agent = self.agent.as_mut().context("--fault freeze needs the target `run`")?;
        let is_done = agent.perform_within(&saved.step(step, &self.mount.root), delay)?;
        kill_process(self.daemon()?, Signal::STOP)?;
        Ok(is_done)
    }

    pub(super) fn daemon(&self) -> Result<Pid> {
        let daemon = self.mount.daemon.as_ref().context("a fault needs a target with a daemon")?;
        Pid::from_raw(daemon.pid()).context("not a process id")
    }

    /// Starts a shell `command` that is given `words`, the mount point and the daemon's pid.
    pub(super) fn start_beside(&self, command: &str, words: [&str; 3]) -> Result<Child> {
        let mut shell = Command::new("sh");
        shell.args(["-c", command, "meanwhile"]).args(words).arg(&self.mount.root);
        Ok(shell.arg(self.daemon()?.as_raw_nonzero().to_string()).spawn()?)
    }

    /// Ends its run, if it has one.
    pub(super) fn leave(self) -> Result<Mount> {
        self.agent.map(Agent::finish).transpose()?;
        Ok(self.mount)
    }
}
