//! Finding the volumes under a prefix, or the forks of a volume. See `journal/listing-volumes.md`.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tarn_format::{Head, HeadError, Level, Phase, PinKey, Stage};
use tarn_store::{Listing, Object, Page, Store, StoreError};

use crate::VolumeError;
use crate::abandonment::looks_abandoned;
use crate::first_contact::{first_contact, read_first};
use crate::pins::holder_of;
use crate::snapshot_name::{NAMES, SnapshotName};

/// At 50 ms each, these come close to the 5,500 reads a second that S3 allows a prefix.
const REQUESTS_MAX: usize = 256;
const SNAPSHOTS: &str = "snapshot";

/// What a volume's head says of it.
#[derive(Clone, Debug)]
pub struct ListedVolume {
    /// Where it is.
    pub url: String,
    /// Whether it can be used, and is.
    pub state: VolumeState,
    /// How many mounts its head lists as live.
    pub mounts: usize,
    /// Its level, if its head can be read.
    pub level: Option<Level>,
    /// The volume or the snapshot that it was forked from.
    pub parent: Option<String>,
    /// How long before the listing's end its head was written, if the store says.
    pub age: Option<Duration>,
    /// Why it is [unreadable](VolumeState::Unreadable).
    pub trouble: Option<String>,
}

/// Whether a volume can be used, and is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum VolumeState {
    /// It has no steward.
    Paused,
    /// It has one, which has written the head lately.
    Mounted,
    /// It has one, which has not, and so has probably died.
    Abandoned,
    /// It is being created, forked or destroyed, or that command died.
    Unfinished,
    /// It has been destroyed, and keeps what its forks need.
    Retired,
    /// Its head is damaged, is a later release's, or is not for these keys to read.
    Unreadable,
}

impl ListedVolume {
    /// Describes the volume whose head was `read`, if there is one.
    fn of(
        url: String,
        read: Result<Option<Object>, StoreError>,
    ) -> Result<Option<Self>, StoreError> {
        let state = VolumeState::Unreadable;
        let unreadable =
            Self { url, state, mounts: 0, level: None, parent: None, age: None, trouble: None };
        let stored = match read {
            Err(error @ StoreError::Refused(_)) => {
                return Ok(Some(Self { trouble: Some(error.to_string()), ..unreadable }));
            }
            read => read?,
        };
        let Some(stored) = stored else { return Ok(None) };
        let listed = Self { age: stored.age, ..unreadable };
        Ok(match Head::decode_in_any_phase(&stored.bytes) {
            Err(HeadError::StandIn(stand_in)) if stand_in.stage == Stage::Destroyed => None,
            Err(HeadError::StandIn(_)) => Some(Self { state: VolumeState::Unfinished, ..listed }),
            Err(error) => Some(Self { trouble: Some(error.to_string()), ..listed }),
            Ok(head) => Some(Self {
                state: match head.phase() {
                    Phase::Forking => VolumeState::Unfinished,
                    Phase::Retired => VolumeState::Retired,
                    Phase::Live if head.steward.is_none() => VolumeState::Paused,
                    Phase::Live if looks_abandoned(&stored) => VolumeState::Abandoned,
                    Phase::Live => VolumeState::Mounted,
                },
                mounts: head.live_members().count(),
                level: Some(head.level),
                parent: head.kinship.and_then(|mut kinship| Some(kinship.ancestors.pop()?.url)),
                ..listed
            }),
        })
    }
}

/// One request of the search, about a directory of the bucket.
enum Step {
    ReadHead,
    List { token: Option<String> },
}

enum Found {
    Head(Option<ListedVolume>),
    Page(Page),
}

/// The volumes at and under `prefix`, in order of URL. `bucket` is a whole bucket.
///
/// It looks for volumes under another's prefix only with `is_nested`, since that takes several more requests for each.
pub async fn list_volumes(
    bucket: &Store,
    prefix: &str,
    is_nested: bool,
) -> Result<Vec<ListedVolume>, VolumeError> {
    let bucket_url = bucket.url()?;
    let list = async |store: Store, prefix: &str, token| {
        store.list_page(Listing { prefix, after: None, is_shallow: true, token }).await
    };
    // Wrong keys or a wrong endpoint are thus an error, and not an unreadable volume.
    first_contact(bucket, |store| list(store, prefix, None)).await?;
    let take = async |(directory, step): (String, Step)| {
        let found = match step {
            Step::List { token } => Found::Page(list(bucket.clone(), &directory, token).await?),
            Step::ReadHead => {
                let read = bucket.read_if_present(&format!("{directory}/{}", Head::KEY)).await;
                Found::Head(ListedVolume::of(format!("{bucket_url}/{directory}"), read)?)
            }
        };
        Ok::<_, StoreError>((directory, found))
    };
    let first = if prefix.is_empty() { Step::List { token: None } } else { Step::ReadHead };
    let (mut waiting, mut running) =
        (VecDeque::from([(prefix.to_owned(), first)]), FuturesUnordered::new());
    let (mut volumes, mut seen) = (Vec::new(), HashSet::new());
    loop {
        let room = waiting.len().min(REQUESTS_MAX - running.len());
        running.extend(waiting.drain(..room).map(&take));
        let Some((directory, found)) = running.try_next().await? else { break };
        match found {
            Found::Head(volume) => {
                if is_nested || volume.as_ref().is_none_or(|it| it.state == VolumeState::Unreadable)
                {
                    waiting.push_front((directory, Step::List { token: None }));
                }
                volumes.extend(volume.map(|volume| (volume, bucket.host().now())));
            }
            Found::Page(Page { listed, next }) => {
                let children = listed.iter().filter_map(|it| it.key.strip_suffix('/'));
                let children = children
                    .filter(|it| owner_of_snapshot(it).is_none() && seen.insert(it.to_string()));
                waiting.extend(children.map(|child| (child.to_owned(), Step::ReadHead)));
                // Each page waits for the one before, so none may wait for the heads as well.
                if next.is_some() {
                    waiting.push_front((directory, Step::List { token: next }));
                }
            }
        }
    }
    finish(bucket, volumes).await
}

