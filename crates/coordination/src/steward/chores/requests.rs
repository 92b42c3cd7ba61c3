//! Checkpoints that `tarn fork` and `tarn snapshot` ask for.

use tarn_format::ObjectId;
use tarn_host::Moment;

use super::context::Context;
use crate::message::Sender;
use crate::timing::CHECKPOINT_REQUEST;

#[derive(Default)]
pub(in crate::steward) struct Requests(Vec<Request>);

/// A caller who is waiting until the head's index is dated, and holds `segments`.
struct Request {
    segments: Vec<ObjectId>,
    caller: Sender,
    expires_at: Moment,
}

impl Requests {
    pub(in crate::steward) fn add(&mut self, now: Moment, segments: Vec<ObjectId>, caller: Sender) {
        let expires_at = now + CHECKPOINT_REQUEST;
        self.0.push(Request { segments, caller, expires_at });
    }

    /// Answers the requests that the head fulfils, and says whether a point now would fulfil
    /// another. The caller has found its segments in the store, so their writers may have yet to report them.
    pub(super) fn advance(&mut self, context: &Context) -> bool {
        let (head, now) = (context.renewal.head(), context.now);
        self.0.retain(|Request { segments, caller, expires_at }| {
            let is_fulfilled =
                head.is_dated() && !segments.iter().any(|segment| head.is_in_tail(*segment));
            if is_fulfilled {
                caller.send(&true);
            }
            !is_fulfilled && now < *expires_at
        });
        let is_reported = |segment: &ObjectId| match *segment {
            ObjectId::Segment { writer, slot } if context.peers.get(writer).is_some() => {
                slot <= context.ledger.watermark(writer).slot || !head.is_in_tail(*segment)
            }
            _ => true,
        };
        self.0.iter().any(|request| request.segments.iter().all(is_reported))
    }
}
