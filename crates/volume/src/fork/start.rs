//! What a merge needs to know of a fork's start, beyond its pin: all that was only in the parent's lanes.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use tarn_format::{Digest, Key};

use crate::content::{digest_of, read_digest};
use crate::inode::Inode;
use crate::lookup::{LOOKUPS_AT_ONCE, Lookup};
use crate::stored_view::StoredView;

/// A fork must not take longer the larger its parent's files are.
const DIGESTED_BYTES_MAX: u64 = 64 << 20;

/// The digests of the extents and of the bytes of each file that has such `changes`, since both sides may drop its chunks.
///
/// The smallest come first. One that is left out, or cannot be read, costs at most a false conflict.
pub(super) async fn digests(
    view: &StoredView,
    changes: &BTreeMap<Key, Option<Bytes>>,
) -> Vec<(Digest, Digest)> {
    let lookup = Lookup::new(view.reader.clone(), &view.head.manifest.runs, changes.clone());
    let written = changes.iter().filter(|(key, value)| {
        value.is_some() && key.part().is_some_and(|part| part.extent().is_some())
    });
    let written = BTreeSet::from_iter(written.map(|(key, _)| key.ino()));
    let files = Vec::from_iter(written.into_iter().map(|ino| lookup.bare(ino).boxed()));
    let files: Vec<_> = stream::iter(files).buffered(LOOKUPS_AT_ONCE).collect().await;
    let files = files.iter().flatten().filter(|it| it.is_file() && it.linked().is_some());
    let mut files = Vec::from_iter(
        files.map(|it| (it.extents.iter().map(|(_, it)| u64::from(it.length)).sum::<u64>(), it)),
    );
    files.sort_by_key(|(bytes, _)| *bytes);
    let mut total = 0;
    files.retain(|(bytes, _)| {
        total += bytes;
        total <= DIGESTED_BYTES_MAX
    });
    // Boxed, they keep the compiler from doubting that a fork can be sent to another thread.
    let digests = Vec::from_iter(files.into_iter().map(|(_, file)| digest(view, file).boxed()));
    let digests: Vec<_> = stream::iter(digests).buffered(LOOKUPS_AT_ONCE).collect().await;
    digests.into_iter().flatten().collect()
}

async fn digest(view: &StoredView, file: &Inode) -> Option<(Digest, Digest)> {
    Some((digest_of(&file.extents), read_digest(view, file).await.ok()?))
}
