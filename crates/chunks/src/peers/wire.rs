//! The messages on a bulk link. The side that dialled asks, and the other replies in any order.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tarn_format::tagged;

use crate::span::{SPAN_BYTES, STRIPE_SPANS, Stretch};

/// The most requests that a link may have unanswered.
pub(crate) const REQUESTS_MAX: usize = 128;
/// How often [`Reply::Queueing`] is said while it holds.
pub(crate) const QUEUEING_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Request {
    #[n(0)] pub(crate) number: u64,
    #[n(1)] pub(crate) stretch: Stretch,
    /// Whether a program is blocked on it.
    #[n(2)] pub(crate) is_urgent: bool,
    /// Which of the object's bytes are wanted, if not all of `stretch`. With none, it is only fetched.
    #[n(3)] pub(crate) excerpt: Option<Range<u64>>,
}

#[derive(Encode, Decode)]
#[cbor(flat)]
#[rustfmt::skip]
pub(crate) enum Reply {
    /// It will take a while. This tells a peer that is waiting for the store from a dead one.
    #[n(0)] Fetching,
    /// The rest of the message is the bytes for this request.
    #[n(1)] Found(#[n(0)] u64),
    /// This request failed. The asker must hear why from the store itself.
    #[n(2)] Failed(#[n(0)] u64),
    /// The store is slow but is answering, so the asker would only be joining the same queue.
    #[n(3)] Queueing,
    /// No program is waiting for this request, and the store has no room for such.
    #[n(4)] Declined(#[n(0)] u64),
}

impl Request {
    pub(crate) fn encode(&self) -> Bytes {
        tagged::encode(self).into()
    }

    /// `None` for anything that no mount would ask.
    pub(crate) fn decode(message: &[u8]) -> Option<Self> {
        tagged::decode(message).filter(|request: &Self| {
            let Stretch { start, end, .. } = request.stretch;
            start < end && end - start <= STRIPE_SPANS && end < u64::MAX / SPAN_BYTES
        })
    }
}

impl Reply {
    pub(crate) fn encode(&self, spans: &[Bytes]) -> Vec<u8> {
        let header = tagged::encode(self);
        let parts: Vec<_> = [&header[..]].into_iter().chain(spans.iter().map(|s| &s[..])).collect();
        parts.concat()
    }

    /// The reply, and the bytes that follow it.
    pub(crate) fn decode(message: &Bytes) -> Option<(Self, Bytes)> {
        let mut decoder = minicbor::Decoder::new(message);
        Some((decoder.decode().ok()?, message.slice(decoder.position()..)))
    }
}

#[cfg(test)]
mod tests {
    use tarn_format::{ObjectId, WriterId};

    use super::*;

    #[test]
    fn every_message_has_its_golden_bytes() {
        let stretch =
            Stretch { object: ObjectId::Pack { writer: WriterId(3), number: 4 }, start: 5, end: 6 };
        let request = Request { number: 2, stretch, is_urgent: true, excerpt: Some(7..8) };
        assert_eq!(request.encode()[..], [0x84, 2, 0x83, 0x83, 1, 3, 4, 5, 6, 0xf5, 0x82, 7, 8]);
        let replies = [
            Reply::Fetching,
            Reply::Found(7),
            Reply::Failed(7),
            Reply::Queueing,
            Reply::Declined(7),
        ];
        let golden: [&[u8]; 5] =
            [&[0x81, 0], &[0x82, 1, 7], &[0x82, 2, 7], &[0x81, 3], &[0x82, 4, 7]];
        assert_eq!(replies.map(|reply| reply.encode(&[])), golden);
    }
}
