//! Waiting out the read-only mounts of a volume that was paused, or whose steward was.
//!
//! They cannot record that they exist, so nobody can alert them. Their kernels keep pages for the term of a read
//! lease from their last look at the old head (`mount/polling.rs`). By its end each has joined, or has taken those
//! pages away. Until then, no change to a file that they could have open counts as announced.

use tarn_format::{Ino, WriterId};
use tarn_host::Moment;

use super::Steward;
use crate::election::Claim;
use crate::message::ToMount;
use crate::timing::{DRIFT, FLUSH, READ_LEASE};

pub(super) struct UnknownReaders {
    /// Files older than this writer may be open on such a mount.
    first_new_writer: Option<WriterId>,
    until: Moment,
    /// Whether it was the steward that was paused, which may have held other writers up.
    follows_stall: bool,
}

impl UnknownReaders {
    /// `now` is after the paused head was replaced.
    pub(super) fn new(now: Moment, claim: Claim) -> Self {
        Self::of_files_before(claim.first_new_writer, now)
    }

    fn of_files_before(first_new_writer: Option<WriterId>, now: Moment) -> Self {
        Self { first_new_writer, until: now + READ_LEASE + DRIFT, follows_stall: false }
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
    /// Begins the wait, if the head that has just been replaced stood through a stall of this steward's for so long
    /// that a read-only mount may have taken to polling. Call it before the swap gives any read lease.
    ///
    /// Another writer that is at work has been held up by the stall already, and is not made to wait again.
    pub(super) fn allow_for_polling(&mut self) {
        let stood_since = self.renewal.renewed_at();
        if self.stalled_until > stood_since
            && self.now - stood_since > READ_LEASE + FLUSH - DRIFT
            && !self.peers.rivals(self.succession).any(|peer| peer.is_in_use())
        {
            let first_new_writer = Some(self.next_writer);
            self.unknown_readers = UnknownReaders::of_files_before(first_new_writer, self.now);
            self.unknown_readers.follows_stall = true;
            self.peers.broadcast(&ToMount::UnknownReaders { first_new_writer });
        }
    }

    /// Ends such a wait if `writer`, which has just joined again, is at work. It could not say so without a link.
    pub(super) fn spare_a_busy_writer(&mut self, writer: WriterId) {
        let mut rivals = self.peers.rivals(self.succession);
        if self.unknown_readers.follows_stall
            && rivals.any(|peer| peer.record.writer == writer && peer.is_in_use())
        {
            self.unknown_readers.until = self.now;
        }
    }
}
