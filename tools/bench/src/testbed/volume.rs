//! Making a volume of any target from a local tree.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{Target, Testbed, Traffic};
use crate::process::output;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Volume {
    pub(crate) target: Target,
    /// Its prefix in the bucket.
    pub(crate) name: String,
    /// What the target's mount command takes; for the local disk, the directory itself.
    pub(super) location: String,
    /// The store that holds it.
    pub(super) endpoint: String,
}

impl Volume {
    /// For one of Tarn's.
    pub(crate) fn url(&self) -> &str {
        &self.location
    }

    /// Frees the space of a volume on the local disk. Others go with the store.
    pub(crate) fn discard(self) -> Result<()> {
        if self.target == Target::Disk {
            std::fs::remove_dir_all(&self.location)?;
        }
        Ok(())
    }
}

impl Testbed {
    /// Makes a volume that holds a copy of `source`, with its modes and modification times.
    pub(crate) fn create_volume(&self, target: Target, source: &Path) -> Result<Volume> {
        let name = self.fresh_prefix(target.name());
        let location = match target {
            Target::Tarn | Target::Batch | Target::Run | Target::FastLog | Target::Baseline => {
                let url = self.store.url_of(&name);
                let mut create = self.command(target)?;
                create.args(["create", &url, "--from"]).arg(source);
                if let Some(log) = self.log_store.as_ref().filter(|_| target == Target::FastLog) {
                    create.args(["--log", &format!("s3://{}/{name}", log.bucket)]);
                }
                output(&mut create)?;
                url
            }
            Target::Disk => {
                let path = self.fresh_path("volume");
                output(Command::new("cp").arg("-a").arg(source).arg(&path))?;
                path.to_string_lossy().into_owned()
            }
            Target::Juicefs | Target::JuicefsDefaults => self.create_juicefs(&name, source)?,
        };
        Ok(Volume { target, name, location, endpoint: self.store.endpoint.clone() })
    }

    /// Makes `count` volumes that start out the same as `original`, which is paused.
    pub(crate) fn copy_volume(&self, original: &Volume, count: usize) -> Result<Vec<Volume>> {
        let target = original.target;
        ensure!(
            matches!(target, Target::Tarn | Target::Run | Target::Baseline),
            "only Tarn's can be copied"
        );
        let names: Vec<_> = (0..count).map(|_| self.fresh_prefix(target.name())).collect();
        self.store.copy_prefix(&original.name, &names)?;
        let location = |name: &str| original.location.replace(&original.name, name);
        Ok(names
            .into_iter()
            .map(|name| Volume { location: location(&name), name, ..original.clone() })
            .collect())
    }

    pub(crate) fn fork_volume(&self, parent: &Volume) -> Result<Volume> {
        ensure!(self.crew.hosts == 1, "each host would make a fork of its own");
        self.fork_url(parent, &parent.location)
    }

    pub(crate) fn fork_snapshot(&self, parent: &Volume, snapshot: &str) -> Result<Volume> {
        self.fork_url(parent, &format!("{}@{snapshot}", parent.location))
    }

    /// A volume of Tarn's that is yet to be created.
    pub(crate) fn name_volume(&self, target: Target) -> Result<Volume> {
        ensure!(matches!(target, Target::Tarn | Target::Baseline), "give `tarn` or `baseline`");
        let name = self.fresh_prefix(target.name());
        let location = self.store.url_of(&name);
        Ok(Volume { target, name, location, endpoint: self.store.endpoint.clone() })
    }

    /// `tarn VERB URL`
    pub(crate) fn command_on(&self, verb: &str, volume: &Volume) -> Result<Command> {
        let mut command = self.command(volume.target)?;
        command.env("AWS_ENDPOINT_URL", &volume.endpoint).args([verb, &volume.location]);
        Ok(command)
    }

    /// A fork of `parent` that is yet to be made.
    pub(super) fn name_fork(&self, parent: &Volume) -> Volume {
        let name = self.fresh_prefix("fork");
        Volume { location: parent.location.replace(&parent.name, &name), name, ..parent.clone() }
    }

    fn fork_url(&self, parent: &Volume, url: &str) -> Result<Volume> {
        let (fork, source) =
            (self.name_fork(parent), Volume { location: url.into(), ..parent.clone() });
        output(self.command_on("fork", &source)?.arg(&fork.location))?;
        Ok(fork)
    }

    pub(crate) fn create_empty_volume(&self, target: Target) -> Result<Volume> {
        let nothing = self.fresh_path("empty");
        std::fs::create_dir(&nothing)?;
        self.user.give(&nothing)?;
        self.create_volume(target, &nothing)
    }

    /// The address of the mount that hands out a Tarn volume's leases.
    pub(crate) fn steward(&self, volume: &Volume) -> Result<String> {
        ensure!(volume.target.is_tarn(), "only Tarn has a steward");
        let json =
            output(self.command(volume.target)?.args(["status", &volume.location, "--json"]))?;
        let status: serde_json::Value = serde_json::from_str(&json)?;
        Ok(status["steward"]["address"].as_str().context("the volume has no steward")?.to_owned())
    }

    /// A prefix in the bucket that neither this run nor another has used.
    pub(crate) fn fresh_prefix(&self, purpose: &str) -> String {
        let path = self.fresh_path(purpose);
        let mut names = path.iter().rev().map(|name| name.to_string_lossy().to_lowercase());
        let (own, run) = (names.next().unwrap_or_default(), names.next().unwrap_or_default());
        format!("{}-{own}", run.trim_start_matches("tarn-"))
    }

    /// All of the volume's traffic so far, if there is a store that counts it.
    pub(crate) fn traffic(&self, volume: &Volume) -> Result<Option<Traffic>> {
        let main = || self.store.traffic(&volume.endpoint, &volume.name);
        match volume.target {
            Target::Disk => Ok(None),
            Target::FastLog => {
                let log = self.log_store.as_ref().context("there is no store for the log")?;
                let both = main()?.zip(log.traffic(&log.endpoint, &volume.name)?);
                Ok(both.map(|(main, log)| main + log))
            }
            _ => main(),
        }
    }

    /// The volume's traffic since `traffic` returned `earlier`.
    pub(crate) fn traffic_since(
        &self,
        volume: &Volume,
        earlier: Option<Traffic>,
    ) -> Result<Option<Traffic>> {
        Ok(self.traffic(volume)?.zip(earlier).map(|(now, earlier)| now - earlier))
    }
}
