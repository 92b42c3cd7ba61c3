//! Steps that another process performs, since a batch or a run is a command.

use std::fs::{self, File};
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::round::Round;
use crate::process::output;
use crate::testbed::{Target, Testbed};

/// One step of a round that has been saved.
#[derive(clap::Args, Serialize, Deserialize)]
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

    /// Starting the batch, and this program in it, is part of the time.
    pub(super) fn perform_in_batch(&self, testbed: &Testbed) -> Result<()> {
        let mut batch = testbed.this_program(Target::Batch, &self.root)?;
        output(batch.args(["step", &self.name]).arg(&self.round).arg(&self.root)).map(drop)
    }
}

/// A round that has been written down for the processes that will perform its steps.
pub(crate) struct Saved(PathBuf);

impl Saved {
    pub(crate) fn new(testbed: &Testbed, round: &Round) -> Result<Self> {
        let path = testbed.fresh_path("round");
        fs::write(&path, serde_json::to_vec(round)?)?;
        Ok(Self(path))
    }

    pub(crate) fn step(&self, name: &str, root: &Path) -> Step {
        Step { name: name.into(), round: self.0.clone(), root: root.into() }
    }
}
