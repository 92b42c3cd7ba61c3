//! `tarn rekey`

use serde_json::json;
use tarn_cloud::VolumeUrl;
use tarn_volume::NewKey;

use crate::failure::Failure;
use crate::keys::NewKeyArgs;
use crate::output::Format;
use crate::runtime;
use crate::volume::Volume;

#[derive(clap::Args)]
#[command(after_help = "\
The volume must not be mounted. With a new key, only its head and those of its snapshots are rewritten,
and its forks keep theirs. Otherwise the variables give a new server-side encryption, as for `tarn create`.
The objects that the volume has already keep theirs, so the old key must stay readable. That goes
for the objects that only its history needs too, until their points expire or are purged.

Examples:
  tarn rekey s3://workspaces/ws-42 --key-file old.key --new-key-file new.key
  AWS_SSE_KMS_KEY_ID=alias/tenant-7 tarn rekey s3://workspaces/ws-42
  AWS_SERVER_SIDE_ENCRYPTION=AES256 tarn rekey s3://workspaces/ws-42")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME
    url: VolumeUrl,
    #[command(flatten)]
    new_key: NewKeyArgs,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(Args { url, new_key, format }: Args) -> Result<(), Failure> {
    runtime::on_few_cores(rekey(&url, &new_key, format))
        .map_err(|failure| failure.during(format!("cannot change the encryption of {url}")))
}

async fn rekey(url: &VolumeUrl, new_key: &NewKeyArgs, format: Format) -> Result<(), Failure> {
    let (new_key, store) = (new_key.install()?, Volume::at(url)?.store);
    if let Some(key) = new_key {
        tarn_volume::rekey(store, NewKey::OfUser(key)).await?;
        let text = format!("{url} and its snapshots now open with the new key.");
        return format.confirm(json!({ "url": url.to_string() }), [text]);
    }
    let encryption = store.chosen_encryption();
    let cipher = encryption.objects.clone().ok_or_else(|| {
        Failure::new("no encryption has been chosen")
            .hint("Set AWS_SSE_KMS_KEY_ID or AWS_SERVER_SIDE_ENCRYPTION, or pass --new-key-file.")
    })?;
    let json = json!({ "url": url.to_string(), "encryption": encryption });
    tarn_volume::rekey(store, NewKey::OfStore(encryption)).await?;
    format.confirm(json, [format!("{url} now writes its objects under {cipher}.")])
}
