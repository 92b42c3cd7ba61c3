//! `tarn rekey`

use serde_json::json;
use tarn_cloud::VolumeUrl;

use crate::failure::Failure;
use crate::output::Format;
use crate::runtime;
use crate::volume::Volume;

#[derive(clap::Args)]
#[command(after_help = "\
The volume must not be mounted. The variables give the new encryption, as for `tarn create`.
The objects that the volume has already keep theirs, so the old key must stay readable. That goes
for the objects that only its history needs too, until their points expire or are purged.
It cannot change the key of client-side encryption.

Examples:
  AWS_SSE_KMS_KEY_ID=alias/tenant-7 tarn rekey s3://workspaces/ws-42
  AWS_SERVER_SIDE_ENCRYPTION=AES256 tarn rekey s3://workspaces/ws-42")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME
    url: VolumeUrl,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(Args { url, format }: Args) -> Result<(), Failure> {
    runtime::on_few_cores(rekey(&url, format))
        .map_err(|failure| failure.during(format!("cannot change the encryption of {url}")))
}

async fn rekey(url: &VolumeUrl, format: Format) -> Result<(), Failure> {
    let store = Volume::at(url)?.store;
    let encryption = store.chosen_encryption();
    let cipher = encryption.objects.clone().ok_or_else(|| {
        Failure::new("no encryption has been chosen")
            .hint("Set AWS_SSE_KMS_KEY_ID or AWS_SERVER_SIDE_ENCRYPTION.")
    })?;
    let json = json!({ "url": url.to_string(), "encryption": encryption });
    tarn_volume::rekey(store, encryption).await?;
    format.confirm(json, [format!("{url} now writes its objects under {cipher}.")])
}
