//! Waiting out the read-only mounts of a volume that was paused, or deserted by its steward.
//!
//! They cannot record that they exist, so nobody can alert them. Their kernels keep pages for the term of a read
//! lease from their last look at the old head (`mount/polling.rs`). By its end each has joined, or has taken those
//! pages away. Until then, no change to a file that they could have open counts as announced.
//!
//! Most volumes have no such mounts, and their heads say so ([`NoPolling`]). See `journal/first-save.md`.

use tarn_format::{Ino, NoPolling, WriterId};
use tarn_host::Moment;

use super::Steward;
use crate::election::Claim;
use crate::message::ToMount;
use crate::timing::{DESERTION, DRIFT, READ_LEASE, RESPITE};

pub(super) struct UnknownReaders {
    /// Files older than this writer may be open on such a mount.
    first_new_writer: Option<WriterId>,
    until: Moment,
}

impl UnknownReaders {
    /// `now` is after the paused head was replaced.
    pub(super) fn new(now: Moment, claim: Claim) -> Self {
        Self::of_files_before(claim.first_new_writer, now)
    }

    fn of_files_before(first_new_writer: Option<WriterId>, now: Moment) -> Self {
        Self { first_new_writer, until: now + READ_LEASE + DRIFT }
    }

    /// The first writer of whose files they cannot have pages, unless they have none at all.
    pub(super) fn first_new_writer(&self) -> Option<WriterId> {
        self.first_new_writer
    }

    pub(super) fn may_have_any_of(&self, files: &[Ino]) -> bool {
        self.first_new_writer
            .is_some_and(|first| files.iter().any(|file| file.is_older_than(first)))
    }

    /// Returns whether the wait has just ended.
    pub(super) fn advance(&mut self, now: Moment) -> bool {
        self.first_new_writer.take_if(|_| now >= self.until).is_some()
    }
}

/// The volume's [`tarn_format::Head::no_polling`].
pub(super) struct PollingSetting {
    /// As the next head will have it.
    pub(super) next: Option<NoPolling>,
    /// Since when every head has been known to allow no polling.
    begun_at: Option<Moment>,
}

impl PollingSetting {
    pub(super) fn new(stored: Option<NoPolling>) -> Self {
        Self { next: stored, begun_at: None }
    }
}

impl Steward {
    pub(super) fn allow_polling(&mut self, is_allowed: bool) {
        if is_allowed != self.polling.next.is_none() {
            self.polling = PollingSetting::new((!is_allowed).then_some(NoPolling::Begun));
            self.renewal.record_promptly();
        }
    }

    /// Settles the setting once the last term that a look can have given is over. A successor then needs no wait,
    /// however soon it comes.
    pub(super) fn advance_polling_setting(&mut self) {
        let has_begun =
            [self.polling.next, self.renewal.head().no_polling] == [Some(NoPolling::Begun); 2];
        if !has_begun {
            self.polling.begun_at = None;
        // A swap that is out may be one that allows polling.
        } else if !self.renewal.is_in_flight()
            && self.now >= *self.polling.begun_at.get_or_insert(self.now) + READ_LEASE + DRIFT
        {
            self.polling.next = Some(NoPolling::Settled);
            self.renewal.record_promptly();
        }
    }

    /// Begins the wait, if the head that has just been replaced stood for so long that a read-only mount may have let
    /// pages rest on it. Call it before the swap gives any read lease.
    pub(super) fn allow_for_polling(&mut self) {
        let has_stood = self.now - self.renewal.renewed_at() > DESERTION - RESPITE;
        if has_stood && self.renewal.head().may_have_unknown_readers() {
            let first_new_writer = Some(self.next_writer);
            self.unknown_readers = UnknownReaders::of_files_before(first_new_writer, self.now);
            self.peers.broadcast(&ToMount::UnknownReaders { first_new_writer });
        }
    }
}
