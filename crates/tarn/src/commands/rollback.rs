//! `tarn rollback`

use serde_json::json;
use tarn_cloud::VolumeUrl;
use tarn_volume::RolledBack;

use crate::earlier::Earlier;
use crate::failure::Failure;
use crate::output::Format;
use crate::volume::{NetworkArgs, Volume};
use crate::{runtime, when};

#[derive(clap::Args)]
#[command(after_help = "\
The volume must not be mounted. What it was until now is kept for a day at least, even if its history
is off, so a rollback can be undone by another. Its snapshots, forks and quota stay as they are.

Examples:
  tarn rollback s3://workspaces/ws-42 --to '10 minutes ago'
  tarn rollback s3://workspaces/ws-42 --to 2027-01-08T19:30:00Z
  tarn rollback s3://workspaces/ws-42 --to v7")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME
    url: VolumeUrl,
    /// A time, or a snapshot's name
    #[arg(long, value_name = "TIME|NAME", allow_hyphen_values = true)]
    to: String,
    #[command(flatten)]
    network: NetworkArgs,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    runtime::on_few_cores(roll_back(&args))
        .map_err(|failure| failure.during(format!("cannot roll {} back", args.url)))
}

async fn roll_back(Args { url, to, network, format }: &Args) -> Result<(), Failure> {
    let volume = Volume::at(url)?;
    let Earlier { store, name, .. } = Earlier::open(&volume.store, to).await?;
    let RolledBack { undo, withdrew_purge } =
        tarn_volume::rollback(volume.setup(network, None).await?, store).await?;
    let undo = when::show(undo);
    let mut text = vec![
        format!("Rolled {url} back to {name}."),
        format!("To undo that: tarn rollback {url} --to {undo}"),
    ];
    if withdrew_purge {
        text.push("A purge could not be finished, and has been withdrawn. Removed bytes may still be stored.".into());
        text.push(format!("To purge again: tarn history {url} --purge"));
    }
    format.confirm(json!({ "url": url.to_string(), "to": name, "undo": undo, "withdrew_purge": withdrew_purge }), text)
}
