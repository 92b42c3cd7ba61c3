//! `tarn read-only-keys`

use serde_json::json;
use tarn_cloud::VolumeUrl;
use tarn_coordination::Mount;

use crate::failure::Failure;
use crate::output::Format;
use crate::runtime;
use crate::volume::{NetworkArgs, Volume};

#[derive(clap::Args)]
#[command(after_help = "\
A mount whose keys may only read cannot record that it exists. While this is on, such a mount needs
no other to be up, and so the first save after each start of the volume waits 1.65 s for it. It is
off for new volumes and forks, and on for those of earlier releases. Snapshots do not need it.

Examples:
  tarn read-only-keys s3://workspaces/ws-42
  tarn read-only-keys s3://workspaces/ws-42 on")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME
    url: VolumeUrl,
    /// First turn it on or off, which takes keys that may write
    setting: Option<Setting>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    network: NetworkArgs,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Setting {
    On,
    Off,
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    let (url, verb) = (&args.url, if args.setting.is_some() { "set" } else { "read" });
    let is_on = runtime::on_few_cores(visit(&args))
        .map_err(|failure| failure.during(format!("cannot {verb} `read-only-keys` of {url}")))?;
    let text = format!("Read-only keys are {} for {url}.", if is_on { "on" } else { "off" });
    args.format.confirm(json!({ "url": url.to_string(), "read_only_keys": is_on }), [text])
}

/// To change the setting it joins the volume as one more mount, so it is safe beside any others.
async fn visit(Args { url, setting, network, .. }: &Args) -> Result<bool, Failure> {
    let volume = Volume::at(url)?;
    let Some(setting) = *setting else { return Ok(volume.head().await?.no_polling.is_none()) };
    let mount = Mount::start(volume.setup(network, None).await?).await?;
    let outcome = mount.allow_polling(setting == Setting::On).await;
    // It has changed no file, so a failure to leave only looks like a crash to the others.
    let _ = mount.leave().await;
    outcome?;
    Ok(setting == Setting::On)
}
