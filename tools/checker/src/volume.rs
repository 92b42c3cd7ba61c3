//! The volume under test, as Tarn's command line shows it.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;

use crate::process;

const COMMAND_LIMIT: Duration = Duration::from_secs(300);
const STATUS_LIMIT: Duration = Duration::from_secs(5);

#[derive(Clone, clap::Args)]
pub(crate) struct Volume {
    /// The tarn binary to test.
    #[arg(long, default_value = "tarn")]
    pub tarn: PathBuf,
    /// The volume, which must have been created empty, or with only a directory `ballast`.
    #[arg(long)]
    pub url: String,
}

impl Volume {
    /// Runs `tarn VERB URL FLAGS`.
    pub(crate) fn run(&self, verb: &str, flags: &[&str]) -> Result<String> {
        let limit = if verb == "status" { STATUS_LIMIT } else { COMMAND_LIMIT };
        process::run(self.command(verb).args(flags), limit)
    }

    pub(crate) fn command(&self, verb: &str) -> Command {
        let mut command = Command::new(&self.tarn);
        command.args([verb, &self.url]);
        command
    }

    pub(crate) fn steward_address(&self) -> Option<String> {
        let status = self.run("status", &["--json"]).ok()?;
        let status: serde_json::Value = serde_json::from_str(&status).ok()?;
        Some(status["steward"]["address"].as_str()?.to_owned())
    }
}
