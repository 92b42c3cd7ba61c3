//! `tarn quota`

use std::str::FromStr;
use std::sync::Arc;

use bytesize::ByteSize;
use indicatif::{HumanBytes, HumanCount};
use serde_json::json;
use tarn_api::Kind;
use tarn_cloud::VolumeUrl;
use tarn_format::{Quota, RequestCap};
use tarn_fs::{Error, Filesystem, Options, Setup, Space, Timing};

use crate::failure::Failure;
use crate::output::Format;
use crate::runtime;
use crate::volume::{NetworkArgs, Volume};

#[derive(clap::Args)]
#[command(after_help = "\
It works whether or not the volume is mounted. A limit that is not given stays as it is. In a mount,
`df` and `df -i` show the same figures.

Examples:
  tarn quota s3://workspaces/ws-42
  tarn quota s3://workspaces/ws-42 50GB --inodes 1000000
  tarn quota s3://workspaces/ws-42 --requests 20
  tarn quota s3://workspaces/ws-42 none --inodes none")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME
    url: VolumeUrl,
    /// The most that its files may hold, as in 30GB or 2GiB, or `none`
    #[arg(value_name = "SIZE")]
    bytes: Option<Limit<ByteSize>>,
    /// The most files, directories and other inodes that it may have, or `none`
    #[arg(long, value_name = "COUNT")]
    inodes: Option<Limit<u64>>,
    // Bounds what a tenant can cost. It is off because it slows a volume that is busy for minutes on end.
    // Turn it on for tenants who do not pay for their own requests. See `journal/request-cap.md`.
    /// The most requests a second that its mounts may send the store between them, or `none`. Programs are slowed to fit
    #[arg(long, value_name = "RATE", value_parser = parse_cap)]
    requests: Option<Limit<RequestCap>>,
    #[command(flatten)]
    network: NetworkArgs,
    #[command(flatten)]
    format: Format,
}

type Limits = (Option<Space>, Option<RequestCap>);

#[derive(Clone, Copy)]
struct Limit<T>(Option<T>);

impl<T: FromStr> FromStr for Limit<T> {
    type Err = T::Err;

    fn from_str(text: &str) -> Result<Self, T::Err> {
        (text != "none").then(|| text.parse()).transpose().map(Self)
    }
}

fn parse_cap(text: &str) -> Result<Limit<RequestCap>, String> {
    match text.parse().map(|Limit(rate)| rate.map(RequestCap::new)) {
        Err(_) | Ok(Some(None)) => {
            Err(format!("give `none`, or a whole number of at least {}", RequestCap::MIN))
        }
        Ok(cap) => Ok(Limit(cap.flatten())),
    }
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    let (space, cap) = runtime::on_few_cores(visit(&args))
        .map_err(|failure| failure.during(format!("cannot reach the quota of {}", args.url)))?;
    let json = json!({
        "url": args.url.to_string(),
        "bytes": space.as_ref().map(|it| it.bytes),
        "bytes_limit": space.as_ref().and_then(|it| it.quota.bytes),
        "inodes": space.as_ref().map(|it| it.inodes),
        "inodes_limit": space.as_ref().and_then(|it| it.quota.inodes),
        "requests_limit": cap.map(RequestCap::per_second),
    });
    let cap = cap.map(|cap| format!("Requests at most {} a second", cap.per_second()));
    let Some(Space { quota, bytes, inodes }) = space else {
        let line = cap.unwrap_or_else(|| format!("{} has no quota.", args.url));
        return args.format.report(json, [line]);
    };
    let of =
        |limit: Option<String>| limit.map_or(", with no limit".into(), |it| format!(" of {it}"));
    let bytes_max = of(quota.bytes.map(|limit| HumanBytes(limit).to_string()));
    let inodes_max = of(quota.inodes.map(|limit| HumanCount(limit).to_string()));
    args.format.report(
        json,
        [
            format!("Bytes    {}{bytes_max}", HumanBytes(bytes)),
            format!("Inodes   {}{inodes_max}", HumanCount(inodes)),
        ]
        .into_iter()
        .chain(cap),
    )
}

/// Joins the volume as one more mount, so it is safe beside any others.
async fn visit(args: &Args) -> Result<Limits, Failure> {
    let is_change = args.bytes.is_some() || args.inodes.is_some() || args.requests.is_some();
    let volume =
        if is_change { Volume::at(&args.url)? } else { Volume::or_snapshot_at(&args.url).await? };
    if volume.is_snapshot {
        volume.store.fix_head();
    }
    // A steward would raise the level, which merely looking at it must not do.
    let may_store = is_change || !volume.is_snapshot && !volume.head().await?.level.is_outdated();
    let setup = Setup { may_store, ..volume.setup(&args.network, None).await? };
    let filesystem = Filesystem::mount(setup, Options::default()).await?;
    let outcome = update(&filesystem, args).await;
    let left = filesystem.unmount().await.map_err(unfinished);
    outcome.and_then(|space| left.map(|()| space))
}

async fn update(filesystem: &Arc<Filesystem>, args: &Args) -> Result<Limits, Failure> {
    if let Some(Limit(cap)) = args.requests {
        filesystem.quotas.cap_requests(cap).await.map_err(unfinished)?;
    }
    let mut is_counted = false;
    while (args.bytes.is_some() || args.inodes.is_some())
        && !set(filesystem, args, is_counted).await?
    {
        count(filesystem).await?;
        is_counted = true;
    }
    tokio::try_join!(filesystem.quotas.space(), filesystem.quotas.request_cap()).map_err(unfinished)
}

/// Lays the given limits over those that are stored. It gives false if the volume must first be
/// counted, and then only has its mounts begin to tally.
async fn set(filesystem: &Filesystem, args: &Args, is_counted: bool) -> Result<bool, Failure> {
    let merge = |stored: Option<Quota>| {
        let old = stored.unwrap_or_default();
        let new = Quota {
            bytes: args.bytes.map_or(old.bytes, |Limit(size)| size.map(|size| size.0)),
            inodes: args.inodes.map_or(old.inodes, |Limit(count)| count),
        };
        // A rival that removes the quota also ends the count.
        let is_ready = old.has_limit() || (is_counted && stored.is_some());
        match new.has_limit() {
            true => Some(if is_ready { new } else { Quota::default() }),
            false => None,
        }
    };
    let set = filesystem.quotas.update(merge).await.map_err(unfinished)?;
    Ok(set != Some(Quota::default()))
}

/// Has a compaction count all that came before the mounts began to tally their changes. If a rival
/// removes the quota meanwhile, nothing is counted, and [`set`] begins again.
async fn count(filesystem: &Filesystem) -> Result<(), Failure> {
    // What other mounts did just before is soon stored. Anything later is left for the next compaction.
    if filesystem.status().await?.mounts.len() > 1 {
        tokio::time::sleep(Timing::READ_LEASE).await;
    }
    filesystem.collect_garbage().await.map_err(unfinished)
}

fn unfinished(_: Error) -> Failure {
    Failure::of(Kind::Unreachable, "the store or the other mounts did not answer")
        .hint("It is safe to try again. RUST_LOG=info shows what went wrong.")
}
