//! All that the index says about one inode, decoded.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tarn_chunks::ReadError;
use tarn_format::{
    Attributes, ChunkId, Damaged, Entry, Extent, FileLock, Ino, Key, Kind, ObjectId, Part, Place,
    Tally, UnsavedMark, Value,
};
use tarn_index::Merge;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Inode {
    pub(crate) ino: Ino,
    pub(crate) attributes: Option<Attributes>,
    pub(crate) tallies: Vec<Tally>,
    pub(crate) xattrs: Vec<(Vec<u8>, Bytes)>,
    generation: u64,
    /// Those of that generation, each with the offset at which it ends.
    pub(crate) extents: Vec<(u64, Extent)>,
    pub(crate) chunks: BTreeMap<ChunkId, Place>,
    pub(crate) marks: Vec<UnsavedMark>,
    pub(crate) target: Option<Bytes>,
    pub(crate) entries: Vec<(Vec<u8>, Entry)>,
    /// Inode 0 only: each pack with its size.
    pub(crate) packs: Vec<(ObjectId, u64)>,
    #[serde(skip)]
    pub(crate) undecodable: Vec<Key>,
}

impl Inode {
    pub(crate) fn new(ino: Ino) -> Self {
        Self { ino, ..Self::default() }
    }

    /// Its attributes, unless it is an orphan.
    pub(crate) fn linked(&self) -> Option<&Attributes> {
        self.attributes.as_ref().filter(|attributes| attributes.links > 0)
    }

    pub(crate) fn is_file(&self) -> bool {
        self.linked().is_some_and(|attributes| attributes.kind == Kind::File)
    }

    pub(crate) fn is_directory(&self) -> bool {
        self.linked().is_some_and(|attributes| attributes.kind == Kind::Directory)
    }

    /// Its size without its holes.
    pub(crate) fn stored_bytes(&self) -> u64 {
        self.extents.iter().map(|(_, extent)| u64::from(extent.length)).sum()
    }

    pub(crate) fn add(&mut self, key: &Key, value: Bytes) -> Result<(), Damaged> {
        match key.part().ok_or(Damaged("the key is of no known kind"))? {
            Part::Attributes => self.attributes = Some(Value::decode(&value)?),
            Part::Tally(_) => self.tallies.push(Value::decode(&value)?),
            Part::Xattr(name) => self.xattrs.push((name.to_vec(), value)),
            Part::Generation => self.generation = Value::decode(&value)?,
            Part::Extent(end) => self.add_extent(0, end, &value)?,
            Part::LaterExtent(generation, end) => self.add_extent(generation, end, &value)?,
            Part::Chunk(id) => drop(self.chunks.insert(id, Value::decode(&value)?)),
            Part::Target => self.target = Some(value),
            Part::Locks => drop(Vec::<FileLock>::decode(&value)?),
            Part::Unsaved => self.marks = Value::decode(&value)?,
            Part::Entry(name) if is_file_name(name) => {
                self.entries.push((name.to_vec(), Value::decode(&value)?));
            }
            Part::Entry(_) => return Err(Damaged("no file can have that name")),
            Part::Pack(object) => self.packs.push((object, Value::decode(&value)?)),
        }
        Ok(())
    }

    fn add_extent(&mut self, generation: u64, end: u64, value: &[u8]) -> Result<(), Damaged> {
        if generation == self.generation {
            self.extents.push((end, Value::decode(value)?));
        }
        Ok(())
    }
}

/// A name that fails this could lead an export out of its directory.
fn is_file_name(name: &[u8]) -> bool {
    !matches!(name, b"" | b"." | b"..") && !name.contains(&b'/') && !name.contains(&0)
}

/// The inodes of an index, one at a time.
pub(crate) struct Inodes {
    merge: Merge,
    ahead: Option<(Key, Bytes)>,
}

impl Inodes {
    pub(crate) async fn new(mut merge: Merge) -> Result<Self, ReadError> {
        Ok(Self { ahead: merge.next_live().await?, merge })
    }

    pub(crate) async fn next(&mut self) -> Result<Option<Inode>, ReadError> {
        let Some((first, _)) = &self.ahead else { return Ok(None) };
        let mut inode = Inode::new(first.ino());
        while let Some((key, value)) = self.ahead.take_if(|(key, _)| key.ino() == inode.ino) {
            if inode.add(&key, value).is_err() {
                inode.undecodable.push(key);
            }
            self.ahead = self.merge.next_live().await?;
        }
        Ok(Some(inode))
    }
}