/// The volumes that were forked from this one or from its snapshots, wherever they are, in order of URL.
pub async fn list_forks(store: &Store) -> Result<Vec<ListedVolume>, VolumeError> {
    let url = store.url()?;
    ListedVolume::of(url.to_owned(), Ok(read_first(store, Head::KEY).await?))?
        .ok_or(VolumeError::Missing)?;
    let (own, in_snapshots) =
        futures::try_join!(store.list(PinKey::DIRECTORY, None), store.list(SNAPSHOTS, None))?;
    let pins = own.iter().chain(&in_snapshots).filter_map(|listed| {
        let (holder, pin) = listed.key.split_at(listed.key.rfind(PinKey::DIRECTORY)?);
        Some((format!("{url}/{holder}").trim_end_matches('/').to_owned(), PinKey::parse(pin)?))
    });
    let describe = async |(parent, pin): (String, PinKey)| {
        let fork = holder_of(&store.relative(&parent)?, pin).await?;
        let Some(fork) = fork.filter(|fork| owner_of_snapshot(fork).is_none()) else {
            return Ok(None);
        };
        let read = store.relative(&fork)?.read_if_present(Head::KEY).await;
        // A pin can outlive its fork, whose name may since have gone to another volume.
        let listed = ListedVolume::of(fork, read)?
            .filter(|it| it.level.is_none() || it.parent == Some(parent));
        Ok(listed.map(|listed| (listed, store.host().now())))
    };
    let mut forks = finish(store, side_by_side(pins.map(describe)).await?).await?;
    forks.dedup_by(|one, other| one.url == other.url);
    Ok(forks)
}

/// Sorts the volumes, each of which was read at some moment, and calls the snapshots among their parents by name.
async fn finish(
    store: &Store,
    volumes: Vec<(ListedVolume, tarn_host::Moment)>,
) -> Result<Vec<ListedVolume>, VolumeError> {
    let parents = volumes.iter().filter_map(|(volume, _)| volume.parent.as_deref());
    let templates: BTreeSet<_> = parents.filter_map(owner_of_snapshot).collect();
    let names =
        templates.into_iter().map(async |template| match snapshot_names(store, template).await {
            // The snapshot's own URL serves as well.
            Err(StoreError::Refused(_)) => Ok(Vec::new()),
            names => names,
        });
    let names = HashMap::<_, _>::from_iter(side_by_side(names).await?);
    let now = store.host().now();
    let mut volumes = Vec::from_iter(volumes.into_iter().map(|(volume, read_at)| ListedVolume {
        parent: volume.parent.map(|parent| names.get(&parent).cloned().unwrap_or(parent)),
        age: volume.age.map(|age| age + (now - read_at)),
        ..volume
    }));
    volumes.sort_by(|one, other| one.url.cmp(&other.url));
    Ok(volumes)
}

/// For each snapshot of the volume at `url`, its own URL and `URL@NAME`.
async fn snapshot_names(store: &Store, url: &str) -> Result<Vec<(String, String)>, StoreError> {
    let store = store.relative(url)?;
    let listing = store.list(NAMES, None).await?;
    let names = listing.iter().filter_map(|listed| SnapshotName::of_key(&listed.key));
    side_by_side(names.map(async |name| {
        let stored = store.read_if_present(&name.key()).await?;
        let own_url = stored.map(|id| format!("{url}/{SNAPSHOTS}/{}", id.bytes.escape_ascii()));
        Ok(own_url.map(|own_url| (own_url, format!("{url}@{name}"))))
    }))
    .await
}

/// If `path` is a snapshot's own, that of its volume.
fn owner_of_snapshot(path: &str) -> Option<&str> {
    let (rest, id) = path.rsplit_once('/')?;
    let is_id = id.len() == 16 && id.bytes().all(|byte| byte.is_ascii_hexdigit());
    rest.strip_suffix(SNAPSHOTS)?.strip_suffix('/').filter(|_| is_id)
}

/// All that the `searches` find, in any order.
async fn side_by_side<T: IntoIterator>(
    searches: impl Iterator<Item = impl Future<Output = Result<T, StoreError>>>,
) -> Result<Vec<T::Item>, StoreError> {
    let found: Vec<T> = stream::iter(searches).buffer_unordered(REQUESTS_MAX).try_collect().await?;
    Ok(found.into_iter().flatten().collect())
}
