//! Waiting out the read-only mounts of a volume that was paused, or deserted by its steward.
//!
//! They cannot record that they exist, so nobody can alert them. Their kernels keep pages for the term of a read
//! lease from their last look at the old head (`mount/polling.rs`). By its end each has joined, or has taken those
//! pages away. Until then, no change to a file that they could have open counts as announced.

use tarn_format::{Ino, WriterId};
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

impl Steward {
    /// Begins the wait, if the head that has just been replaced stood for so long that a read-only mount may have let
    /// pages rest on it. Call it before the swap gives any read lease.
    pub(super) fn allow_for_polling(&mut self) {
        if self.now - self.renewal.renewed_at() > DESERTION - RESPITE {
            let first_new_writer = Some(self.next_writer);
            self.unknown_readers = UnknownReaders::of_files_before(first_new_writer, self.now);
            self.peers.broadcast(&ToMount::UnknownReaders { first_new_writer });
        }
    }
}
