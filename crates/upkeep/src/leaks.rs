//! Objects that a crash left behind.
//!
//! That the head does not mention an object proves nothing: its commit may be on its way. An
//! object is a leak only if whoever made it can never commit anything again.

use std::collections::BTreeSet;

use tarn_format::{Epoch, Head, ObjectId, WriterId};
use tarn_store::Listed;

/// Whether no later head than `head` can start to use `object`, which is `size` bytes long.
///
/// A seal never qualifies, since deleting it would let its writer carry on.
fn is_beyond_commit(head: &Head, object: ObjectId, size: u64) -> bool {
    // A writer leaves the head only once its lane has ended and is checkpointed, and never returns.
    let is_gone = |writer: WriterId| writer < head.next_writer && head.member(writer).is_none();
    match object {
        ObjectId::Segment { writer, .. } => size > 0 && is_gone(writer),
        ObjectId::Pack { writer, .. } => is_gone(writer),
        // An earlier steward's swaps all fail. Epoch 0's only write is the first head.
        ObjectId::Repack { epoch, .. }
        | ObjectId::Run { epoch, .. }
        | ObjectId::Archive { epoch, .. }
        | ObjectId::Hint { epoch, .. } => epoch < head.epoch.max(Epoch(1)),
    }
}

/// The listed objects that `head` does not use and that nothing ever will, with their sizes, given which objects
/// its index keeps chunks in or its history retains, and which ones its own steward has `abandoned`.
pub fn find_leaks(
    head: &Head,
    listing: &[Listed],
    is_kept: impl Fn(&ObjectId) -> bool,
    abandoned: &BTreeSet<ObjectId>,
) -> Vec<(ObjectId, u64)> {
    let manifest = &head.manifest;
    let frames = manifest.runs.iter().map(|run| run.contents).chain(manifest.hint);
    let archive = head.history.as_ref().and_then(|history| history.archive);
    let known: BTreeSet<_> =
        frames.map(|place| place.object).chain(archive).chain(head.garbage.iter()).collect();
    let leak = |listed: &Listed| {
        let object = ObjectId::parse(&listed.key)?;
        let unused = !known.contains(&object) && !is_kept(&object);
        let hopeless = abandoned.contains(&object) || is_beyond_commit(head, object, listed.size);
        (unused && hopeless).then_some((object, listed.size))
    };
    listing.iter().filter_map(leak).collect()
}
