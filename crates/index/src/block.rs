//! Blocks: a few hundred sorted entries, each a key with a value or a tombstone.
//!
//! A block is stored as three columns, because like compresses best next to like: the lengths,
//! the ends of the keys (what each does not share with the one before), and the values.

use bytes::Bytes;
use tarn_format::Damaged;
use tarn_format::frame::CONTENT_BYTES_MAX;

const MALFORMED: Damaged = Damaged("an index block does not decode");

/// The length of the shared prefix, of the rest of the key, and of the value if there is one.
type Lengths = (u32, u32, Option<u32>);

/// A block being filled.
#[derive(Default)]
pub(crate) struct BlockBuilder {
    lengths: Vec<Lengths>,
    suffixes: Vec<u8>,
    values: Vec<u8>,
    last_key: Vec<u8>,
}

impl BlockBuilder {
    pub(crate) fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        let shared = self.last_key.iter().zip(key).take_while(|(old, new)| old == new).count();
        let suffix = &key[shared..];
        self.lengths.push((shared as u32, suffix.len() as u32, value.map(|v| v.len() as u32)));
        self.suffixes.extend_from_slice(suffix);
        self.values.extend_from_slice(value.unwrap_or_default());
        self.last_key.truncate(shared);
        self.last_key.extend_from_slice(suffix);
    }

    pub(crate) fn last_key(&self) -> &[u8] {
        &self.last_key
    }

    /// About the length of what `finish` returns.
    pub(crate) fn size(&self) -> usize {
        4 * self.lengths.len() + self.suffixes.len() + self.values.len()
    }

    pub(crate) fn finish(&self) -> Vec<u8> {
        // Serde would copy a `Vec<u8>` one byte at a time. A string is its length, then its bytes.
        let append = |block: Vec<u8>, column: &Vec<u8>| {
            let mut block = postcard::to_extend(&column.len(), block)?;
            block.extend_from_slice(column);
            Ok(block)
        };
        postcard::to_stdvec(&self.lengths)
            .and_then(|block| [&self.suffixes, &self.values].into_iter().try_fold(block, append))
            .expect("a block serialises")
    }
}

/// A decoded block, never empty. Its keys are whole again, so a lookup is a plain binary search.
pub(crate) struct Block {
    keys: Vec<u8>,
    values: Bytes,
    /// Where each entry starts, and then where the last one ends.
    starts: Vec<Start>,
    tombstones: Vec<bool>,
}

#[derive(Clone, Copy, Default)]
struct Start {
    key: u32,
    value: u32,
}

impl Block {
    pub(crate) fn decode(content: &[u8]) -> Result<Self, Damaged> {
        let (lengths, mut suffixes, values): (Vec<Lengths>, &[u8], &[u8]) =
            postcard::from_bytes(content).map_err(|_| MALFORMED)?;
        let (key_bytes, value_bytes) =
            lengths.iter().fold((0, 0), |(keys, values), &(shared, rest, value)| {
                (keys + shared as usize + rest as usize, values + value.unwrap_or(0) as usize)
            });
        if lengths.is_empty() || key_bytes > CONTENT_BYTES_MAX || value_bytes != values.len() {
            return Err(MALFORMED);
        }

        let mut keys = Vec::with_capacity(key_bytes);
        let mut starts = Vec::with_capacity(lengths.len() + 1);
        let (mut previous, mut next) = (0, Start::default());
        for &(shared, rest, value) in &lengths {
            let suffix = suffixes.split_off(..rest as usize).ok_or(MALFORMED)?;
            let shared_end = previous + shared as usize;
            if suffix <= keys.get(shared_end..).ok_or(MALFORMED)? {
                return Err(Damaged("an index block is out of order"));
            }
            keys.extend_from_within(previous..shared_end);
            keys.extend_from_slice(suffix);
            starts.push(next);
            previous = next.key as usize;
            next = Start { key: keys.len() as u32, value: next.value + value.unwrap_or(0) };
        }
        starts.push(next);
        let tombstones = lengths.iter().map(|(_, _, value)| value.is_none()).collect();
        Ok(Self { keys, values: Bytes::copy_from_slice(values), starts, tombstones })
    }

    pub(crate) fn len(&self) -> usize {
        self.tombstones.len()
    }

    pub(crate) fn key(&self, position: usize) -> &[u8] {
        &self.keys[self.starts[position].key as usize..self.starts[position + 1].key as usize]
    }

    /// The value at `position`, or `None` for a tombstone.
    pub(crate) fn value(&self, position: usize) -> Option<Bytes> {
        let range = self.starts[position].value as usize..self.starts[position + 1].value as usize;
        (!self.tombstones[position]).then(|| self.values.slice(range))
    }

    /// The position of the first key that is not below `key`, which may be `len()`.
    pub(crate) fn seek(&self, key: &[u8]) -> usize {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            if is_below(self.key(middle), key) { low = middle + 1 } else { high = middle }
        }
        low
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.keys.len() + self.values.len() + self.len() * (size_of::<Start>() + 1)
    }
}

/// The order of the bytes. Most comparisons end at the inode or the tag, with no call to `memcmp`.
#[inline]
fn is_below(left: &[u8], right: &[u8]) -> bool {
    let start = |key: &[u8]| {
        key.split_first_chunk().map(|(ino, rest)| (u64::from_be_bytes(*ino), rest.first().copied()))
    };
    match (start(left), start(right)) {
        (Some(ours), Some(theirs)) if ours != theirs => ours < theirs,
        _ => left < right,
    }
}
