//! `tarn diff`

use tarn_cloud::VolumeUrl;
use tarn_store::Store;
use tarn_volume::{Difference, Measure};

use crate::differences::{to_json, to_line};
use crate::earlier::Earlier;
use crate::failure::Failure;
use crate::output::Format;
use crate::volume::Volume;
use crate::{output, runtime};

#[derive(clap::Args)]
#[command(after_help = "\
Each line has A for added, D for deleted or M for modified, and a path. A directory's ends in a slash,
and it counts as modified only for its owner, mode or extended attributes.

Given two URLs, it compares any volumes, snapshots or points that have an ancestor in common, by what
their files hold. Given one, it reads no file's bytes, and also lists those that were written again
with the same.

Examples:
  tarn diff s3://workspaces/ws-42 s3://workspaces/agent-7
  tarn diff s3://workspaces/ws-42@before s3://workspaces/agent-7
  tarn diff s3://workspaces/ws-42 '10 minutes ago'
  tarn diff s3://workspaces/ws-42 2027-01-08T19:30:00Z 2027-01-08T19:45:00Z")]
pub(crate) struct Args {
    /// The volume, as s3://BUCKET/VOLUME. Before another URL, it may end in @NAME or @TIME
    url: VolumeUrl,
    /// A relative's URL to compare it with, or else a time or a snapshot's name to start from
    #[arg(value_name = "URL|TIME|NAME")]
    from: String,
    /// Another time or name [default: all that is stored by now]
    #[arg(value_name = "TIME|NAME")]
    to: Option<String>,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    let differences = runtime::on_few_cores(compare(&args))
        .map_err(|failure| failure.during(format!("cannot compare {}", args.url)))?;
    let show = |it| if args.format.json { to_json(it).to_string() } else { to_line(it) };
    output::print(differences.iter().map(show))
}

async fn compare(Args { url, from, to, .. }: &Args) -> Result<Vec<Difference>, Failure> {
    // No time and no snapshot's name has this in it.
    if from.contains("://") {
        if to.is_some() {
            return Err(Failure::new("a time or a name cannot follow two URLs")
                .hint("Put it in either URL, as in s3://BUCKET/VOLUME@TIME."));
        }
        let other = from.parse().map_err(|why| Failure::new(why).during(from))?;
        let (from, to) = tokio::try_join!(relative(url), relative(&other))?;
        return Ok(tarn_volume::diff(&from, &to, Measure::Content).await?);
    }
    let volume = Volume::at(url)?.store;
    let open = async |text: Option<&String>| match text {
        Some(text) => Earlier::open(&volume, text).await.map(|earlier| earlier.store),
        None => Ok(volume.clone()),
    };
    let (from, to) = tokio::try_join!(open(Some(from)), open(to.as_ref()))?;
    Ok(tarn_volume::diff(&from, &to, Measure::Writes).await?)
}

/// Says which of the two it is that cannot be read.
async fn relative(url: &VolumeUrl) -> Result<Store, Failure> {
    let open = async {
        let volume = Volume::or_snapshot_at(url).await?;
        volume.head().await.map(|_| volume.store)
    };
    open.await.map_err(|failure| failure.during(url))
}
