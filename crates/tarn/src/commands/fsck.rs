//! `tarn fsck`

use indicatif::{HumanBytes, HumanCount};
use serde_json::json;
use tarn_cloud::VolumeUrl;
use tarn_format::Usage;
use tarn_volume::{Depth, Report};

use crate::failure::Failure;
use crate::output::Format;
use crate::volume::Volume;
use crate::{output, runtime};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tarn fsck s3://workspaces/ws-42
  tarn fsck s3://workspaces/ws-42 --data")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME, or as it was, as s3://BUCKET/VOLUME@NAME or @TIME
    url: VolumeUrl,
    // Finds damaged bytes before a program reads them; its cost was not measured. It is off because
    // it downloads every file. Turn it on after a restore, or when `tarn_damaged_reads_total`
    // rises. No journal entry covers it; see `docs/monitoring.md`.
    /// Also read every file's bytes and check their checksums
    #[arg(long)]
    data: bool,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    let report = runtime::on_few_cores(check(&args))
        .map_err(|failure| failure.during(format!("cannot check {}", args.url)))?;
    match args.format.json {
        true => output::print([to_json(&args.url, &report).to_string()])?,
        false => show(&args.url, &report)?,
    }
    if !report.problems.is_empty() {
        return Err(Failure::new(format!("{} is damaged", args.url))
            .hint("`tarn export` rescues the files that can still be read."));
    }
    if !report.history_problems.is_empty() {
        return Err(Failure::new(format!("the history of {} is damaged", args.url)).hint(
            "Its present files are sound. `tarn history URL --purge` drops the earlier points.",
        ));
    }
    Ok(())
}

fn to_json(url: &VolumeUrl, report: &Report) -> serde_json::Value {
    let leaks =
        report.leaks.iter().map(|(id, size)| json!({ "object": id.to_string(), "bytes": size }));
    json!({
        "url": url.to_string(),
        "sound": report.is_sound(),
        "problems": Vec::from_iter(report.problems.iter().map(ToString::to_string)),
        "history_problems": Vec::from_iter(report.history_problems.iter().map(ToString::to_string)),
        "leaks": Vec::from_iter(leaks),
        "log_trouble": report.log_trouble,
        "lost_hint": report.lost_hint.map(|hint| hint.to_string()),
        "miscount": { "bytes": report.miscount.bytes, "inodes": report.miscount.inodes },
        "parent": report.parent,
        "files": report.files,
        "directories": report.directories,
        "orphans": report.orphans,
        "objects": report.objects,
        "file_bytes": report.file_bytes,
        "live_bytes": report.live_bytes,
        "stored_bytes": report.stored_bytes,
        "pinned_bytes": report.pinned_bytes,
        "history_bytes": report.history_bytes,
        "uncheckpointed_batches": report.uncheckpointed_batches,
    })
}

async fn check(Args { url, data, .. }: &Args) -> Result<Report, Failure> {
    let Volume { host, store, .. } = Volume::or_snapshot_at(url).await?;
    Ok(tarn_volume::fsck(host, store, if *data { Depth::Data } else { Depth::Metadata }).await?)
}

fn show(url: &VolumeUrl, report: &Report) -> Result<(), Failure> {
    output::print(report.leaks.iter().map(|(object, size)| {
        format!("Leaked: {object} ({}), which the next compaction deletes", HumanBytes(*size))
    }))?;
    output::print(report.log_trouble.iter().map(|trouble| {
        format!("Warning: no file depends on it, but nothing can be written while {trouble}")
    }))?;
    output::print(report.lost_hint.iter().map(|hint| {
        format!("Warning: {hint} is lost. No file depends on it, but the next resume is slower")
    }))?;
    let Usage { bytes, inodes } = report.miscount;
    output::print((report.miscount != Usage::default()).then(|| {
        format!("Warning: the quota's count is off by {bytes} bytes and {inodes} inodes, until `tarn gc`")
    }))?;
    output::print(report.problems.iter().map(|problem| format!("Problem: {problem}")))?;
    output::print(
        report.history_problems.iter().map(|problem| format!("Problem in its history: {problem}")),
    )?;
    output::print(report.parent.iter().map(|parent| format!("Forked from: {parent}")))?;
    output::print(
        (report.pinned_bytes > 0)
            .then(|| format!("Kept for snapshots and forks: {}", HumanBytes(report.pinned_bytes))),
    )?;
    output::print(
        (report.history_bytes > 0)
            .then(|| format!("Kept for its history: {}", HumanBytes(report.history_bytes))),
    )?;
    let [files, directories, orphans, objects, uncheckpointed] = [
        report.files,
        report.directories,
        report.orphans,
        report.objects,
        report.uncheckpointed_batches,
    ]
    .map(HumanCount);
    let [in_files, live, stored] =
        [report.file_bytes, report.live_bytes, report.stored_bytes].map(HumanBytes);
    output::print([
        format!("Tree: {files} files ({in_files}), {directories} directories, {orphans} orphans"),
        format!(
            "Store: {objects} objects ({stored}), {live} live, {uncheckpointed} batches not yet checkpointed"
        ),
    ])?;
    output::print(report.is_sound().then(|| format!("{url} is sound.")))
}
