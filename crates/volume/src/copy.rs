//! Making a volume that stands alone and has another's tree, or bringing it up to date. See `journal/copy-and-detach.md`.
//!
//! 1. Check that the target is free, or is an unchanged copy of this source. Read the source's lanes, as a fork does.
//! 2. Claim the target if it is free, and pin the source for as long as this runs.
//! 3. Begin an epoch of the target's. Send what its index lacks in steps, and record each in its head as a *draft*.
//! 4. Compare the draft with the source once more, and make it the target's index with one swap.
//!
//! After a crash the next run starts from the draft, whatever the source has become.

mod target;

use std::collections::BTreeMap;
use std::pin::pin;

use bytes::Bytes;
use futures::future::{Either, select};
use tarn_chunks::{ReadError, Reader};
use tarn_format::{Key, Manifest};
use tarn_host::Network;
use tarn_store::Store;
use tarn_upkeep::{Difference, UpkeepError};

use self::target::Target;
use crate::destroy::sweep_after;
use crate::fork::{Moment, Source, uncheckpointed};
use crate::stored_view::reader_of;
use crate::{Hold, OnProgress, Progress, VolumeError};

/// Steps double in size between these. Each costs a few round trips, and a crash loses at most one.
const STEP_BYTES_MIN: u64 = 16 << 20;
const STEP_BYTES_MAX: u64 = 512 << 20;
const ATTEMPTS_MAX: usize = 10;

/// What a copy did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Copied {
    /// How many files, directories and other inodes the target has.
    pub inodes: u64,
    /// The stored size of the chunks that were sent.
    pub sent_bytes: u64,
    /// Whether the target had to be changed at all.
    pub has_changed: bool,
    /// Whether a steward would now compact the target or thin its history. It may never be mounted, and so have none.
    pub needs_cleanup: bool,
}

/// Gives the volume in `store` all that was durable in `source` when this was called. It uses the `network` as
/// [`fork`](crate::fork()) does. Once `stop` is ready, it takes its pin off the source and fails.
pub async fn copy(
    mut source: Source,
    store: Store,
    network: Option<&dyn Network>,
    stop: impl Future<Output = ()>,
    progress: OnProgress<'_>,
) -> Result<Copied, VolumeError> {
    let mut stop = pin!(stop);
    for _ in 0..ATTEMPTS_MAX {
        let mut target = Target::find(store.clone(), &source).await?;
        let tails = source.read_tails(network).await?;
        target.claim().await?;
        let (moment, hold) = Hold::take_moment(&mut source, tails, target.id()).await?;
        let original = Original::new(&source.store, &moment);
        let work = async {
            match select(stop.as_mut(), pin!(original.send(target, progress))).await {
                Either::Left(_) => Err(VolumeError::Interrupted),
                Either::Right((outcome, _)) => outcome,
            }
        };
        let outcome = match &hold {
            Some(hold) => hold.during(work).await,
            None => work.await,
        };
        sweep_after(&outcome, &store, None).await;
        // Without a pin, or after a long stall, the source's cleanup may have overtaken us.
        let is_missing =
            matches!(outcome, Err(VolumeError::Upkeep(UpkeepError::Read(ReadError::Missing(_)))));
        if !is_missing || source.refresh().await?.manifest == source.head.manifest {
            return outcome;
        }
    }
    Err(VolumeError::Busy)
}

/// The source at one moment.
struct Original<'a> {
    moment: &'a Moment,
    /// What is only in its lanes.
    changes: BTreeMap<Key, Option<Bytes>>,
    stored: Reader,
    segments: Reader,
}

impl<'a> Original<'a> {
    fn new(store: &Store, moment: &'a Moment) -> Self {
        let mut changes = BTreeMap::new();
        uncheckpointed(&moment.head, &moment.tails).for_each(|it| changes.extend(it.changes()));
        let (stored, segments) =
            (reader_of(store, &moment.head), moment.segments(store.host(), &moment.head));
        Self { moment, changes, stored, segments }
    }

    async fn compare(&self, reader: &Reader, index: &Manifest) -> Result<Difference, UpkeepError> {
        let ours = (&self.stored, &self.moment.head.manifest.runs[..]);
        Difference::between(ours, self.changes.clone(), (reader, &index.runs)).await
    }

    async fn send(&self, mut target: Target, show: OnProgress<'_>) -> Result<Copied, VolumeError> {
        let (witness, mut draft) = (target.reader(), target.draft());
        let (mut difference, mut progress) =
            (self.compare(&witness, &draft).await?, Progress::default());
        let mut has_changed = target.is_unfinished();
        while let Some(step) = difference.next(STEP_BYTES_MAX).await? {
            (has_changed, progress.bytes_total) = (true, progress.bytes_total + step.bytes);
        }
        let totals = difference.totals();
        progress.inodes = totals.inodes;
        if has_changed {
            show(progress);
            let upkeep = target.begin_epoch().await?;
            let holder_of = |object| match self.moment.tails.segments.contains_key(&object) {
                true => &self.segments,
                false => &self.stored,
            };
            difference = self.compare(&witness, &draft).await?;
            while let Some(step) =
                difference.next(progress.bytes_done.clamp(STEP_BYTES_MIN, STEP_BYTES_MAX)).await?
            {
                let advance = |bytes| {
                    progress.bytes_done += bytes;
                    show(progress);
                };
                let revision = upkeep.receive(draft, step, holder_of, &witness, advance).await?;
                draft = target.save(revision).await?;
            }
            if self.compare(&witness, &draft).await?.next(STEP_BYTES_MAX).await?.is_some() {
                return Err(VolumeError::Unfaithful("the index".into()));
            }
            (draft.totals.inodes, draft.totals.live_bytes) = (totals.inodes, totals.live_bytes);
            target.publish(draft, &self.moment.head, &upkeep).await?;
        }
        let needs_cleanup = target.needs_cleanup();
        Ok(Copied {
            inodes: totals.inodes,
            sent_bytes: progress.bytes_done,
            has_changed,
            needs_cleanup,
        })
    }
}
