//! `tarn credentials`

use std::path::{Path, PathBuf};

use serde_json::json;
use tarn_api::Agent;
use tarn_cloud::{Service, StoreConfig, VolumeUrl};

use crate::control::Daemon;
use crate::failure::Failure;
use crate::mount_point;
use crate::output::Format;

#[derive(clap::Args)]
#[command(after_help = "\
This is for a mount whose keys were given as variables. It takes those of this command, and no other
setting. If the store does not let them read and write as the mount must, the mount keeps its old ones.
It does not try listing or deleting. Revoke the old ones only afterwards.

Examples:
  AWS_ACCESS_KEY_ID=... AWS_SECRET_ACCESS_KEY=... tarn credentials /mnt/ws-42")]
pub(crate) struct Args {
    /// Where the volume is mounted
    dir: PathBuf,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(Args { dir, format }: Args) -> Result<(), Failure> {
    let directory = dir.display();
    let are_new =
        give(&dir).map_err(|it| it.during(format!("cannot give {directory} new keys")))?;
    let text = if are_new { "now uses these keys" } else { "has these keys already" };
    let json = json!({ "directory": dir.to_string_lossy(), "changed": are_new });
    format.confirm(json, [format!("{directory} {text}.")])
}

fn give(dir: &Path) -> Result<bool, Failure> {
    let (config, both) = (StoreConfig::from_env(), [Service::S3, Service::Azure]);
    let Some(agent) = Agent::from_env() else {
        return Daemon::connect(&mount_point::find(dir)?)?.give_keys(&config.keys(&both));
    };
    let directory = mount_point::for_agent(dir)?;
    // As in `tarn mount`, Azure's variables may be set for other programs, and would be refused.
    let mount = agent.list().map_err(Failure)?.into_iter().find(|it| it.directory == directory);
    let url = mount.and_then(|it| it.url.parse::<VolumeUrl>().ok());
    let services =
        if url.is_some_and(|it| it.service() == Service::S3) { &both[..1] } else { &both };
    agent.give_keys(directory, config.keys(services)).map_err(Failure)
}
