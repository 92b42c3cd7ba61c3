//! Who has heard of a mount's losses through `syncfs`.
//!
//! On a disk, a loss fails the next `syncfs`, and one through each other descriptor that was open by then. The
//! kernel's request names no handle, so a descriptor is taken to be that old unless it is known not to be.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};

use crate::Handle;

/// Beyond this many, descriptors are told again.
const TOLD_MAX: usize = 4096;

/// A process, and its number for the descriptor if that is known.
pub(crate) type Descriptor = (u32, Option<u32>);

/// Of the latest loss.
#[derive(Clone, Copy, Default, Encode, Decode)]
#[rustfmt::skip]
pub(super) enum News {
    #[default]
    #[n(0)] None,
    #[n(1)] Unheard,
    /// A `syncfs` reported it when this was the latest handle.
    #[n(2)] HeardAfter(#[n(0)] u64),
}

#[derive(Default)]
pub(super) struct Hearing {
    pub(super) news: News,
    told: BTreeSet<Descriptor>,
}

/// One call.
pub(crate) struct Listener {
    pub(crate) descriptor: Descriptor,
    /// The oldest handle that the descriptor can stand for.
    pub(crate) oldest: Option<Handle>,
    pub(crate) latest_issued: Handle,
    /// Otherwise it may be the machine's `sync`, which discards errors.
    pub(crate) surely_hears: bool,
}

impl Hearing {
    pub(super) fn of(news: News) -> Self {
        Self { news, told: BTreeSet::new() }
    }

    /// Returns whether the call must fail.
    pub(super) fn tell(&mut self, listener: Listener) -> bool {
        let is_due = match self.news {
            News::None => false,
            News::Unheard => true,
            News::HeardAfter(latest) => listener.oldest.is_some_and(|it| it.0 <= latest),
        };
        if matches!(self.news, News::Unheard) && listener.surely_hears {
            *self = Self::of(News::HeardAfter(listener.latest_issued.0));
        } else if self.told.len() >= TOLD_MAX {
            self.told.clear();
        }
        is_due && self.told.insert(listener.descriptor)
    }
}
