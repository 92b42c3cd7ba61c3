//! `tarn merge`

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use indicatif::HumanBytes;
use serde_json::{Value, json};
use tarn_api::Kind;
use tarn_cloud::VolumeUrl;
use tarn_fuse::{Batch, MountEntry};
use tarn_volume::{Exclusions, Merge, Merged, Side};

use crate::control::Daemon;
use crate::differences::{json_path, quoted, to_json, to_line};
use crate::earlier::holding;
use crate::failure::Failure;
use crate::interruption::interruption;
use crate::observer::{Question, Sample};
use crate::output::Format;
use crate::volume::Volume;
use crate::{mount_point, progress, runtime};

#[derive(clap::Args)]
#[command(after_help = "\
It brings what the fork has changed since it began, or since its last merge into that volume, while
others go on working there. Each line has A for added, D for deleted, M for modified or C for a conflict,
and a path. If both sides have changed a path differently, it changes nothing and exits with 8, unless
--ours or --theirs is given. If it is killed, run it again. It needs keys that may write the fork.

Examples:
  tarn merge s3://workspaces/agent-7 /mnt/ws-42 --dry-run
  tarn merge s3://workspaces/agent-7 /mnt/ws-42 --exclude .git --exclude '*.o'
  tarn merge s3://workspaces/agent-7@tested /mnt/ws-42/src --theirs")]
pub(crate) struct Args {
    /// The fork, as s3://BUCKET/VOLUME, which may end in @NAME or @TIME
    url: VolumeUrl,
    /// A mount of a relative, or a directory in it to merge only what is below that
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// At a conflict, keep what the mount has
    #[arg(long, conflicts_with = "theirs")]
    ours: bool,
    /// At a conflict, take what the fork has
    #[arg(long)]
    theirs: bool,
    /// Leave out each name that matches, as in '*.o', or with a slash a path from DIR, as in ./target
    #[arg(long, value_name = "PATTERN", allow_hyphen_values = true)]
    exclude: Vec<PathBuf>,
    /// Say what would happen, and change nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    let outcome = runtime::on_few_cores(merge(&args)).and_then(|merged| report(&args, merged));
    outcome.map_err(|it| {
        it.during(format!("cannot merge {} into {}", args.url, args.directory.display()))
    })
}

async fn merge(args: &Args) -> Result<Merged, Failure> {
    let directory =
        &args.directory.canonicalize().map_err(|it| Failure::at(&args.directory, it))?;
    let (mut exclusions, as_given) =
        (Exclusions::default(), std::path::absolute(&args.directory).map_err(Failure::new)?);
    for pattern in &args.exclude {
        // A shell completes a path with all that leads to it.
        let below = [directory, &as_given].into_iter().find_map(|it| pattern.strip_prefix(it).ok());
        if !exclusions.add(&below.map_or(pattern.clone(), |it| Path::new("/").join(it))) {
            return Err(Failure::new(format!("no path below it can match {pattern:?}"))
                .hint("Give --exclude a name, or a path from that directory with no `..` in it."));
        }
    }
    let opened = mount_point::open_directory(directory)?;
    let mount = mount_point::find_whole_around(directory)?;
    let subtree = directory.strip_prefix(&mount.directory).map_err(Failure::new)?;
    let (source, target) =
        tokio::try_join!(Volume::or_snapshot_at(&args.url), Volume::of_mount(&mount))?;
    save_local_mounts(&source).await?;
    // No file need wait for the store, since the merge ends with an fsync. Without a batch it is only slower.
    let batch = (!args.dry_run).then(|| Batch::begin(opened).inspect(|batch| batch.joiner()()));
    let winner = args.ours.then_some(Side::Ours).or(args.theirs.then_some(Side::Theirs));
    let (bar, show) = progress::bar();
    let work = async |source| {
        let (source, target, exclusions) = (&source, &target.store, &exclusions);
        let merge = Merge {
            source,
            target,
            directory,
            subtree,
            exclusions,
            winner,
            is_dry_run: args.dry_run,
        };
        tarn_volume::merge(&merge, interruption(), &show).await
    };
    let merged = holding(source.store, work).await;
    bar.finish_and_clear();
    let merged = merged?;
    batch.and_then(Result::ok).map_or(Ok(()), Batch::end)?;
    Ok(merged)
}

