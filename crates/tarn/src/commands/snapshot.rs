//! `tarn snapshot`

use indicatif::HumanDuration;
use serde_json::json;
use tarn_cloud::VolumeUrl;
use tarn_volume::{Destroyed, ListedSnapshot, SnapshotName, SnapshotState};

use crate::failure::Failure;
use crate::output::{Format, time_ago};
use crate::runtime;
use crate::volume::Volume;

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
    /// Refuse a snapshot that is finished. The CSI driver uses this, since its controllers can overlap
    #[arg(long, hide = true, requires = "delete")]
    if_unfinished: bool,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(
    Args { url, name, delete: deletes, if_unfinished, format, .. }: Args,
) -> Result<(), Failure> {
    let (action, outcome) = match &name {
        None => ("list the snapshots", runtime::on_few_cores(list(&url, format))),
        Some(name) if deletes => {
            ("delete a snapshot", runtime::on_few_cores(delete(&url, name, if_unfinished, format)))
        }
        Some(name) => ("take a snapshot", runtime::on_few_cores(take(&url, name, format))),
    };
    outcome.map_err(|failure| failure.during(format!("cannot {action} of {url}")))
}

async fn take(url: &VolumeUrl, name: &SnapshotName, format: Format) -> Result<(), Failure> {
    let volume = Volume::at(url)?;
    volume.check_is_no_snapshot().await?;
    let network = volume.dialler().await;
    tarn_volume::take_snapshot(volume.store, name, network.as_deref()).await?;
    let json = json!({ "url": format!("{url}@{name}"), "name": name.to_string() });
    format.confirm(json, [format!("Took {url}@{name}.")])
}

async fn delete(
    url: &VolumeUrl,
    name: &SnapshotName,
    if_unfinished: bool,
    format: Format,
) -> Result<(), Failure> {
    let store = Volume::at(url)?.store;
    let Destroyed { dependants: forks, has_left_snapshot, .. } = match if_unfinished {
        true => {
            tarn_volume::destroy_unfinished(tarn_volume::open_snapshot(&store, name).await?).await?
        }
        false => tarn_volume::delete_snapshot(store, name).await?,
    };
    let json = json!({
        "url": format!("{url}@{name}"),
        "dependants": forks,
        "has_left_snapshot": has_left_snapshot,
    });
    let mut text = vec![match has_left_snapshot {
        true => format!(
            "Freed the damaged name {name}. Its snapshot stays, as one of the volumes under {url}/snapshot/."
        ),
        false => format!("Deleted {url}@{name}."),
    }];
    if forks > 0 {
        text.push(format!(
            "What its forks and mounts need stays until they have gone. It has {forks}."
        ));
    }
    format.confirm(json, text)
}

async fn list(url: &VolumeUrl, format: Format) -> Result<(), Failure> {
    let snapshots = tarn_volume::list_snapshots(&Volume::at(url)?.store).await?;
    snapshots.into_iter().try_for_each(|ListedSnapshot { name, age, state }| {
        let (state, age) = match state {
            SnapshotState::Complete => ("complete", age),
            SnapshotState::Unfinished => ("unfinished", None),
            SnapshotState::Damaged => ("damaged", None),
        };
        let text = match (state, age) {
            (_, Some(age)) => format!("{name}\t{} ago", HumanDuration(age)),
            ("complete", None) => name.to_string(),
            _ => format!("{name}\t{state}"),
        };
        let json = json!({
            "url": format!("{url}@{name}"),
            "name": name.to_string(),
            "state": state,
            "taken_at": age.and_then(time_ago),
        });
        format.report(json, [text])
    })
}
