//! Creating a volume. Its head is written last, so until then there is no volume to mount.
//!
//! Meanwhile a claim stands in for the head. `destroy` replaces that before it deletes anything, so
//! no head is ever written over objects that have gone. Rivals share one claim, and the first to
//! finish wins.

use std::path::Path;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{try_join, try_join3};
use tarn_format::{
    Epoch, Head, HeadError, History, Horizon, Level, Levels, Manifest, NoPolling, Quota, Stage,
    StandIn, Usage, VolumeId, WriterId,
};
use tarn_host::HostRef;
use tarn_store::{Object, Store, Version};
use tarn_upkeep::Destination;

use crate::head::{enter_findings, new_keys, read_head, swap_head, writer_of};
use crate::import::import;
use crate::pins::check_no_orphans;
use crate::source::{Owner, Source};
use crate::{OnProgress, VolumeError};

const CLAIMS_MAX: usize = 3;

/// What a new volume may have besides its files.
#[derive(Clone, Copy, Debug, Default)]
pub struct Settings<'a> {
    /// Where to keep its lanes, if not in its own bucket.
    pub log_url: Option<&'a str>,
    /// The most that it may hold.
    pub quota: Option<Quota>,
    /// The window of its history, or zero for none.
    pub keep: Duration,
    /// The opposite of [`Head::no_polling`].
    pub allows_polling: bool,
}

/// Creates a volume that holds a copy of the tree at `source`, or nothing but a root directory.
///
/// With no `source` it touches no local file, and so runs in the simulator too.
pub async fn create(
    host: HostRef,
    store: Store,
    source: Option<&Path>,
    owner: Owner,
    Settings { log_url, quota, keep, allows_polling }: Settings<'_>,
    progress: OnProgress<'_>,
) -> Result<Head, VolumeError> {
    let keys = new_keys(&store, None)?;
    let read_source = async {
        match source {
            Some(path) => Source::walk(path).await,
            None => Source::empty(owner, host.wall_clock_ns()),
        }
    };
    let (source, vacancy) = futures::try_join!(read_source, check_vacant(&store))?;
    let Usage { bytes, inodes } = source.usage;
    if quota.is_some_and(|it| !it.allows_bytes(bytes as u64) || !it.allows_inodes(inodes as u64)) {
        return Err(VolumeError::OverQuota { bytes, inodes });
    }
    store.check_conditional_writes().await?;
    let log = match log_url {
        Some(url) => Some(store.start_log(url).await?),
        None => None,
    };

    let volume = VolumeId(u128::from(host.random()) << 64 | u128::from(host.random()));
    let mut secret = [0; 32];
    secret.as_chunks_mut().0.fill_with(|| host.random().to_le_bytes());
    let (claim, next_writer) = claim(&store, vacancy).await?;
    let level = if keys.is_some() { Level::THIRD } else { Levels::SPOKEN.lowest };
    let empty = Head { level, keys, ..Head::new(volume, secret, Manifest::default()) };
    let framing = empty.framing();
    let destination = Destination::new(host, store.clone(), framing.clone(), Epoch(0), None);
    let manifest = import(source.into(), quota, &framing, &destination, progress).await?;
    let encryption = store.encryption();
    let horizon = Horizon::before(Epoch(1), next_writer);
    let history = Some(Box::new(History::new(keep, store.clock(), horizon)));
    let no_polling = (!allows_polling).then_some(NoPolling::Settled);
    let mut head = Head { next_writer, log, history, no_polling, encryption, manifest, ..empty };
    enter_findings(&store, &mut head).await;
    match store.replace(Head::KEY, &claim, head.encode()).await?.as_ref().map(Head::decode) {
        // If our reply was lost, a mount may have swapped our head before we looked again.
        Some(Ok(found)) if found.volume == volume => Ok(head),
        Some(Ok(_)) => Err(VolumeError::Exists),
        _ => Err(VolumeError::Destroyed),
    }
}

/// Replaces what was `found` with a claim, or shares a rival's. Gives its version, and the first writer's id.
async fn claim(
    store: &Store,
    (mut found, mut next_writer): (Option<Object>, WriterId),
) -> Result<(Version, WriterId), VolumeError> {
    for _ in 0..CLAIMS_MAX {
        let claim = StandIn { stage: Stage::Creating, next_writer }.encode();
        // Where versions are random, writing a rival's claim again would take it away from the rival.
        if found.as_ref().is_none_or(|found| found.bytes != claim) {
            swap_head(store, found.map(|found| found.version), claim.clone()).await?;
        }
        if let Some(stored) = read_head(store).await?.filter(|stored| stored.bytes == claim) {
            return Ok((stored.version, next_writer));
        }
        // An import that was destroyed there may have replaced the marker, as it deleted what it had sent since.
        (found, next_writer) = check_vacant(store).await?;
    }
    Err(VolumeError::Destroyed)
}

/// Checks that no name which the new volume needs is taken. Gives what stands in for the head,
/// and the first writer's id.
pub(crate) async fn check_vacant(store: &Store) -> Result<(Option<Object>, WriterId), VolumeError> {
    let no_head = async {
        let Some(stored) = read_head(store).await? else { return Ok((None, WriterId(1))) };
        match Head::decode(&stored.bytes) {
            Err(error @ HeadError::StandIn(StandIn { stage, next_writer })) => match stage {
                Stage::Destroying => Err(VolumeError::Taken(error)),
                Stage::Creating | Stage::Destroyed => Ok((Some(stored), next_writer)),
            },
            Err(error @ (HeadError::Forking | HeadError::Retired)) => {
                Err(VolumeError::Taken(error))
            }
            _ => Err(VolumeError::Exists),
        }
    };
    let list = async |prefix| Ok(store.list(prefix, None).await?);
    let remains = try_join3(list("log"), list("pack"), check_no_orphans(store));
    // The head's word counts first: to other keys, the snapshots of a sound volume look like orphans.
    let ((found, first), remains) = try_join(no_head, remains.map(Ok)).await?;
    let (segments, packs, ()) = remains?;
    let mut keys = segments.into_iter().chain(packs).map(|listed| listed.key);
    let in_the_way = keys.find(|key| writer_of(key) >= Some(first));
    if found.is_some() {
        // The earlier volume, or an import that was killed, may have left a PUT on its way.
        store.suspect_unanswered();
    }
    in_the_way.map_or(Ok((found, first)), |key| Err(VolumeError::Remains(key)))
}
