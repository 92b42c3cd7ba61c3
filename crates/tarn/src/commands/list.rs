//! `tarn list`

use futures::{StreamExt, stream};
use indicatif::HumanBytes;
use serde_json::json;
use tarn_cloud::PrefixUrl;
use tarn_store::Store;
use tarn_volume::{ListedVolume, Sizes, VolumeState, count_sizes, count_stored_bytes};

use crate::failure::Failure;
use crate::output::{Format, time};
use crate::{runtime, volume};

/// Each count reads an index, with several requests at once and a cache of its own.
pub(super) const COUNTS_MAX: usize = 64;

#[derive(clap::Args)]
#[command(after_help = "\
It writes nothing and disturbs no mount. Each line has a URL, a state, and what the volume was forked from.

Examples:
  tarn list s3://workspaces
  tarn list s3://workspaces/template --forks
  tarn list s3://workspaces/team-7 --sizes --json | jq .sizes.stored_bytes")]
pub(crate) struct Args {
    /// Where to look, as s3://BUCKET or s3://BUCKET/PREFIX
    url: PrefixUrl,
    /// List the forks of the volume at that URL and of its snapshots, wherever they are
    #[arg(long)]
    forks: bool,
    // Finds a volume such as `ws-42/x`. It is off because it takes several more requests for each
    // volume. Turn it on if you name volumes so. See `journal/listing-volumes.md`.
    /// Also look under each volume's prefix for other volumes
    #[arg(long, conflicts_with = "forks")]
    nested: bool,
    // Gains what a bill needs. It is off because it reads every volume's index. See
    // `journal/listing-volumes.md`.
    /// Also count the bytes that each volume stores, those that it inherits, and those that `tarn gc` would free
    #[arg(long)]
    sizes: bool,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    runtime::on_few_cores(list(&args))
        .map_err(|failure| failure.during(format!("cannot list {}", args.url)))
}

async fn list(Args { url, forks, nested, sizes, format }: &Args) -> Result<(), Failure> {
    let bucket = volume::bucket_of(url)?;
    let volumes = match forks {
        true if url.prefix.is_empty() => return Err(Failure::new("--forks needs a volume's URL")),
        true => tarn_volume::list_forks(&bucket.relative(&url.to_string())?).await?,
        false => tarn_volume::list_volumes(&bucket, &url.prefix, *nested).await?,
    };
    let listed_at = std::time::SystemTime::now();
    let with_sizes = async |volume| {
        let sizes = if *sizes { count(&bucket, &volume).await.map(Some) } else { Ok(None) };
        (volume, sizes)
    };
    let (mut counted, mut outcome) =
        (stream::iter(volumes).map(with_sizes).buffered(COUNTS_MAX), Ok(()));
    while let Some((volume, sizes)) = counted.next().await {
        let ListedVolume { url, state, mounts, level, parent, age, trouble } = volume;
        let trouble = trouble.or(sizes.as_ref().err().map(|failure| failure.0.message.clone()));
        // One damaged volume must not hide the others' sizes.
        let sizes = sizes.unwrap_or_else(|failure| {
            outcome = Err(failure.during(format!("{url} was not counted")));
            None
        });
        let json = json!({
            "url": url,
            "state": state,
            "mounts": mounts,
            "level": level,
            "parent": parent,
            "head_written_at": age.and_then(|age| time(listed_at.checked_sub(age)?)),
            "sizes": sizes,
            "trouble": trouble,
        });
        let mut columns = vec![url, json["state"].as_str().unwrap_or_default().to_owned()];
        columns.extend(sizes.map(|sizes| {
            let [own, inherited, reclaimable] =
                [sizes.stored_bytes, sizes.inherited_bytes, sizes.reclaimable_bytes]
                    .map(HumanBytes);
            format!("{own} stored\t{inherited} inherited\t{reclaimable} reclaimable")
        }));
        columns.extend(parent.map(|parent| format!("from {parent}")).into_iter().chain(trouble));
        format.report(json, [columns.join("\t")])?;
    }
    outcome
}

pub(super) async fn count(bucket: &Store, volume: &ListedVolume) -> Result<Sizes, Failure> {
    let store = bucket.relative(&volume.url)?;
    Ok(match volume.state {
        VolumeState::Retired | VolumeState::Unfinished => {
            Sizes { stored_bytes: count_stored_bytes(&store).await?, ..Sizes::default() }
        }
        _ => count_sizes(&store).await?,
    })
}
