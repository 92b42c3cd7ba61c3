//! Running `tarn` for a call. A process has one set of keys, and each call brings its own.

use std::path::PathBuf;
use std::process::Command;

use serde::de::{DeserializeOwned, IgnoredAny};
use tarn_api::Error;
use tonic::Status;

use crate::calls::{Variables, status};

pub(crate) struct Tarn {
    pub(crate) program: PathBuf,
    pub(crate) network_flags: Vec<String>,
    pub(crate) variables: Variables,
}

impl Tarn {
    /// The objects that the command prints. No operand may begin with a hyphen.
    pub(crate) fn ask<T: DeserializeOwned>(&self, words: &[&str]) -> Result<Vec<T>, Status> {
        let mut command = Command::new(&self.program);
        let output = command.args(words).arg("--json").env_clear().envs(&self.variables).output();
        let output =
            output.map_err(|error| Status::internal(format!("cannot run tarn: {error}")))?;
        if !output.status.success() {
            return Err(status(Error::of_command(&output)));
        }
        let objects = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
        objects.collect::<Result<_, _>>().map_err(|error| Status::internal(error.to_string()))
    }

    pub(crate) fn run(&self, words: &[&str]) -> Result<(), Status> {
        self.ask::<IgnoredAny>(words).map(drop)
    }
}
