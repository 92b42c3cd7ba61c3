//! Running `tarn mount` and `tarn umount` for a caller. Each goes on to its end if the agent is killed.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde::Serialize;
use serde_json::{Value, json};
use tarn_api::{Agent, Error, MountRequest, RootOptions, Unmounted};
use tarn_cloud::NO_AWS_KEYS;

use super::records::Claim;
use crate::failure::Failure;
use crate::succession;

pub(super) struct Commands {
    pub(super) program: PathBuf,
    pub(super) defaults: RootOptions,
}

impl Commands {
    pub(super) fn mount(&self, request: &MountRequest, claim: &Claim) -> Result<(), Failure> {
        let chosen = flags(&self.defaults)
            .chain(flags(&request.root_options))
            .chain(flags(&request.options));
        let mut command = self.command("mount");
        command.args(std::collections::BTreeMap::from_iter(chosen).into_values());
        command.args(succession::kernel_allows_it().then_some("--restart"));
        command.arg("--").arg(&request.url).arg(&request.directory);
        command.envs(NO_AWS_KEYS).envs(&request.variables).env_remove(Agent::VARIABLE);
        run(command, claim).map(drop)
    }

    pub(super) fn unmount(&self, directory: &Path, claim: &Claim) -> Result<Unmounted, Failure> {
        let mut command = self.command("umount");
        command.args(["--json", "--"]).arg(directory);
        serde_json::from_slice(&run(command, claim)?).map_err(Failure::new)
    }

    fn command(&self, verb: &str) -> Command {
        let mut command = Command::new(&self.program);
        // In a process group of its own, which a signal to the agent's does not reach.
        command.arg(verb).env_clear().current_dir("/").process_group(0);
        command
    }
}

/// The name of each field of `options` that is set, and the flag that it stands for.
fn flags(options: &impl Serialize) -> impl Iterator<Item = (String, String)> {
    let Value::Object(fields) = json!(options) else { unreachable!("options are a struct") };
    fields.into_iter().filter_map(|(name, value)| {
        let value = match value {
            Value::Null | Value::Bool(false) => return None,
            Value::Bool(true) => String::new(),
            Value::String(text) => format!("={text}"),
            number => format!("={number}"),
        };
        let flag = format!("--{}{value}", name.replace('_', "-"));
        Some((name, flag))
    })
}

fn run(mut command: Command, claim: &Claim) -> Result<Vec<u8>, Failure> {
    let output = command.stdin(claim.file.try_clone()?).output();
    let output =
        output.map_err(|error| Failure::from(error).during("the agent cannot run tarn"))?;
    if output.status.success() {
        return Ok(output.stdout);
    }
    Err(Failure(Error::of_command(&output)))
}
