//! What a merge needs to know of a fork's start, beyond its pin: all that was only in the parent's lanes.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tarn_format::{Digest, Key};

use crate::content::{digest_of, read_digest};
use crate::lookup::{Lookup, each};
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
    let files = each(written, |ino| lookup.bare(ino)).await.unwrap_or_default();
    let files = files.iter().filter(|it| it.is_file() && it.linked().is_some());
    let mut files = Vec::from_iter(
        files.map(|it| (it.extents.iter().map(|(_, it)| u64::from(it.length)).sum::<u64>(), it)),
    );
    files.sort_by_key(|(bytes, _)| *bytes);
    let mut total = 0;
    files.retain(|(bytes, _)| {
        total += bytes;
        total <= DIGESTED_BYTES_MAX
    });
    let digests = each(files, async |(_, file)| {
        let bytes = read_digest(view, file).await.ok();
        Ok::<_, ()>(bytes.map(|bytes| (digest_of(&file.extents), bytes)))
    });
    digests.await.into_iter().flatten().flatten().collect()
}
