//! Changes that are not yet part of a closed batch.

use std::collections::BTreeMap;

use bytes::Bytes;
use tarn_format::{Attributes, InlineChunk, Ino, Key, Value};

use super::tokens::Right;

/// What one or more operations change.
#[derive(Clone, Default)]
pub(super) struct Record {
    pub(super) changes: BTreeMap<Key, Option<Bytes>>,
    pub(super) chunks: Vec<(InlineChunk, Bytes)>,
    pub(super) freed_bytes: u64,
    /// The files whose modification time stands for the moment of this change.
    pub(super) dated: Vec<Ino>,
    /// The token under which this change was made.
    pub(super) token: Option<(Ino, Right)>,
}

impl Record {
    /// The bytes of its chunks' frames.
    pub(super) fn chunk_bytes(&self) -> usize {
        self.chunks.iter().map(|(_, frame)| frame.len()).sum()
    }

    /// Edits the attributes that this gives `ino`, if it gives it any.
    pub(super) fn edit_attributes(&mut self, ino: Ino, edit: impl FnOnce(&mut Attributes)) {
        if let Some(Some(bytes)) = self.changes.get_mut(&Key::first_of(ino))
            && let Ok(mut attributes) = Attributes::decode(bytes)
        {
            edit(&mut attributes);
            *bytes = attributes.encode();
        }
    }

    /// Roughly the bytes of its keys and values.
    pub(super) fn metadata_bytes(&self) -> usize {
        let size = |(key, value): (&Key, &Option<Bytes>)| {
            key.as_bytes().len() + value.as_ref().map_or(0, Bytes::len)
        };
        self.changes.iter().map(size).sum()
    }
}
