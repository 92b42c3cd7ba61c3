//! The target `batch`: each worker runs each step of a round under `tarn batch`.
//!
//! A batch is a command, so this program runs itself for the step. That is part of the time.

use std::fs::{self, File};
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use super::round::Round;
use crate::process::output;
use crate::testbed::Testbed;

/// One step of a round that has been saved.
#[derive(clap::Args)]
pub(crate) struct Step {
    name: String,
    round: PathBuf,
    root: PathBuf,
}

impl Step {
    pub(crate) fn perform(&self) -> Result<()> {
        let round = serde_json::from_reader(BufReader::new(File::open(&self.round)?))?;
        let (_, step) =
            Round::STEPS.iter().find(|(name, _)| *name == self.name).context("no such step")?;
        step(&round, &self.root)
    }
}

/// A round that has been written down for the processes that will perform its steps.
pub(super) struct Batched<'a> {
    testbed: &'a Testbed,
    round: &'a Round,
    saved: PathBuf,
}

impl<'a> Batched<'a> {
    pub(super) fn prepare(testbed: &'a Testbed, round: &'a Round) -> Result<Self> {
        let saved = testbed.fresh_path("round");
        fs::write(&saved, serde_json::to_vec(round)?)?;
        Ok(Self { testbed, round, saved })
    }

    pub(super) fn perform(&self, step: &str, root: &Path) -> Result<()> {
        if !self.round.has_work_in(step) {
            return Ok(());
        }
        let mut batch = self.testbed.batch(root)?;
        batch.arg(std::env::current_exe()?).args(["step", step]).arg(&self.saved).arg(root);
        output(&mut batch).map(drop)
    }
}
