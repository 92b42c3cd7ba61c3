//! `tarn history`

use std::time::Duration;

use bytesize::ByteSize;
use indicatif::{HumanBytes, HumanDuration};
use jiff::SignedDuration;
use serde_json::json;
use tarn_api::Kind;
use tarn_cloud::VolumeUrl;
use tarn_coordination::{Mount, Retention, Unavailable};
use tarn_format::{History, Point, WriterId};
use tarn_store::Store;
use tarn_volume::{Outset, Points, VolumeError};

use crate::failure::Failure;
use crate::output::Format;
use crate::volume::{NetworkArgs, Volume};
use crate::{consent, runtime, when};

#[derive(clap::Args)]
#[command(after_help = "\
A volume keeps a point for about every ten seconds in which it changed, and thins them with age.
A point can be mounted, exported and forked as s3://BUCKET/VOLUME@TIME. See also `tarn diff`,
`tarn restore` and `tarn rollback`. Only a purge needs the volume to be unmounted.

Examples:
  tarn history s3://workspaces/ws-42
  tarn history s3://workspaces/ws-42 --keep 7d --limit 100GB
  tarn history s3://workspaces/ws-42 --purge")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME
    url: VolumeUrl,
    /// Keep points for this long, as in 12h or 7d, or `off`
    #[arg(long, value_name = "WINDOW", value_parser = when::parse_window)]
    keep: Option<Duration>,
    /// The most that they may keep, as in 50GB, or `default`: twice the volume's largest size among them, plus 1 GB
    #[arg(long, value_name = "SIZE", value_parser = parse_limit)]
    limit: Option<Limit>,
    /// Drop every earlier point, and rid the store of deleted and overwritten bytes
    #[arg(long)]
    purge: bool,
    /// Do not ask before purging
    #[arg(long, requires = "purge")]
    yes: bool,
    #[command(flatten)]
    network: NetworkArgs,
    #[command(flatten)]
    format: Format,
}

#[derive(Clone, Copy)]
struct Limit(Option<u64>);

fn parse_limit(text: &str) -> Result<Limit, String> {
    (text != "default").then(|| text.parse().map(|ByteSize(bytes)| bytes)).transpose().map(Limit)
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    let is_change = args.keep.is_some() || args.limit.is_some() || args.purge;
    let visit = async {
        if args.purge && !args.yes {
            consent::ask(&format!("Delete all that {} was before now, for good?", args.url))?;
        }
        let pins = match (args.purge, is_change) {
            (true, _) => Some(purge(&args).await?),
            (false, true) => change(&args).await.map(|()| None)?,
            (false, false) => None,
        };
        let store = Volume::at(&args.url)?.store;
        let points = Points::read(&store).await?;
        if args.purge && points.history.purge.is_some() {
            return Err(unfinished(&store, None));
        }
        show(&args, &points, pins, store.clock())
    };
    let verb = if is_change { "change" } else { "read" };
    runtime::on_few_cores(visit)
        .map_err(|failure| failure.during(format!("cannot {verb} the history of {}", args.url)))
}

async fn retention(args: &Args, volume: &Volume) -> Result<Retention, Failure> {
    let old = volume.head().await?.history.unwrap_or_default();
    Ok(Retention {
        keep_seconds: args.keep.map_or(old.keep_seconds, |keep| keep.as_secs()),
        bytes_max: args.limit.map_or(old.bytes_max, |Limit(bytes)| bytes),
        purges: old.purges + u64::from(args.purge),
        spared: Some((args.keep.is_none(), args.limit.is_none())),
    })
}

/// Joins the volume as one more mount, so it is safe beside any others.
async fn change(args: &Args) -> Result<(), Failure> {
    let volume = Volume::at(&args.url)?;
    let (store, retention) = (volume.store.clone(), retention(args, &volume).await?);
    let mount = Mount::start(volume.setup(&args.network, None).await?).await?;
    let changed = mount.retain(retention).await.map_err(Failure::from);
    changed.and(mount.leave().await.map_err(|why| unfinished(&store, Some(why))))
}

/// Gives the number of pins. What its second pass sends holds no removed byte, so nothing waits for that.
async fn purge(args: &Args) -> Result<usize, Failure> {
    let volume = Volume::at(&args.url)?;
    let store = volume.store.clone();
    let outset = Outset::read(&store).await?;
    let mut next_writer = pass(args, volume, None).await?;
    let wait = outset.wait_needed(&store).await?;
    if !wait.is_zero() {
        eprintln!(
            "Waiting {:#}, until no request that went unanswered can land. Leave the volume unmounted, or purge again after that.",
            SignedDuration::from_secs(wait.as_secs() as i64 + 1)
        );
        tokio::time::sleep(wait).await;
        next_writer = pass(args, Volume::at(&args.url)?, Some(next_writer)).await?;
    }
    let mut checked = tarn_volume::check_purged(&store, next_writer).await;
    if let Err(VolumeError::Unpurged(residue)) = &checked
        && tarn_volume::pass_epochs_of(&store, residue, next_writer).await?
    {
        next_writer = pass(args, Volume::at(&args.url)?, Some(next_writer)).await?;
        checked = tarn_volume::check_purged(&store, next_writer).await;
    }
    let pins = checked?;
    tarn_volume::sweep_old_logs(&store, next_writer).await?;
    Ok(pins)
}

