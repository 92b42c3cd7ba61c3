//! `tarn restore`

use std::io::ErrorKind;
use std::path::{self, Component, Path, PathBuf};

use indicatif::HumanBytes;
use serde_json::json;
use tarn_api::Kind;
use tarn_fuse::{Batch, mount_points};
use tarn_volume::{Existing, Exported, Restored};

use crate::earlier::{Earlier, holding};
use crate::failure::Failure;
use crate::interruption::interruption;
use crate::output::Format;
use crate::volume::Volume;
use crate::{mount_point, progress, runtime};

#[derive(clap::Args)]
#[command(after_help = "\
It copies the file or the tree through the mount, and gives it its name once it is whole. It needs keys
to the store. For the mount's own directory, it brings back each name that was there, and leaves newer ones.

Examples:
  tarn restore /mnt/ws-42/src --from '10 minutes ago'
  tarn restore notes.md --from 2027-01-08T19:30:00Z --replace")]
pub(crate) struct Args {
    /// A path in a mount, which need not exist any more
    path: PathBuf,
    /// A time, or a snapshot's name
    #[arg(long, value_name = "TIME|NAME", allow_hyphen_values = true)]
    from: String,
    /// If the path exists, replace it, with all that is below it
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    runtime::on_few_cores(restore(&args))
        .map_err(|failure| failure.during(format!("cannot restore {}", args.path.display())))
}

async fn restore(Args { path, from, replace, format }: &Args) -> Result<(), Failure> {
    let (directory, path) = resolve(path)?;
    let mount = mount_point::find_whole_around(&directory)?;
    // Removing the old tree would empty that filesystem, of which no point has a copy.
    let is_below = |point: &PathBuf| *replace && *point != path && point.starts_with(&path);
    if let Some(point) = mount_points()?.into_iter().find(is_below) {
        return Err(Failure::of(Kind::Busy, format!("{} is a mount point", point.display()))
            .hint("Nothing has changed. Unmount it, or restore the paths beside it."));
    }
    let inner = path.strip_prefix(&mount.directory).map_err(Failure::new)?;
    let volume = Volume::of_mount(&mount).await?;
    let Earlier { store, name, .. } = Earlier::open(&volume.store, from).await?;
    let existing = if *replace { Existing::Replace } else { Existing::Refuse };
    // No file need wait for the store, since the restore ends with an fsync. Without a batch it is only slower.
    let batch = Batch::begin(mount_point::open_directory(&mount.directory)?)
        .inspect(|batch| batch.joiner()());
    let (bar, show) = progress::bar();
    let root = &mount.directory;
    let work = async |store| {
        tarn_volume::restore(&volume.store, &store, inner, root, existing, interruption(), &show)
            .await
    };
    let restored = holding(store, work).await;
    bar.finish_and_clear();
    let Restored { exported, leftovers } = restored?;
    let Exported { progress, problems, refused, unfinished, .. } = exported;
    if let Some(problem) = problems.first() {
        return Err(Failure::new(problem)
            .hint("Nothing has changed. `tarn export` rescues what can be read."));
    }
    if let Some((path, error)) = refused.into_iter().next() {
        return Err(Failure::at(&path, error).hint("Nothing has changed."));
    }
    batch.map_or(Ok(()), Batch::end)?;
    let [lacking, leftovers] = [unfinished, leftovers].map(|paths| {
        Vec::from_iter(paths.iter().map(|(path, error)| format!("{}: {error}", path.display())))
    });
    let (path, bytes) = (path.to_string_lossy(), progress.bytes_done);
    let json = json!({
        "path": path,
        "from": name,
        "bytes": bytes,
        "lacking_attributes": lacking,
        "leftovers": leftovers,
    });
    let warnings = lacking.iter().map(|it| format!("Lacks some attributes: {it}"));
    let warnings = warnings.chain(
        leftovers.iter().map(|it| format!("What was replaced could not be removed from {it}")),
    );
    format.confirm(
        json,
        warnings.chain([format!("Restored {path} from {name}: {}.", HumanBytes(bytes))]),
    )
}

/// Gives the nearest directory on the way to `path` that exists, and `path` with no link in it but perhaps its last name.
fn resolve(path: &Path) -> Result<(PathBuf, PathBuf), Failure> {
    let path = path::absolute(path)?;
    let is_directory = path.symlink_metadata().is_ok_and(|it| it.is_dir());
    for ancestor in path.ancestors().skip(usize::from(!is_directory)) {
        let rest = path.strip_prefix(ancestor).expect("it is an ancestor");
        if rest.components().any(|it| it == Component::ParentDir) {
            break;
        }
        match ancestor.canonicalize() {
            Ok(directory) => {
                return Ok((directory.clone(), directory.iter().chain(rest).collect()));
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(Failure::at(ancestor, error)),
        }
    }
    Err(Failure::new("it has `..` after a directory that does not exist"))
}
