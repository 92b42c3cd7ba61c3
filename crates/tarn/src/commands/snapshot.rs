//! `tarn snapshot`

use indicatif::HumanDuration;
use tarn_s3::VolumeUrl;
use tarn_volume::{Destroyed, ListedSnapshot, SnapshotName, SnapshotState};

use crate::failure::Failure;
use crate::volume::Volume;
use crate::{output, runtime};

#[derive(clap::Args)]
#[command(after_help = "\
A snapshot can be mounted, forked, checked and exported as s3://BUCKET/VOLUME@NAME.

Examples:
  tarn snapshot s3://workspaces/template v7
  tarn snapshot s3://workspaces/template --list
  tarn snapshot s3://workspaces/template v7 --delete")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME
    url: VolumeUrl,
    /// The snapshot's name
    #[arg(required_unless_present = "list")]
    name: Option<SnapshotName>,
    /// List the volume's snapshots
    #[arg(long, conflicts_with_all = ["name", "delete"])]
    list: bool,
    /// Delete the snapshot; its forks and its mounts live on
    #[arg(long)]
    delete: bool,
}

pub(crate) fn run(Args { url, name, delete: deletes, .. }: Args) -> Result<(), Failure> {
    let (action, outcome) = match &name {
        None => ("list the snapshots", runtime::on_few_cores(list(&url))),
        Some(name) if deletes => ("delete a snapshot", runtime::on_few_cores(delete(&url, name))),
        Some(name) => ("take a snapshot", runtime::on_few_cores(take(&url, name))),
    };
    outcome.map_err(|failure| failure.during(format!("cannot {action} of {url}")))
}

async fn take(url: &VolumeUrl, name: &SnapshotName) -> Result<(), Failure> {
    let volume = Volume::at(url)?;
    let network = volume.dialler().await;
    tarn_volume::take_snapshot(volume.store, name, network.as_deref()).await?;
    eprintln!("Took {url}@{name}.");
    Ok(())
}

async fn delete(url: &VolumeUrl, name: &SnapshotName) -> Result<(), Failure> {
    let Destroyed { dependants: forks, has_left_snapshot, .. } =
        tarn_volume::delete_snapshot(Volume::at(url)?.store, name).await?;
    if has_left_snapshot {
        eprintln!(
            "Freed the damaged name {name}. Its snapshot stays, as one of the volumes under {url}/snapshot/."
        );
        return Ok(());
    }
    eprintln!("Deleted {url}@{name}.");
    if forks > 0 {
        eprintln!("What its forks and mounts need stays until they have gone. It has {forks}.");
    }
    Ok(())
}

async fn list(url: &VolumeUrl) -> Result<(), Failure> {
    let line = |ListedSnapshot { name, age, state }| match age {
        _ if state == SnapshotState::Damaged => format!("{name}\tdamaged"),
        _ if state == SnapshotState::Unfinished => format!("{name}\tunfinished"),
        Some(age) => format!("{name}\t{} ago", HumanDuration(age)),
        None => name.to_string(),
    };
    output::print(tarn_volume::list_snapshots(&Volume::at(url)?.store).await?.into_iter().map(line))
}
