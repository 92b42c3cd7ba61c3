//! Whether the kernel's copy already has the times and counts that a reply shows.
//!
//! The kernel marks attributes as valid before it stores them, and a `stat` takes no lock. So a reply with news has no life.

use std::sync::Arc;

use tarn_format::Attributes;

use crate::expiry::TimedDelivery;

#[derive(Default)]
pub(crate) struct Times {
    /// Of those in the last reply.
    digest: u64,
    /// An earlier reply has shown others, and the kernel may still have those.
    pub(crate) are_new: bool,
    /// The last GETATTR that has brought these, with no life.
    pub(crate) brought_by: Option<Arc<TimedDelivery>>,
}

impl Times {
    pub(super) fn tell(&mut self, attributes: &Attributes, is_first: bool) {
        let Attributes { accessed, modified, changed, links, allocated, .. } = *attributes;
        let parts = [accessed as u64, modified as u64, changed as u64, links.into(), allocated];
        let mix = |digest: u64, part: u64| {
            (digest.rotate_left(23) ^ part).wrapping_mul(0x9e37_79b9_7f4a_7c15)
        };
        let digest = parts.into_iter().fold(1, mix);
        if digest != self.digest {
            *self = Self { digest, are_new: !is_first, brought_by: None };
        }
    }

    /// Notes that the kernel has taken what came before `reply`. Returns false if there has been more news since.
    pub(crate) fn settle(&mut self, reply: &Arc<TimedDelivery>) -> bool {
        self.are_new &= self.brought_by.take_if(|it| Arc::ptr_eq(it, reply)).is_none();
        !self.are_new
    }
}
