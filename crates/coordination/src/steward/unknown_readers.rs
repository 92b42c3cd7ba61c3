//! Waiting out the read-only mounts of a volume that was paused.
//!
//! They cannot record that they exist, so nobody can alert them. Their kernels keep pages for the term of a read
//! lease from their last look at the paused head (`mount/polling.rs`). By its end each has joined, or has taken those
//! pages away. Until then, no change to a file that they could have open counts as announced.

use tarn_format::Ino;
use tarn_host::Moment;

use crate::election::Claim;
use crate::timing::{DRIFT, READ_LEASE};

pub(super) struct UnknownReaders {
    /// The files before this one may be open on such a mount.
    first_new_file: Option<Ino>,
    until: Moment,
}

impl UnknownReaders {
    /// `now` is after the paused head was replaced.
    pub(super) fn new(now: Moment, claim: Claim) -> Self {
        Self { first_new_file: claim.first_new_file, until: now + READ_LEASE + DRIFT }
    }

    /// The first file that they cannot have pages of, unless they have none at all.
    pub(super) fn first_new_file(&self) -> Option<Ino> {
        self.first_new_file
    }

    pub(super) fn may_have_any_of(&self, files: &[Ino]) -> bool {
        self.first_new_file.is_some_and(|first| files.iter().any(|file| *file < first))
    }

    /// Returns whether the wait has just ended.
    pub(super) fn advance(&mut self, now: Moment) -> bool {
        self.first_new_file.take_if(|_| now >= self.until).is_some()
    }
}