/// A rename or a removal is stored only about a second later. Whoever has just made one on this machine expects it to be merged.
async fn save_local_mounts(source: &Volume) -> Result<(), Failure> {
    let mut mounts = MountEntry::all_of(&source.url)?;
    // A URL names no store, and one store can have several endpoints. So only a daemon that gives another id is passed over.
    if !mounts.is_empty()
        && let Ok(head) = source.head().await
    {
        let id = head.volume.0.to_string();
        mounts.retain(|mount| {
            let sample = Daemon::connect(mount).and_then(|it| it.ask::<Sample>(Question::Sample));
            sample.ok().and_then(|it| it.volume).is_none_or(|its| its == id)
        });
    }
    for MountEntry { directory, .. } in mounts {
        if let Err(error) = File::open(&directory).and_then(|it| it.sync_all()) {
            tracing::warn!(
                "the latest changes in {} may be left out: {error}",
                directory.display()
            );
        }
    }
    Ok(())
}

fn report(args: &Args, merged: Merged) -> Result<(), Failure> {
    let Merged { changes, conflicts, overtaken, unsaved, failed, unfinished, bytes } = merged;
    let paths =
        |paths: &[PathBuf]| Vec::from_iter(paths.iter().map(|it| json_path(it).into_owned()));
    let troubles = |troubles: &[(PathBuf, io::Error)]| {
        let describe = |(path, error): &(PathBuf, io::Error)| json!({ "path": json_path(path), "error": error.to_string() });
        Vec::from_iter(troubles.iter().map(describe))
    };
    let json = json!({
        "url": args.url.to_string(),
        "dry_run": args.dry_run,
        "changes": Vec::from_iter(changes.iter().map(to_json)),
        "conflicts": Vec::from_iter(conflicts.iter().map(conflict_to_json)),
        "changed_meanwhile": paths(&overtaken),
        "set_aside": [],
        "unsaved": paths(&unsaved),
        "failed": troubles(&failed),
        "lacking_attributes": troubles(&unfinished),
        "bytes": bytes,
    });
    let open =
        Vec::from_iter(conflicts.iter().filter(|(_, winner)| winner.is_none()).map(|it| &it.0));
    let conflict_lines =
        open.iter().copied().chain(&overtaken).map(|path| format!("C\t{}", name(path)));
    args.format.report(json, changes.iter().map(to_line).chain(conflict_lines))?;

    let mut remarks = Vec::new();
    for (path, winner) in conflicts.iter().filter_map(|(path, winner)| Some((path, (*winner)?))) {
        let side = if winner == Side::Ours { "mount" } else { "fork" };
        remarks.push(format!("The {side} wins the conflict at {}.", name(path)));
    }
    remarks.extend(
        unsaved.iter().map(|it| format!("Left out, since the fork has not saved it: {}", name(it))),
    );
    remarks.extend(
        unfinished
            .iter()
            .map(|(it, error)| format!("Lacks some attributes: {}: {error}", name(it))),
    );
    remarks.extend(failed.iter().map(|(it, error)| format!("Not merged: {}: {error}", name(it))));
    let so_far = if args.dry_run || changes.is_empty() {
        "Nothing has changed."
    } else {
        "The other paths have been merged."
    };
    let outcome = if !open.is_empty() {
        Err(Failure::of(Kind::Conflict, format!("both sides have changed {}", count(open.len())))
            .hint(format!(
                "{so_far} Choose a side with --ours or --theirs, or leave paths out with --exclude."
            )))
    } else if !failed.is_empty() {
        Err(Failure::new(format!("{} could not be put in place", count(failed.len())))
            .hint(format!("{so_far} Mend that, and run it again. If a file has lost writes, `sync FILE` accepts that.")))
    } else if !overtaken.is_empty() {
        Err(Failure::of(
            Kind::Conflict,
            format!("{} changed there during the merge", count(overtaken.len())),
        )
        .hint(format!("{so_far} Run it again.")))
    } else {
        remarks.push(match (changes.len(), args.dry_run) {
            (0, _) => "Nothing new to merge.".to_owned(),
            (paths, true) => format!("A merge would change {}.", count(paths)),
            (paths, false) => {
                format!("Merged {} from {}: {}.", count(paths), args.url, HumanBytes(bytes))
            }
        });
        Ok(())
    };
    remarks.iter().filter(|_| !args.format.json).for_each(|remark| eprintln!("{remark}"));
    outcome
}

fn conflict_to_json((path, winner): &(PathBuf, Option<Side>)) -> Value {
    let winner = winner.map(|side| if side == Side::Ours { "ours" } else { "theirs" });
    json!({ "path": json_path(path), "winner": winner })
}

fn name(path: &Path) -> String {
    quoted(path, "")
}

fn count(paths: usize) -> String {
    format!("{paths} {}", if paths == 1 { "path" } else { "paths" })
}
