//! `tarn move-log`

use serde_json::json;
use tarn_cloud::VolumeUrl;
use tarn_volume::{Moved, Uncheckpointed};

use crate::failure::Failure;
use crate::output::Format;
use crate::runtime;
use crate::volume::Volume;

#[derive(clap::Args)]
#[command(after_help = "\
The volume must not be mounted. The TARN_LOG_* variables are those of the new log.

Examples:
  tarn move-log s3://workspaces/ws-42 --to s3://logs--use1-az4--x-s3/ws-42
  tarn move-log s3://workspaces/ws-42 --remove
  tarn move-log s3://workspaces/ws-42 --remove --accept-loss")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME
    url: VolumeUrl,
    /// Keep its log under this prefix from now on
    #[arg(long, value_name = "URL", required_unless_present = "remove")]
    to: Option<VolumeUrl>,
    /// Keep its log in the volume's own bucket
    #[arg(long, conflicts_with = "to")]
    remove: bool,
    // Gains a usable volume when its log is gone for good, which is nothing to measure. It is off
    // because it discards confirmed commits, which `tarn gc` recovers if the log is only down. Give
    // it only once you are sure that the log is lost. See `journal/fast-log.md`.
    /// The old log is lost: give up the last seconds of work before its mounts died
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    runtime::on_few_cores(move_log(&args))
        .map_err(|failure| failure.during(format!("cannot move the log of {}", args.url)))
}

async fn move_log(Args { url, to, accept_loss, format, .. }: &Args) -> Result<(), Failure> {
    let Volume { host, store, .. } = Volume::at(url)?;
    let to = to.as_ref().map(VolumeUrl::to_string);
    let uncheckpointed =
        if *accept_loss { Uncheckpointed::Abandon } else { Uncheckpointed::Refuse };
    let Moved { old_log, may_hold_data, is_left_to_purge, abandoned_lanes } =
        tarn_volume::move_log(host, store, to.as_deref(), uncheckpointed).await?;
    let old_log = old_log.map(|old| old.directory(&url.to_string()));
    let place = to.as_deref().unwrap_or("its own bucket");
    let mut text = vec![format!("{url} now keeps its log in {place}.")];
    if abandoned_lanes > 0 {
        text.push(
            "It is back at its last checkpoint. What its mounts saved after that is lost.".into(),
        );
    }
    text.extend(old_log.iter().map(|old| match is_left_to_purge {
        true => format!("No file needs {old}/ any more, but it may hold files' bytes. The next purge removes those, and must be able to reach it."),
        false => format!("Nothing needs {old}/ any more."),
    }));
    let may_hold_data = may_hold_data && old_log.is_some();
    if may_hold_data && !is_left_to_purge {
        text.push(
            "If that still exists, it may hold files' bytes, which no purge will remove.".into(),
        );
    }
    let json = json!({
        "url": url.to_string(),
        "fast_log": to,
        "old_log": old_log,
        "old_log_may_hold_data": may_hold_data,
        "abandoned_lanes": abandoned_lanes,
    });
    format.confirm(json, text)
}
