//! Telling whether two files are alike, whichever volumes they are in and however their bytes are laid out.

use bytes::Bytes;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tarn_format::{Attributes, Digest, Extent, Kind, RebuildableMark};

use crate::inode::Inode;
use crate::lineage::Common;
use crate::stored_view::StoredView;
use crate::{Problem, VolumeError, access_list};

/// A digest passes over the blocks that are all zeros, so a hole costs nothing.
const BLOCK_BYTES: usize = 4096;
const CHUNKS_AT_ONCE: usize = 8;

pub(crate) fn digest_of(value: &impl Serialize) -> Digest {
    blake3::hash(&postcard::to_stdvec(value).expect("it serialises")).into()
}

/// All that counts of an inode, apart from a file's bytes and a directory's names. Times do not count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub(crate) struct Shape {
    pub(crate) kind: Kind,
    pub(crate) mode: u16,
    pub(crate) uid: u32,
    pub(crate) gid: u32,
    /// A file's length, or a device's number.
    pub(crate) size: u64,
    pub(crate) target: Bytes,
    /// In order of name.
    pub(crate) xattrs: Vec<(Vec<u8>, Bytes)>,
}

impl Shape {
    pub(crate) fn of(inode: &Inode) -> Result<Self, VolumeError> {
        let unlinked = || damaged(inode, "has a name that it should not".into());
        let &Attributes { kind, mode, uid, gid, size, device, .. } =
            inode.linked().ok_or_else(unlinked)?;
        let size = match kind {
            Kind::File => size,
            Kind::CharacterDevice | Kind::BlockDevice => device.into(),
            _ => 0,
        };
        let xattrs = inode.xattrs.iter().filter(|(name, _)| is_copied(name)).cloned().collect();
        let target = inode.target.clone().unwrap_or_default();
        Ok(Self { kind, mode, uid, gid, size, target, xattrs })
    }

    /// Whether it is of a directory whose owner lacks some right to it, and so can neither move nor empty it.
    pub(crate) fn is_closed(&self) -> bool {
        self.kind == Kind::Directory && self.mode & 0o700 != 0o700
    }
}

/// Whether an extended attribute means anything in a copy of its inode. A mark names an inode of its own volume. A list
/// that an import once stored has had no force since, and may be stale.
pub(crate) fn is_copied(name: &[u8]) -> bool {
    RebuildableMark::from_xattr(name).is_none() && !access_list::is_unsupported(name)
}

fn damaged(inode: &Inode, why: String) -> VolumeError {
    VolumeError::Damaged(Problem::Inode(inode.ino, why))
}

/// Whether two files of one size are known to have the same bytes, without reading any.
pub(crate) fn share_chunks(one: &Inode, other: &Inode, common: Common) -> bool {
    one.extents == other.extents && one.extents.iter().all(|(_, it)| common.has_chunk(it.chunk))
}

/// Reads bytes only if the shapes are alike and the chunks are not.
pub(crate) async fn are_alike(
    [(one_view, one), (other_view, other)]: [(&StoredView, &Inode); 2],
    common: Common,
) -> Result<bool, VolumeError> {
    if Shape::of(one)? != Shape::of(other)? {
        return Ok(false);
    }
    if share_chunks(one, other, common) {
        return Ok(true);
    }
    let (one, other) = try_join(read_digest(one_view, one), read_digest(other_view, other)).await?;
    Ok(one == other)
}

/// The digest of a file's bytes.
pub(crate) async fn read_digest(view: &StoredView, file: &Inode) -> Result<Digest, VolumeError> {
    let read = async |&(end, Extent { length, chunk, skip }): &(u64, Extent)| {
        let broken = || damaged(file, format!("has a broken extent at {end}"));
        let located = file.chunks.get(&chunk).zip(end.checked_sub(length.into()));
        let (&place, start) = located.ok_or_else(broken)?;
        let content = view.chunk(chunk, place).await?;
        let bytes = content.get(skip as usize..skip as usize + length as usize);
        Ok::<_, VolumeError>((start, content.slice_ref(bytes.ok_or_else(broken)?)))
    };
    let mut pieces = stream::iter(&file.extents).map(read).buffered(CHUNKS_AT_ONCE);
    let mut digester = Digester::default();
    while let Some((start, bytes)) = pieces.try_next().await? {
        digester.add(start, &bytes);
    }
    Ok(digester.finish())
}

/// Gives the same digest wherever a file's bytes are cut, and whether its zeros are written or are holes.
#[derive(Default)]
pub(crate) struct Digester {
    hasher: blake3::Hasher,
    number: u64,
    block: Vec<u8>,
}

impl Digester {
    /// The pieces must come in order.
    pub(crate) fn add(&mut self, mut start: u64, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let number = start / BLOCK_BYTES as u64;
            if number != self.number {
                self.end_block();
                self.number = number;
            }
            self.block.resize((start % BLOCK_BYTES as u64) as usize, 0);
            let (within, rest) = bytes.split_at(bytes.len().min(BLOCK_BYTES - self.block.len()));
            self.block.extend_from_slice(within);
            (start, bytes) = (start + within.len() as u64, rest);
        }
    }

    pub(crate) fn finish(mut self) -> Digest {
        self.end_block();
        self.hasher.finalize().into()
    }

    fn end_block(&mut self) {
        if self.block.iter().any(|byte| *byte != 0) {
            self.block.resize(BLOCK_BYTES, 0);
            self.hasher.update(&self.number.to_le_bytes()).update(&self.block);
        }
        self.block.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn digest(pieces: &[(u64, &[u8])]) -> Digest {
        let mut digester = Digester::default();
        pieces.iter().for_each(|(start, bytes)| digester.add(*start, bytes));
        digester.finish()
    }

    #[test]
    fn a_digest_depends_on_the_bytes_and_their_offsets_alone() {
        let whole = [&[0; 4095][..], b"abc", &[0; 9000], b"d", &[0; 5000]].concat();
        let sparse = digest(&[(4095, b"a"), (4096, b"bc"), (13098, b"d")]);
        assert_eq!(digest(&[(0, &whole)]), sparse);
        assert_ne!(digest(&[(4095, b"abc"), (13098 + 4096, b"d")]), sparse);
        assert_ne!(digest(&[(4095, b"abc"), (13099, b"d")]), sparse);
    }
}
