//! `tarn gc`

use indicatif::HumanBytes;
use serde_json::json;
use tarn_api::Kind;
use tarn_format::Totals;
use tarn_fs::{Filesystem, Options};
use tarn_s3::VolumeUrl;

use crate::failure::Failure;
use crate::output::Format;
use crate::runtime;
use crate::volume::{NetworkArgs, Volume};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tarn gc s3://workspaces/ws-42")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME
    url: VolumeUrl,
    #[command(flatten)]
    network: NetworkArgs,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    runtime::on_few_cores(collect(&args))
        .map_err(|failure| failure.during(format!("cannot clean up {}", args.url)))
}

async fn collect(Args { url, network, format }: &Args) -> Result<(), Failure> {
    let store = Volume::at(url)?.store;
    // Few pins are stale, so the pass does not wait to hear of them.
    let (has_released, mut totals) =
        tokio::join!(tarn_volume::release_stale_pins(&store), pass(Volume::at(url)?, network));
    if has_released? && totals.is_ok() {
        totals = pass(Volume::at(url)?, network).await;
    }
    let totals = totals?;
    let history_bytes = Volume::at(url)?.head().await?.history.map_or(0, |history| history.bytes());
    let [live, stored, kept] =
        [totals.live_bytes, totals.stored_bytes, history_bytes].map(HumanBytes);
    let json = json!({
        "url": url.to_string(),
        "live_bytes": totals.live_bytes,
        "packed_bytes": totals.stored_bytes,
        "history_bytes": history_bytes,
    });
    format.confirm(
        json,
        [format!(
            "Cleaned up {url}: {live} in use, {stored} in packs, and {kept} kept for its history."
        )],
    )
}

/// Joins the volume as one more mount, so it is safe beside any others.
pub(super) async fn pass(volume: Volume, network: &NetworkArgs) -> Result<Totals, Failure> {
    let setup = volume.setup(network, None).await?;
    let store = setup.store.clone();
    let filesystem = Filesystem::mount(setup, Options::default()).await?;
    let collected = filesystem.collect_garbage().await;
    let (totals, vitals) = (filesystem.totals(), filesystem.vitals());
    let kind =
        if vitals.is_served || vitals.is_left_behind { Kind::Other } else { Kind::Unreachable };
    collected.and(filesystem.unmount().await).map_err(|_| {
        Failure::of(kind, "the pass did not finish")
            .or_refusal_of(&store)
            .hint("Nothing that is needed was deleted. RUST_LOG=info shows what went wrong.")
    })?;
    Ok(totals)
}
