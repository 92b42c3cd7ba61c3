//! `tarn detach`

use indicatif::HumanBytes;
use serde_json::json;
use tarn_cloud::VolumeUrl;
use tarn_volume::{Detached, Stalled, VolumeError};

use crate::failure::Failure;
use crate::output::Format;
use crate::volume::{NetworkArgs, Volume};
use crate::{progress, runtime};

#[derive(clap::Args)]
#[command(after_help = "\
The fork keeps its URL, its history and its snapshots. It must not be mounted, though a dormant mount
may stay, and its own forks must be detached first. Run it again to go on after an interruption.

Examples:
  tarn detach s3://workspaces/ws-42")]
pub(crate) struct Args {
    /// The fork, as s3://BUCKET/VOLUME
    url: VolumeUrl,
    #[command(flatten)]
    network: NetworkArgs,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    runtime::on_every_core(detach(&args))
        .map_err(|failure| failure.during(format!("cannot detach {}", args.url)))
}

async fn detach(Args { url, network, format }: &Args) -> Result<(), Failure> {
    Volume::at(url)?.check_is_no_snapshot().await?;
    let attempt = async |volume: Volume| {
        let (bar, show) = progress::bar();
        let outcome = tarn_volume::detach(volume.store, &show).await;
        bar.finish_and_clear();
        outcome
    };
    let Detached { parent, sent_bytes, has_left_pin } = match attempt(Volume::at(url)?).await {
        Err(VolumeError::Mounted(_)) => {
            tarn_volume::recover(Volume::at(url)?.setup(network, None).await?, Stalled::Suspend)
                .await?;
            attempt(Volume::at(url)?).await?
        }
        outcome => outcome?,
    };
    let mut text = vec![match &parent {
        Some(parent) => format!("Detached {url} from {parent}: {} copied.", HumanBytes(sent_bytes)),
        None => format!("{url} stands alone already."),
    }];
    if has_left_pin {
        text.push("These keys cannot take its pin off its parent. `tarn gc` or `tarn destroy` on the parent does.".into());
    }
    let json = json!({ "url": url.to_string(), "parent": parent, "sent_bytes": sent_bytes, "has_left_pin": has_left_pin });
    format.confirm(json, text)
}
