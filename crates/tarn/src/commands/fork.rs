//! `tarn fork`

use std::sync::Arc;

use serde_json::json;
use tarn_cloud::VolumeUrl;
use tarn_format::ForkId;
use tarn_host::Network;
use tarn_store::StoreError;
use tarn_volume::{Parent, Vacancy, VolumeError, fork_into};

use crate::failure::Failure;
use crate::output::Format;
use crate::runtime;
use crate::volume::Volume;

#[derive(clap::Args)]
#[command(after_help = "\
The fork reads its parent's objects where they are, so both must be at one endpoint.
To mount it too, `tarn mount --fork-of` is quicker.

Examples:
  tarn fork s3://workspaces/template@v7 s3://workspaces/ws-42
  tarn fork s3://workspaces/ws-42 s3://workspaces/ws-43")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME, or as it was, as s3://BUCKET/VOLUME@NAME or @TIME
    url: VolumeUrl,
    /// The new volume
    new_url: VolumeUrl,
    // Gains what `tarn create --log` does: the main job took 12.4 s and not 27.8. It is off because
    // losing that bucket's zone and the mounts together loses the last seconds of work. Turn it on
    // if quick closes are worth that risk. See `journal/fast-log.md`.
    /// Give it a fast log, as `tarn create` does; its parent's is not inherited
    #[arg(long, value_name = "URL")]
    log: Option<VolumeUrl>,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    runtime::on_few_cores(fork(&args))
        .map_err(|failure| failure.during(format!("cannot fork {} to {}", args.url, args.new_url)))
}

async fn fork(Args { url, new_url, log, format }: &Args) -> Result<(), Failure> {
    let Sides { parent, vacancy, network } = Sides::find(url, new_url, None).await?;
    let log = log.as_ref().map(VolumeUrl::to_string);
    fork_into(parent, vacancy, log.as_deref(), network.as_deref()).await.map_err(explain)?;
    let json = json!({ "url": new_url.to_string(), "parent": url.to_string() });
    format.confirm(json, [format!("Forked {url} to {new_url}.")])
}

/// What is to be forked, and where to.
pub(super) struct Sides {
    pub(super) parent: Parent,
    pub(super) vacancy: Vacancy,
    /// The way to the parent's steward.
    pub(super) network: Option<Arc<dyn Network>>,
}

impl Sides {
    /// `guess` is of the id of the snapshot that `url` names.
    pub(super) async fn find(
        url: &VolumeUrl,
        new_url: &VolumeUrl,
        guess: Option<ForkId>,
    ) -> Result<Self, Failure> {
        let target = Volume::at(new_url)?.store;
        let find_parent = async {
            let (parent, inherited) = Volume::with_later_encryption(url, guess).await?;
            let network = if parent.is_snapshot { None } else { parent.dialler().await };
            // The settings are the fork's. A template whose head was marked under one tenant's key would go with that key.
            let found =
                Parent::new(parent.store.choosing(inherited.clone()), parent.seen_head).await;
            Ok::<_, Failure>((found.map_err(explain)?, inherited, network))
        };
        let (parent, vacancy) = tokio::join!(find_parent, Vacancy::check(target));
        let ((parent, inherited, network), vacancy) = (parent?, vacancy.map_err(explain)?);
        Ok(Self { parent, vacancy: vacancy.or_choosing(inherited), network })
    }
}

pub(super) fn explain(error: VolumeError) -> Failure {
    match error {
        VolumeError::Store(StoreError::Refused(_)) => Failure::from(error).hint(
            "Both volumes must be at one endpoint, and these keys must be able to write both.",
        ),
        error => error.into(),
    }
}
