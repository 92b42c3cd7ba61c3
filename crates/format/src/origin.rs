//! What a volume that `tarn copy` made remembers, so that the command can be run again.

use minicbor::{Decode, Encode};

use crate::{Epoch, ForkId, Manifest};

/// The part of a head that only a copy has. Nothing is ever read from its source.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Origin {
    /// The URL of the source. A snapshot or a point counts as its volume.
    #[n(0)] pub url: String,
    /// Its fork id.
    #[n(1)] pub id: ForkId,
    /// The number of the copy's own point that the last run left. Any change to its tree raises that.
    #[n(2)] pub point: u64,
    /// The index that an unfinished run has made, which need not be a tree. It counts only while the head has this
    /// epoch, since a later steward takes its objects for leaks.
    #[n(3)] pub draft: Option<(Epoch, Manifest)>,
}
