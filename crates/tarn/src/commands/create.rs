//! `tarn create`

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use indicatif::{HumanBytes, HumanCount};
use rustix::process::{getegid, geteuid};
use serde_json::json;
use tarn_cloud::VolumeUrl;
use tarn_format::{History, Quota};
use tarn_volume::{Owner, Settings};

use crate::failure::Failure;
use crate::output::Format;
use crate::volume::Volume;
use crate::{progress, runtime, when};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tarn create s3://workspaces/ws-42
  tarn create s3://workspaces/ws-42 --from ~/project --quota 30GB
  tarn create s3://workspaces/ws-42 --key-file ws-42.key
  tarn create s3://workspaces/ws-42 --log s3://logs--use1-az4--x-s3/ws-42")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME
    url: VolumeUrl,
    /// Fill it with a copy of this tree
    #[arg(long, value_name = "DIR")]
    from: Option<PathBuf>,
    /// Who owns its root directory [default: whoever runs this]
    #[arg(long, value_name = "UID:GID", value_parser = parse_owner, conflicts_with = "from")]
    owner: Option<Owner>,
    // With a simulated S3 Express, the main job took 12.4 s and not 27.8, for a fifteenth of the
    // price. It is off because it needs a second bucket, in one zone: losing that zone and the
    // mounts together loses the last ten seconds or so, fsyncs included. Turn it on if quick closes
    // are worth that risk. See `journal/fast-log.md`.
    /// Commit to this quicker bucket, which alone then holds the last few seconds of work
    #[arg(long, value_name = "URL")]
    log: Option<VolumeUrl>,
    // This limit and the next keep a tenant from growing a volume without bound; their cost in time
    // was not measured. They are off because no figure suits every volume, and because every change
    // must then keep a tally. Set them if you do not trust the volume's users. See
    // `journal/quotas.md`.
    /// The most that its files may hold, as in 30GB or 2GiB; `tarn quota` changes it later
    #[arg(long, value_name = "SIZE")]
    quota: Option<ByteSize>,
    /// The most files, directories and other inodes that it may have
    #[arg(long, value_name = "COUNT")]
    quota_inodes: Option<u64>,
    /// Keep its history for this long, as in 12h or 7d, or `off` [default: 1d]
    #[arg(long, value_name = "WINDOW", value_parser = when::parse_window)]
    keep: Option<Duration>,
    // It lets keys that may only read mount the volume while no other mount is up. It is off because the first save
    // after each start then waits for 1.65 s. Turn it on if the volume has such readers. See `journal/first-save.md`.
    /// Let keys that may only read mount it while no other mount is up; see `tarn read-only-keys`
    #[arg(long)]
    read_only_keys: bool,
    #[command(flatten)]
    format: Format,
}

fn parse_owner(text: &str) -> Result<Owner, &'static str> {
    // To the kernel, the last number means nobody.
    let id = |digits: &str| digits.parse().ok().filter(|id| *id != u32::MAX);
    let owner = |(user, group)| Some(Owner { uid: id(user)?, gid: id(group)? });
    text.split_once(':').and_then(owner).ok_or("give two numbers, as in 1000:1000")
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    runtime::on_every_core(create(&args))
        .map_err(|failure| failure.during(format!("cannot create {}", args.url)))
}

async fn create(
    Args { url, from, owner, log, quota, quota_inodes, keep, read_only_keys, format }: &Args,
) -> Result<(), Failure> {
    let Volume { host, store, .. } = Volume::at(url)?;
    let owner = owner.unwrap_or(Owner { uid: geteuid().as_raw(), gid: getegid().as_raw() });
    let (bar, show) = progress::bar();
    let log = log.as_ref().map(VolumeUrl::to_string);
    let quota = Quota { bytes: quota.map(|size| size.0), inodes: *quota_inodes };
    let keep = keep.unwrap_or(History::DEFAULT_WINDOW);
    let settings = Settings {
        log_url: log.as_deref(),
        quota: quota.has_limit().then_some(quota),
        keep,
        allows_polling: *read_only_keys,
    };
    let created =
        tarn_volume::create(host, store.clone(), from.as_deref(), owner, settings, &show).await;
    bar.finish_and_clear();
    if matches!(created, Err(tarn_volume::VolumeError::Destroyed)) {
        tarn_volume::sweep_after(&created, &store, None).await;
    }
    let (inodes, bytes) = (created?.manifest.totals.inodes, bar.position());
    let text = match from {
        Some(_) => format!("Created {url}: {} inodes, {}.", HumanCount(inodes), HumanBytes(bytes)),
        None => format!("Created {url}."),
    };
    format.confirm(json!({ "url": url.to_string(), "inodes": inodes, "bytes": bytes }), [text])
}
