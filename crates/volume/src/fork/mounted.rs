//! Making a fork of a snapshot while its first mount starts.
//!
//! A snapshot never changes, so its fork's head is known as soon as its own has been read. The mount starts at once on
//! that [provisional head](ProvisionalHead). What is stored is what any fork stores, in the same order: the claim, the pin
//! and, after the check, the head. So the rule of `upkeep/src/pins.rs` holds as it stands. The mount keeps its promises too:
//!
//! 1. **It confirms no write until its pin is stored and checked.** Whatever is confirmed has been stored, and its store
//!    holds every write back until the head has replaced the claim. That is the proof which rule 3 asks for.
//! 2. **Until then it is only a reader**, which needs no pin, since it checks all that it reads.
//! 3. **It is the only steward.** Nobody can join a claim, and the head that replaces this one is the mount's own first
//!    swap, if it has made that. It counts its leases from that swap, which is earlier than anybody else can have seen it.
//! 4. **The name is looked up once.** The pin and the check go to the snapshot that it meant then, by that one's id.
//!    If that snapshot has gone by the check, so has the fork, whatever the name has come to mean.

use std::time::Duration;

use futures::future::{join3, try_join};
use tarn_format::{Head, HeadError, PinKey, Steward};
use tarn_host::Network;
use tarn_store::{Object, ProvisionalHead, Store, StoreError};
use tarn_upkeep::Tails;
use tokio::time::sleep;

use super::{Claim, Moment, Source, Vacancy, base, fork_into, has_same_ancestors};
use crate::VolumeError;
use crate::lineage::container_of;
use crate::pins::lacks_pin;

const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// How each refusal by the mount's store begins once its fork has failed. No such request has reached the store.
pub const UNMADE_FORK: &str = "the fork could not be made";

/// A fork whose mount may start, and of which nothing is stored yet.
pub struct Unfinished {
    claim: Claim,
    found: Option<Object>,
    source: Source,
    /// The snapshot's head, from which the provisional one was made.
    parent: Head,
    provisional: ProvisionalHead,
}

/// Begins a fork that is about to be mounted through `mounts_store`, which is not the `vacancy`'s and has made no request.
/// A fork of anything but a snapshot is finished when this returns.
pub async fn fork_to_mount(
    source: Source,
    vacancy: Vacancy,
    mounts_store: &Store,
    address: String,
    network: Option<&dyn Network>,
) -> Result<Option<Unfinished>, VolumeError> {
    let parent = source.head.clone();
    let is_snapshot = container_of(source.store.url()?, parent.fork_id()).is_some()
        && parent.steward.is_none()
        && parent.is_all_checkpointed()
        && parent.stranded.is_empty()
        && !source.store.is_head_fixed();
    if !is_snapshot {
        return fork_into(source, vacancy, None, network).await.map(|_| None);
    }
    let mut draft = vacancy.draft(&source).await?;
    let Vacancy { store, found, .. } = vacancy;
    // The head then lists this place. A probe by the mount would be held back.
    store.require_conditions().await?;
    draft.steward = Some(Steward { address, writer: Default::default(), is_brisk: false });
    let claim = Claim { store, draft };
    let moment = Moment { head: parent.clone(), tails: Tails::of(&parent) };
    let head = claim.head_at(&source.store, &moment).await?;
    let provisional = mounts_store.use_provisionally(&head);
    Ok(Some(Unfinished { claim, found, source, parent, provisional }))
}

impl Unfinished {
    /// Makes the fork, or else tries to leave nothing of it. It calls `announce` once the URL is the fork's, unless a
    /// failure can be foreseen. Programs may use the mount from then on, so it then waits out any outage.
    pub async fn finish(mut self, announce: impl FnOnce()) -> Result<(), VolumeError> {
        let outcome = self.store(announce).await;
        match &outcome {
            Ok(()) => self.provisional.confirm(),
            Err(error) => {
                self.provisional.fail(format!("{UNMADE_FORK}: {error}"));
                self.claim.withdraw().await;
            }
        }
        outcome
    }

    async fn store(&mut self, announce: impl FnOnce()) -> Result<(), VolumeError> {
        let Self { claim, source, parent, provisional, found } = self;
        let (id, tails) = (claim.draft.fork_id(), Tails::of(parent));
        let key = PinKey { digest: base(parent, &tails).digest(), fork: id };
        let (staked, may_pin, lacking) = join3(
            Claim::stake(claim.store.clone(), found.take(), claim.draft.clone()),
            source.store.may_write_to(&key.to_string()),
            lacks_pin(&source.store, parent),
        )
        .await;
        staked?;
        let is_announced = matches!((may_pin, lacking), (Ok(true), Ok(None)));
        if is_announced {
            announce();
        }
        let is_passing = |error: &VolumeError| {
            is_announced && matches!(error, VolumeError::Store(StoreError::Unavailable(_)))
        };
        let (url, parents_url) = (claim.store.url()?, source.store.url()?.to_owned());
        let is_unchanged = |later: &Head| {
            base(later, &tails) == base(parent, &tails)
                && has_same_ancestors(&parents_url, parent, later)
        };
        let version = loop {
            match try_join(source.pin(&mut Tails::of(parent), id, url), claim.version()).await {
                Ok(((pinned, _), version)) if is_unchanged(&pinned) => break version,
                Ok(_) => return Err(VolumeError::Overtaken),
                Err(VolumeError::Head(HeadError::Retired | HeadError::StandIn(_))) => {
                    return Err(VolumeError::SnapshotDeleted);
                }
                // A pin is taken back only once the head has changed, so this uses no name again.
                Err(error) if is_passing(&error) && is_unchanged(&source.head) => {}
                Err(error) => return Err(error),
            }
            sleep(RETRY_PAUSE).await;
        };
        let head = provisional.close();
        loop {
            match claim.replace(&version, head.clone()).await {
                Err(error) if is_passing(&error) => sleep(RETRY_PAUSE).await,
                outcome => return outcome,
            }
        }
    }
}
