//! What keeps the mounts of a destroyed volume away from the next one of the same name.
//!
//! A mount that was given up for dead may only be paused. When it wakes it finishes the write or
//! the deletion that it had begun, which is harmless only as long as no name is used twice. So
//! `destroy` leaves an empty object that says how many writers there were, and `create` counts on
//! from there.

use tarn_format::{ObjectId, WriterId};
use tarn_store::Listed;

/// Lanes start at slot 1, so nothing else reads or writes this one.
const SLOT: u64 = 0;

/// The object which says that the writers up to this one have been used.
pub(crate) fn of(writer: WriterId) -> ObjectId {
    ObjectId::Segment { writer, slot: SLOT }
}

/// The last writer that earlier volumes used, if they left word.
pub(crate) fn find(listing: &[Listed]) -> Option<WriterId> {
    let sealed = |listed: &Listed| match ObjectId::parse(&listed.key)? {
        ObjectId::Segment { writer, slot: SLOT } => Some(writer),
        _ => None,
    };
    listing.iter().filter_map(sealed).max()
}
