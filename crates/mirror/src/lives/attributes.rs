//! The replies that have given one node's attributes a life.

use std::sync::Arc;

use crate::driver::Observer;
use crate::expiry::TimedDelivery;
use crate::timing::ATTRIBUTE_LIFE;

const REPLIES_MAX: usize = 4;

#[derive(Default)]
pub(crate) struct AttributeLife {
    /// The last, and those that have no receipt.
    replies: Vec<Arc<TimedDelivery>>,
    /// Some of those did not fit.
    has_lost_count: bool,
    /// That of the LOOKUP from which the kernel makes the inode.
    pub(crate) first: Option<Arc<TimedDelivery>>,
}

impl AttributeLife {
    pub(crate) fn add(&mut self, reply: Arc<TimedDelivery>) {
        self.replies.retain(|it| !it.has_receipt());
        self.has_lost_count |= self.replies.len() == REPLIES_MAX;
        self.replies.truncate(REPLIES_MAX - 1);
        self.replies.reserve_exact(1);
        self.replies.push(reply);
    }

    pub(crate) fn add_first(&mut self, reply: Arc<TimedDelivery>) {
        self.add(reply.clone());
        self.first = Some(reply);
    }

    /// Whether the kernel is known to have dealt with them all.
    pub(crate) fn is_taken(&self) -> bool {
        !self.has_lost_count && self.replies.iter().all(|it| it.has_receipt())
    }

    /// Whether that is so long ago that the attributes have expired.
    pub(crate) fn is_over(&self, observer: &dyn Observer) -> bool {
        let horizon = observer.last_tick().saturating_sub(ATTRIBUTE_LIFE + 2 * observer.tick());
        !self.has_lost_count && self.replies.iter().all(|it| it.was_taken_before(horizon))
    }
}
