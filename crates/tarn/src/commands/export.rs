//! `tarn export`

use std::path::PathBuf;

use indicatif::{HumanBytes, HumanCount};
use serde_json::json;
use tarn_cloud::VolumeUrl;
use tarn_volume::Exported;

use crate::earlier::holding;
use crate::failure::Failure;
use crate::output::Format;
use crate::volume::Volume;
use crate::{progress, runtime};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tarn export s3://workspaces/ws-42 ~/rescued")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME, or as it was, as s3://BUCKET/VOLUME@NAME or @TIME
    url: VolumeUrl,
    /// Where to put its files: an empty directory, or a new one
    dir: PathBuf,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    // A file over the caller's size limit is then an error like any other, and not the end.
    // SAFETY: ignoring a signal runs no code.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
    runtime::on_every_core(export(&args))
        .map_err(|failure| failure.during(format!("cannot export {}", args.url)))
}

async fn export(Args { url, dir, format }: &Args) -> Result<(), Failure> {
    let Volume { host, store, .. } = Volume::or_snapshot_at(url).await?;
    let (bar, show) = progress::bar();
    let exported =
        holding(store, async |store| tarn_volume::export(host, store, dir, &show).await).await;
    bar.finish_and_clear();
    let Exported { progress, mut problems, lost, refused, unfinished } = exported?;
    problems.dedup();
    let describe = |path: &PathBuf, why| json!({ "path": path.to_string_lossy(), "reason": why });
    let with_reason = |(path, error): &(PathBuf, _)| describe(path, format!("{error}"));
    let damaged = lost.iter().map(|path| describe(path, "it is damaged".to_owned()));
    let json = json!({
        "url": url.to_string(),
        "inodes": progress.inodes,
        "bytes": progress.bytes_done,
        "problems": Vec::from_iter(problems.iter().map(ToString::to_string)),
        "left_out": Vec::from_iter(damaged.chain(refused.iter().map(with_reason))),
        "lacking_attributes": Vec::from_iter(unfinished.iter().map(with_reason)),
    });
    if problems.is_empty() && refused.is_empty() && unfinished.is_empty() {
        let (inodes, bytes) = (HumanCount(progress.inodes), HumanBytes(progress.bytes_done));
        return format.confirm(json, [format!("Exported {url}: {inodes} inodes, {bytes}.")]);
    }
    let mut text: Vec<_> = problems.iter().map(|problem| format!("Problem: {problem}")).collect();
    text.extend(lost.iter().map(|path| format!("Left out: {}", path.display())));
    for (heading, paths) in [("Left out", refused), ("Lacks some attributes", unfinished)] {
        let line = |(path, error): (PathBuf, _)| format!("{heading}: {}: {error}", path.display());
        text.extend(paths.into_iter().map(line));
    }
    format.report(json, text)?;
    Err(match problems.is_empty() {
        true => Failure::new(format!("{} could not take all of it", dir.display())).hint(
            "The rest is there. Export again to a filesystem with more room or higher limits.",
        ),
        false => Failure::new("it is damaged")
            .hint(format!("What could be read is in {}.", dir.display())),
    })
}
