//! `tarn destroy`

use indicatif::{HumanBytes, HumanCount};
use serde_json::json;
use tarn_cloud::VolumeUrl;
use tarn_volume::Destroyed;

use crate::failure::Failure;
use crate::output::Format;
use crate::volume::Volume;
use crate::{consent, runtime};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tarn destroy s3://workspaces/ws-42
  tarn destroy s3://workspaces/ws-42 --yes")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME
    url: VolumeUrl,
    /// Do not ask first
    #[arg(long)]
    yes: bool,
    /// Refuse a volume that is finished. The CSI driver uses this, since its controllers can overlap
    #[arg(long, hide = true)]
    if_unfinished: bool,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(Args { url, yes, if_unfinished, format }: Args) -> Result<(), Failure> {
    let confirmed = if yes {
        Ok(())
    } else {
        consent::ask(&format!("Delete {url} and all its files, for good?"))
    };
    confirmed
        .and_then(|()| runtime::on_few_cores(destroy(&url, if_unfinished, format)))
        .map_err(|failure| failure.during(format!("cannot destroy {url}")))
}

async fn destroy(url: &VolumeUrl, if_unfinished: bool, format: Format) -> Result<(), Failure> {
    let store = Volume::at(url)?.store;
    let Destroyed { objects, bytes, dependants, has_left_pin, .. } = match if_unfinished {
        true => tarn_volume::destroy_unfinished(store).await?,
        false => tarn_volume::destroy(store).await?,
    };
    let mut text =
        vec![format!("Destroyed {url}: {} objects, {}.", HumanCount(objects), HumanBytes(bytes))];
    if dependants > 0 {
        text.push(format!("What its forks need stays until they have gone. It has {dependants}."));
    }
    if has_left_pin {
        text.push(
            "These keys may not change its parent. `tarn gc` there frees what it used.".into(),
        );
    }
    let json = json!({
        "url": url.to_string(),
        "objects": objects,
        "bytes": bytes,
        "dependants": dependants,
        "has_left_pin": has_left_pin,
    });
    format.confirm(json, text)
}