/// Joins the volume, purges it and leaves. Gives the id that the next mount will get. A later pass is told what the `last`
/// gave, since nobody has consented to the loss of another mount's points.
async fn pass(args: &Args, volume: Volume, last: Option<WriterId>) -> Result<WriterId, Failure> {
    let (store, retention) = (volume.store.clone(), retention(args, &volume).await?);
    let setup = volume.setup(&args.network, None).await?;
    tarn_volume::release_dead_pins(&store).await?;
    tarn_volume::forget_merges(&store).await?;
    let address = setup.network.address();
    let mount = Mount::start(setup).await?;
    let purged = purge_alone(&mount, &store, &address, retention, last).await;
    let left = mount.leave().await.map_err(|why| unfinished(&store, Some(why)));
    purged.and_then(|next_writer| left.map(|()| next_writer))
}

/// Another mount may have a removed file open, and one that is silent has them all kept. So `mount`, which is at `address`, must be alone.
/// Gives the id that the next mount will get.
async fn purge_alone(
    mount: &Mount,
    store: &Store,
    address: &str,
    retention: Retention,
    last: Option<WriterId>,
) -> Result<WriterId, Failure> {
    let collect =
        async || mount.collect_garbage().await.map_err(|why| unfinished(store, Some(why)));
    // This seals the lanes of the dead, and puts the latest deletions in the index.
    collect().await?;
    let next_writer = tarn_volume::await_solitude(store, address).await?.next_writer;
    if last.is_some_and(|last| next_writer.0 != last.0 + 1) {
        return Err(VolumeError::Overtaken.into());
    }
    mount.retain(retention).await?;
    collect().await?;
    match tarn_volume::current_head(store).await?.next_writer == next_writer {
        true => Ok(next_writer),
        false => Err(VolumeError::Overtaken.into()),
    }
}

fn unfinished(store: &Store, why: Option<Unavailable>) -> Failure {
    let is_outage = why == Some(Unavailable::Unreachable) && !store.is_superseded();
    let kind = if is_outage { Kind::Unreachable } else { Kind::Other };
    Failure::of(kind, "the store or the other mounts did not answer")
        .hint("It is safe to try again. RUST_LOG=info shows what went wrong.")
        .or_refusal_of(store)
}

fn show(args: &Args, points: &Points, pins: Option<usize>, now: u64) -> Result<(), Failure> {
    let History { keep_seconds, crowded_at, number: latest, .. } = points.history;
    let (bytes, bytes_max) = (points.history.bytes(), points.bytes_max());
    let describe = |point: Point| json!({ "time": when::show(point.time), "before_rollback": point.is_before_rollback });
    let json = json!({
        "url": args.url.to_string(),
        "keep_seconds": keep_seconds,
        "bytes": bytes,
        "bytes_limit": bytes_max,
        "thinned_for_room_at": crowded_at.map(when::show),
        "pins_left_by_purge": pins,
        "points": Vec::from_iter(points.iter().map(describe)),
    });
    let line = |point: Point| {
        let remark = match point {
            Point { is_before_rollback: true, .. } => "\tbefore a rollback",
            Point { number, .. } if number == latest => "\tlatest",
            _ => "",
        };
        let age = HumanDuration(Duration::from_millis(now.saturating_sub(point.time)));
        format!("{}\t{age} ago{remark}", when::show(point.time))
    };
    let mut text: Vec<_> = points.iter().map(line).collect();
    let window = match keep_seconds {
        0 => "History is off".to_owned(),
        seconds => format!("Points are kept for {:#}", SignedDuration::from_secs(seconds as i64)),
    };
    text.push(format!(
        "{window}. Earlier points take {}, of at most {}.",
        HumanBytes(bytes),
        HumanBytes(bytes_max)
    ));
    text.extend(crowded_at.map(|at| {
        format!(
            "Points were thinned to stay within that, last at {}. --limit raises it.",
            when::show(at)
        )
    }));
    text.extend(pins.filter(|count| *count > 0).map(|count| {
        format!(
            "The purge has left what snapshots, forks and mounts of points need. There were {count}. Purge again once they have gone."
        )
    }));
    args.format.report(json, text)
}
