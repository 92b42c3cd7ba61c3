//! `tarn copy`

use indicatif::{HumanBytes, HumanCount};
use serde_json::json;
use tarn_cloud::{StoreConfig, VolumeUrl};
use tarn_format::{Head, HeadError};
use tarn_volume::{Copied, Parent, Stalled, VolumeError};

use super::gc;
use crate::access::Access;
use crate::failure::Failure;
use crate::interruption::interruption;
use crate::output::Format;
use crate::volume::{NetworkArgs, Volume};
use crate::{progress, runtime};

#[derive(clap::Args)]
#[command(after_help = "\
The source may be mounted. The target must be free, or an unmounted copy of that source whose files
have not been changed. Run it again to send what is new, or to go on after an interruption.
For the target, each TARN_TARGET_X takes the place of AWS_X.

Examples:
  tarn copy s3://workspaces/ws-42 s3://backups/ws-42
  TARN_TARGET_PROFILE=far TARN_TARGET_REGION=eu-west-1 tarn copy s3://workspaces/ws-42@v7 s3://far/ws-42")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME, or as it was, as s3://BUCKET/VOLUME@NAME or @TIME
    source: VolumeUrl,
    /// The copy
    target: VolumeUrl,
    #[command(flatten)]
    network: NetworkArgs,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    runtime::on_every_core(copy(&args)).map_err(|failure| {
        failure.during(format!("cannot copy {} to {}", args.source, args.target))
    })
}

async fn copy(Args { source, target: url, network, format }: &Args) -> Result<(), Failure> {
    network.check()?;
    let access = Access::new(&StoreConfig::from_env().for_target());
    let target = || Volume::reached_by(url, &access).map_err(of_target);
    let (original, later_encryption) = Volume::with_later_encryption(source, None).await?;
    // A later error would not say which of the two stores it came from.
    tarn_volume::read_first(&target()?.store, Head::KEY).await.map_err(of_target)?;
    let dialler = original.dialler().await;
    let attempt = async |Volume { mut store, endpoint, .. }: Volume| {
        // The settings are the target's, as they are a fork's.
        let source = original.store.clone().choosing(later_encryption.clone());
        let found = Parent::new(source.clone(), None).await?;
        // Another store would not know the source's key.
        if endpoint == original.endpoint {
            let encryption =
                store.chosen_encryption().or(later_encryption.clone()).or(source.encryption());
            store = store.choosing(encryption);
        }
        let (bar, show) = progress::bar();
        let outcome =
            tarn_volume::copy(found, store, dialler.as_deref(), interruption(), &show).await;
        bar.finish_and_clear();
        outcome
    };
    let Copied { inodes, sent_bytes, has_changed, needs_cleanup } = match attempt(target()?).await {
        Err(VolumeError::Mounted(_)) => {
            let recovered =
                tarn_volume::recover(target()?.setup(network, None).await?, Stalled::Outwait).await;
            recovered.map_err(|error| Failure::from(error).during("the target"))?;
            attempt(target()?).await?
        }
        Err(error @ VolumeError::Taken(HeadError::Key(_))) => {
            return Err(Failure::from(error).during("the target"));
        }
        outcome => outcome?,
    };
    if needs_cleanup {
        let cleaned = gc::pass(target()?, network).await;
        cleaned
            .map_err(|failure| failure.during("the copy is complete, but was not cleaned up"))?;
    }
    let json = json!({
        "url": url.to_string(),
        "source": original.url,
        "inodes": inodes,
        "sent_bytes": sent_bytes,
        "changed": has_changed,
    });
    let (inodes, sent) = (HumanCount(inodes), HumanBytes(sent_bytes));
    let text = match has_changed {
        true => format!("Copied {} to {url}: {inodes} inodes, {sent} sent.", original.url),
        false => format!("{url} is up to date."),
    };
    format.confirm(json, [text])
}

fn of_target(error: impl Into<Failure>) -> Failure {
    error
        .into()
        .during("the target")
        .hint("For the target, each TARN_TARGET_X takes the place of AWS_X.")
}
