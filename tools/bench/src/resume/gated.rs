//! The target `run`: each worker does all its steps in one `tarn run`, as a platform's agent would.
//!
//! The agent takes orders on its input, and a step is over when its answer has come out through
//! the gate.

use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::event::{PollFd, PollFlags, poll};

use super::saved::Step;
use crate::testbed::{Target, Testbed};

const READY: &str = "ready";

/// The agent's side.
pub(crate) fn serve() -> Result<()> {
    println!("{READY}");
    for order in io::stdin().lines() {
        serde_json::from_str::<Step>(&order?)?.perform()?;
        println!("{READY}");
    }
    Ok(())
}

pub(crate) struct Agent {
    run: Child,
    answers: BufReader<ChildStdout>,
}

impl Agent {
    /// Returns once the agent has been heard from.
    pub(crate) fn start(testbed: &Testbed, root: &Path) -> Result<Self> {
        let mut command = testbed.this_program(Target::Run, root)?;
        let mut run = command.arg("agent").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let answers = BufReader::new(run.stdout.take().expect("it is a pipe"));
        let mut agent = Self { run, answers };
        agent.await_answer().context("the run did not start")?;
        Ok(agent)
    }

    pub(crate) fn perform(&mut self, step: &Step) -> Result<()> {
        self.order(step)?;
        self.await_answer()
    }

    /// Tells whether the step was done within `patience`. If not, it goes on.
    pub(super) fn perform_within(&mut self, step: &Step, patience: Duration) -> Result<bool> {
        self.order(step)?;
        let mut answers = [PollFd::new(self.answers.get_ref(), PollFlags::IN)];
        let has_answered = poll(&mut answers, Some(&patience.try_into()?))? > 0;
        has_answered.then(|| self.await_answer()).transpose()?;
        Ok(has_answered)
    }

    fn order(&self, step: &Step) -> Result<()> {
        let order = serde_json::to_string(step)? + "\n";
        Ok(self.run.stdin.as_ref().expect("it is a pipe").write_all(order.as_bytes())?)
    }

    fn await_answer(&mut self) -> Result<()> {
        let mut answer = String::new();
        self.answers.read_line(&mut answer)?;
        ensure!(answer.trim_end() == READY, "the run's agent answered {answer:?}");
        Ok(())
    }

    pub(crate) fn finish(mut self) -> Result<()> {
        let status = self.run.wait()?;
        ensure!(status.success(), "the run failed ({status})");
        Ok(())
    }
}
