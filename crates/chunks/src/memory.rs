//! The spans in memory, and where objects end.

use bytes::Bytes;
use hashlink::LruCache;
use tarn_format::ObjectId;

use crate::lru::Lru;
use crate::span::{Span, is_last};

const ENDS_MAX: usize = 4096;

pub(crate) struct Memory {
    spans: Lru<Span>,
    /// The index from which an object's spans are empty. Nothing says how long a pack is, so
    /// without this every mount's read-ahead would keep asking the store for what is not there.
    ends: LruCache<ObjectId, u64>,
}

impl Memory {
    pub(crate) fn new(bytes_max: u64) -> Self {
        Self { spans: Lru::new(bytes_max), ends: LruCache::new(ENDS_MAX) }
    }

    pub(crate) fn get(&mut self, span: Span) -> Option<Bytes> {
        if self.is_past_end(span) { Some(Bytes::new()) } else { self.spans.get(&span) }
    }

    pub(crate) fn clear(&mut self) {
        self.spans.clear();
    }

    pub(crate) fn demote(&mut self, span: Span) {
        self.spans.demote(&span);
    }

    pub(crate) fn remove(&mut self, span: Span) {
        self.spans.remove(&span);
    }

    /// Looks without counting it as a use.
    pub(crate) fn has(&self, span: Span) -> bool {
        self.spans.peek(&span).is_some() || self.is_past_end(span)
    }

    pub(crate) fn insert(&mut self, span: Span, bytes: Bytes) {
        if bytes.is_empty() {
            if !self.is_past_end(span) {
                self.ends.insert(span.object, span.index);
            }
            return;
        }
        if is_last(&bytes) {
            self.ends.insert(span.object, span.index + 1);
        } else if self.is_past_end(span) {
            // The end came from a peer or a disk that was wrong.
            self.ends.remove(&span.object);
        }
        self.spans.insert(span, bytes);
    }

    fn is_past_end(&self, span: Span) -> bool {
        self.ends.peek(&span.object).is_some_and(|end| span.index >= *end)
    }
}
