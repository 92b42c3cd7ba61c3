//! Reading a few inodes of a stored view, without a pass over its index.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tarn_chunks::{ReadError, Reader};
use tarn_format::{Ino, Key, KeyRange, Part, Run};
use tarn_index::Index;

use crate::inode::Inode;
use crate::stored_view::StoredView;
use crate::{Problem, VolumeError};

const PAGE_KEYS: usize = 8192;
/// How many lookups a job has under way.
pub(crate) const LOOKUPS_AT_ONCE: usize = 64;

/// Does `work` on many items at once, and gives the results in the items' order.
pub(crate) async fn each<I, T, E, F: Future<Output = Result<T, E>>>(
    items: impl IntoIterator<Item = I>,
    work: impl FnMut(I) -> F,
) -> Result<Vec<T>, E> {
    let numbered = items.into_iter().map(work).enumerate();
    let done = stream::iter(numbered).map(async |(number, it)| it.await.map(|it| (number, it)));
    let mut done: Vec<_> = done.buffer_unordered(LOOKUPS_AT_ONCE).try_collect().await?;
    done.sort_unstable_by_key(|(number, _)| *number);
    Ok(done.into_iter().map(|(_, it)| it).collect())
}

pub(crate) struct Lookup {
    index: Index,
    /// What is only in the lanes.
    pub(crate) changes: BTreeMap<Key, Option<Bytes>>,
}

impl Lookup {
    pub(crate) fn of(view: &StoredView) -> Self {
        Self::new(view.reader.clone(), &view.head.manifest.runs, view.changes())
    }

    pub(crate) fn new(reader: Reader, runs: &[Run], changes: BTreeMap<Key, Option<Bytes>>) -> Self {
        Self { index: Index::new(reader, runs), changes }
    }

    /// Another state of the same volume, which shares this one's cache.
    pub(crate) fn with_runs(&self, runs: &[Run], changes: BTreeMap<Key, Option<Bytes>>) -> Self {
        Self { index: self.index.with_runs(runs), changes }
    }

    /// The live keys of the first stretch of `range`, and where that stretch ends.
    pub(crate) async fn page(
        &self,
        range: &KeyRange,
    ) -> Result<(BTreeMap<Key, Bytes>, Key), ReadError> {
        let mut loaded = Vec::new();
        let found = loop {
            match self.index.scan(range, PAGE_KEYS) {
                Ok(found) => break found,
                Err(miss) => loaded.push(self.index.load(miss).await?),
            }
        };
        let end = found.get(PAGE_KEYS - 1).map_or(range.end.clone(), |(key, _)| key.successor());
        let mut page = BTreeMap::from_iter(found);
        for (key, value) in self.changes.range(&range.start..&end) {
            match value {
                Some(value) => page.insert(key.clone(), value.clone()),
                None => page.remove(key),
            };
        }
        Ok((page, end))
    }

    pub(crate) async fn inode(&self, ino: Ino) -> Result<Inode, VolumeError> {
        self.decode(Key::all_of(ino)).await
    }

    /// All of an inode but a directory's names.
    pub(crate) async fn bare(&self, ino: Ino) -> Result<Inode, VolumeError> {
        self.decode(Key::first_of(ino)..Key::new(ino, Part::Entry(b""))).await
    }

    /// Only an inode's attributes, tallies and extended attributes.
    pub(crate) async fn outline(&self, ino: Ino) -> Result<Inode, VolumeError> {
        self.decode(Key::first_of(ino)..Key::new(ino, Part::Generation)).await
    }

    async fn decode(&self, mut range: KeyRange) -> Result<Inode, VolumeError> {
        let mut inode = Inode::new(range.start.ino());
        while !range.is_empty() {
            let (page, end) = self.page(&range).await?;
            for (key, value) in page {
                inode
                    .add(&key, value)
                    .map_err(|_| VolumeError::Damaged(Problem::Undecodable(key)))?;
            }
            range.start = end;
        }
        Ok(inode)
    }
}
