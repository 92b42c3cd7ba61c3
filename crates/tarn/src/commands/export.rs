//! `tarn export`

use std::path::PathBuf;

use indicatif::{HumanBytes, HumanCount};
use tarn_s3::VolumeUrl;
use tarn_volume::Exported;

use crate::failure::Failure;
use crate::volume::Volume;
use crate::{output, progress, runtime};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tarn export s3://workspaces/ws-42 ~/rescued")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME
    url: VolumeUrl,
    /// Where to put its files: an empty directory, or a new one
    dir: PathBuf,
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    runtime::on_every_core(export(&args))
        .map_err(|failure| failure.during(format!("cannot export {}", args.url)))
}

async fn export(Args { url, dir }: &Args) -> Result<(), Failure> {
    let Volume { host, store, .. } = Volume::at(url)?;
    let (bar, show) = progress::bar();
    let exported = tarn_volume::export(host, store, dir, &show).await;
    bar.finish_and_clear();
    let Exported { progress, mut problems, lost } = exported?;
    if problems.is_empty() {
        let (inodes, bytes) = (HumanCount(progress.inodes), HumanBytes(progress.bytes_done));
        eprintln!("Exported {url}: {inodes} inodes, {bytes}.");
        return Ok(());
    }
    problems.dedup();
    output::print(problems.iter().map(|problem| format!("Problem: {problem}")))?;
    output::print(lost.iter().map(|path| format!("Left out: {}", path.display())))?;
    Err(Failure::new("it is damaged").hint(format!("What could be read is in {}.", dir.display())))
}
