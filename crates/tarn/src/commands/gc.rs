//! `tarn gc`

use futures::{FutureExt, StreamExt, stream};
use indicatif::HumanBytes;
use serde_json::json;
use tarn_api::Kind;
use tarn_cloud::{PrefixUrl, VolumeUrl};
use tarn_format::Totals;
use tarn_fs::{Filesystem, Options};
use tarn_volume::{ListedVolume, Sizes, VolumeState};
use tokio::sync::Semaphore;

use super::list;
use crate::failure::Failure;
use crate::output::Format;
use crate::runtime;
use crate::volume::{NetworkArgs, Volume, bucket_of};

/// `--all` leaves a volume alone that has less to free than these, since a pass rewrites its index.
const RECLAIMABLE_BYTES_MIN: u64 = 1 << 20;
const RECLAIMABLE_PARTS: u64 = 20;
/// Each pass can take as much memory as a mount.
const PASSES_MAX: usize = 4;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tarn gc s3://workspaces/ws-42
  tarn gc --all s3://workspaces")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME
    #[arg(required_unless_present = "all")]
    url: Option<VolumeUrl>,
    /// Instead, every paused volume under s3://BUCKET or s3://BUCKET/PREFIX that has a twentieth of its bytes to free
    #[arg(long, value_name = "PREFIX", conflicts_with = "url")]
    all: Option<PrefixUrl>,
    #[command(flatten)]
    network: NetworkArgs,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(Args { url, all, network, format }: Args) -> Result<(), Failure> {
    let (outcome, what) = match (url, all) {
        (Some(url), _) => (runtime::on_few_cores(collect(&url, &network, format)), url.to_string()),
        (None, prefix) => {
            let prefix = prefix.expect("the command line has one of the two");
            (
                runtime::on_few_cores(collect_all(&prefix, &network, format)),
                format!("all of {prefix}"),
            )
        }
    };
    outcome.map_err(|failure| failure.during(format!("cannot clean up {what}")))
}

/// Goes on after a volume that fails, and then fails as the last such one did.
async fn collect_all(
    prefix: &PrefixUrl,
    network: &NetworkArgs,
    format: Format,
) -> Result<(), Failure> {
    let bucket = bucket_of(prefix)?;
    let mut volumes = tarn_volume::list_volumes(&bucket, &prefix.prefix, false).await?;
    // A pass would raise an older volume, for good.
    let is_collectable = |it: &ListedVolume| {
        it.state == VolumeState::Paused && it.level.is_some_and(|it| !it.is_outdated())
    };
    volumes.retain(|it| is_collectable(it) || it.state == VolumeState::Unreadable);
    let turns = Semaphore::new(if network.listen.is_some() { 1 } else { PASSES_MAX });
    let collect_if_due = async |volume: &ListedVolume| {
        let Sizes { stored_bytes, reclaimable_bytes, .. } = list::count(&bucket, volume).await?;
        // A relative's head may have given its key since the listing, which could not tell whether it is paused.
        if let Some(why) = &volume.trouble {
            return Err(Failure::new(why.clone()));
        }
        if reclaimable_bytes < RECLAIMABLE_BYTES_MIN.max(stored_bytes / RECLAIMABLE_PARTS) {
            return Ok(());
        }
        let _turn = turns.acquire().await;
        collect(&volume.url.parse().map_err(Failure::new)?, network, format).await
    };
    let attempts = volumes.iter().map(|volume| collect_if_due(volume).map(move |it| (volume, it)));
    let (mut attempts, mut outcome) =
        (stream::iter(attempts).buffer_unordered(list::COUNTS_MAX), Ok(()));
    while let Some((ListedVolume { url, .. }, attempt)) = attempts.next().await {
        if let Err(failure) = attempt {
            let why = &failure.0.message;
            format.confirm(
                json!({"url": url, "trouble": why}),
                [format!("Could not clean up {url}: {why}")],
            )?;
            outcome = Err(failure.during(url.clone()));
        }
    }
    outcome
}

async fn collect(url: &VolumeUrl, network: &NetworkArgs, format: Format) -> Result<(), Failure> {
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
