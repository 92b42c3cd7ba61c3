//! `tarn diff`

use std::os::unix::ffi::OsStrExt;

use serde_json::json;
use tarn_format::Kind;
use tarn_s3::VolumeUrl;
use tarn_volume::{Change, Difference};

use crate::earlier::Earlier;
use crate::failure::Failure;
use crate::output::Format;
use crate::volume::Volume;
use crate::{output, runtime};

#[derive(clap::Args)]
#[command(after_help = "\
Each line has A for added, D for deleted or M for modified, and a path. A directory's ends in a slash,
and it counts as modified only for its owner, mode or extended attributes. No file's bytes are read,
so one that was written again with the same bytes is listed too.

Examples:
  tarn diff s3://workspaces/ws-42 '10 minutes ago'
  tarn diff s3://workspaces/ws-42 2027-01-08T19:30:00Z 2027-01-08T19:45:00Z")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME
    url: VolumeUrl,
    /// A time, or a snapshot's name
    from: String,
    /// Another [default: all that is stored by now]
    to: Option<String>,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    let differences = runtime::on_few_cores(compare(&args))
        .map_err(|failure| failure.during(format!("cannot compare {}", args.url)))?;
    output::print(differences.iter().map(if args.format.json { json } else { line }))
}

async fn compare(Args { url, from, to, .. }: &Args) -> Result<Vec<Difference>, Failure> {
    let volume = Volume::at(url)?.store;
    let open = async |text: Option<&String>| match text {
        Some(text) => Earlier::open(&volume, text).await.map(|earlier| earlier.store),
        None => Ok(volume.clone()),
    };
    let (from, to) = tokio::try_join!(open(Some(from)), open(to.as_ref()))?;
    Ok(tarn_volume::diff(&volume, &from, &to).await?)
}

fn json(Difference { path, change, kind }: &Difference) -> String {
    let path = if path.as_os_str().is_empty() { ".".into() } else { path.to_string_lossy() };
    let change = format!("{change:?}").to_lowercase();
    json!({ "change": change, "path": path, "is_directory": *kind == Kind::Directory }).to_string()
}

fn line(Difference { path, change, kind }: &Difference) -> String {
    let letter = match change {
        Change::Added => 'A',
        Change::Deleted => 'D',
        Change::Modified => 'M',
    };
    let slash = if *kind == Kind::Directory { "/" } else { "" };
    match path.to_str().filter(|it| !it.contains(char::is_control) && !it.starts_with('"')) {
        Some("") => format!("{letter}\t./"),
        Some(path) => format!("{letter}\t{path}{slash}"),
        None => format!("{letter}\t\"{}{slash}\"", path.as_os_str().as_bytes().escape_ascii()),
    }
}
