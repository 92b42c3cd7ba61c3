//! Reading a paused volume with keys that cannot write.
//!
//! Such a *visitor* cannot become steward, nor leave word for the next one. But nothing changes
//! while the head names no steward. So each operation waits for a look at the head that began
//! after it did, and the kernel caches nothing. Once there is a steward, the visitor joins it.

use futures::FutureExt;
use tarn_format::{Head, Key, Seat, WriterId};

use super::Shared;
use super::holdings::Holdings;
use super::state::{State, Writer};
use super::supervisor::Signal;
use crate::lease::{Lease, Mode};
use crate::message::Roster;

/// The number of a read of the head, counted as they are sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Look(u64);

pub(super) struct Vigil {
    /// The revision of the head that the view shows.
    revision: u64,
    /// The latest look that found it.
    confirmed_by: Look,
    /// The latest look that an operation is waiting for.
    awaited: Look,
    /// What a transaction needs: the right to read everything, and somebody to be.
    pub(super) holdings: Holdings,
    pub(super) nobody: Writer,
}

impl Vigil {
    pub(super) fn is_awaited(&self) -> bool {
        self.awaited > self.confirmed_by
    }
}

impl State {
    /// The first look that will be sent from now on.
    pub(super) fn next_look(&self) -> Look {
        Look(self.last_look.0 + 1)
    }

    /// The vigil, if `look` or a later one found the volume paused.
    pub(super) fn vigil_since(&self, look: Look) -> Option<&Vigil> {
        self.vigil.as_ref().filter(|vigil| vigil.confirmed_by >= look)
    }
}

impl Shared {
    /// Whether the volume was paused at `look`. If a vigil has yet to find out, asks it to.
    pub(super) fn was_paused_at(&self, state: &mut State, look: Look) -> bool {
        if let Some(vigil) = state.vigil.as_mut().filter(|vigil| vigil.awaited < look) {
            vigil.awaited = look;
            self.signal(Signal::Starving);
        }
        state.vigil_since(look).is_some()
    }

    /// Takes in a `head` with no steward, which the last look found.
    pub(super) fn keep_vigil(&self, state: &mut State, head: &Head) {
        if state.vigil.as_ref().is_none_or(|vigil| vigil.revision != head.revision) {
            self.begin_vigil(state, head);
        }
        state.vigil.as_mut().expect("it has begun").confirmed_by = state.last_look;
        state.lease_until = Some(state.now);
        self.progress.notify_waiters();
    }

    fn begin_vigil(&self, state: &mut State, head: &Head) {
        tracing::info!("the volume is paused, so every operation will read its head");
        self.disconnect(state);
        state.taps.clear();
        state.view.reset(&head.manifest, &[]);
        self.handle_roster(state, Roster::default());
        if let (None, Some(hint)) = (state.lease_until, head.manifest.hint) {
            self.reader.follow_hint(hint);
        }
        let index = state.view.index.clone();
        self.setup.host.spawn(async move { index.warm().await }.boxed());

        let mut holdings = Holdings::default();
        holdings.add(Lease { range: Key::everything(), mode: Mode::Shared });
        state.vigil = Some(Vigil {
            revision: head.revision,
            confirmed_by: Look::default(),
            awaited: Look::default(),
            holdings,
            nobody: Writer::new(WriterId::default(), Seat(0)),
        });
    }
}
