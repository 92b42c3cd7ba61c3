//! Finding a state that a volume really had, while its mounts may be committing.
//!
//! The lanes give one if no more than one of them moves while they are read. Otherwise the next dated index does.

use std::time::Duration;

use tarn_format::{Head, ObjectId};
use tarn_store::{Object, Store};
use tarn_upkeep::Tails;
use tokio::time::sleep;

use crate::VolumeError;
use crate::head::{check_same_volume, read_head};

/// With the looks between them, they outlast several points, and a change of steward.
const ATTEMPTS_MAX: usize = 40;
const LOOKS_MAX: usize = 10;
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// A busy volume has up to 160 slots that are not yet checkpointed.
const SEGMENTS_AT_ONCE: usize = 64;

/// The segments that were in the lanes at some time, and not in the index.
///
/// A slot that the listing lacks had either not been confirmed, or been deleted after a checkpoint.
pub(crate) struct Listed(pub(crate) Vec<ObjectId>);

impl Listed {
    pub(crate) async fn now(store: &Store, head: &Head) -> Result<Self, VolumeError> {
        let listing = store.list(ObjectId::LANES, None).await?;
        let listed = listing.iter().filter_map(|listed| ObjectId::parse(&listed.key));
        Ok(Self(listed.filter(|segment| head.is_in_tail(*segment)).collect()))
    }

    /// Whether the index of `head`, which was read later, is of a moment since then.
    pub(crate) fn are_in(&self, head: &Head) -> bool {
        head.is_dated() && !self.0.iter().any(|segment| head.is_in_tail(*segment))
    }
}

/// What a volume held at one moment, unless the tails have flaws.
pub(crate) struct Found {
    pub(crate) head: Head,
    pub(crate) tails: Tails,
    /// The head as it was last read, with which the tails make a moment too.
    pub(crate) last: Object,
}

/// Finds a moment since `head` was read.
pub(crate) async fn find(store: &Store, mut head: Head) -> Result<Found, VolumeError> {
    let mut listed = None;
    for attempt in 0..ATTEMPTS_MAX {
        let mut tails = Tails::of(&head).reading_at_once(SEGMENTS_AT_ONCE);
        let is_moment = tails.find_moment(store).await?;
        let (later, last) = read_after(store, &head).await?;
        if is_moment && tails.are_whole(&later) && tails.suit(&later) {
            return Ok(Found { head, tails, last });
        }
        head = later;
        let listed = match &mut listed {
            Some(listed) => listed,
            none => none.insert(Listed::now(store, &head).await?),
        };
        for _ in 0..attempt.min(LOOKS_MAX) {
            sleep(LOOK_INTERVAL).await;
            let last;
            (head, last) = read_after(store, &head).await?;
            if listed.are_in(&head) {
                return Ok(Found { tails: Tails::of(&head), head, last });
            }
        }
    }
    Err(VolumeError::Busy)
}

async fn read_after(store: &Store, earlier: &Head) -> Result<(Head, Object), VolumeError> {
    let stored = read_head(store).await?.ok_or(VolumeError::Missing)?;
    let head = Head::decode(&stored.bytes)?;
    check_same_volume(earlier, &head).map(|()| (head, stored))
}
