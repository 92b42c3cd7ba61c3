//! The bound on the files' bytes that the lanes hold until they are checkpointed (`journal/lanes-backlog.md`).
//!
//! A suspended mount waits until the steward has moved those bytes, and a fast log puts them at risk. So a commit needs
//! *room* for them, and one that gets none puts them in a pack, which the steward need not move.
//!
//! A mount knows the backlog only as of the steward's last answer to a heartbeat. So it adds nothing once the backlog that
//! it knows has reached a limit, and keeps what it has added since that answer within a *window*. The lanes then hold at
//! most the limit and all the mounts' windows.

use std::time::Duration;

use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use super::shared::Mount;
use super::state::State;
use super::window::{LaneRoom, Standstill};
use crate::timing::{CHECKPOINTING, ROOM_PATIENCE};

/// What a commit of up to [`LaneRoom::BYTES_MAX`] may do, by its size. The smaller have more room, so that a copy does not hold up an editor.
struct Class {
    /// It gets no room once the backlog is this large.
    limit: usize,
    /// What the mounts' windows come to together, unless that would make them smaller than the largest commit.
    windows: usize,
    /// It may overfill a window by this much.
    excess: usize,
    /// Whether it waits for room, since a pack would not be worth its requests.
    waits: bool,
}

const MIB: usize = 1 << 20;
const SMALL: Class = Class { limit: 128 * MIB, windows: 64 * MIB, excess: MIB / 2, waits: true };
const MEDIUM: Class = Class { limit: 64 * MIB, windows: 64 * MIB, excess: 0, waits: true };
const LARGE: Class = Class { limit: 16 * MIB, windows: 32 * MIB, excess: 0, waits: false };

impl Class {
    fn of(bytes: usize) -> Self {
        match bytes {
            _ if bytes < MIB / 16 => SMALL,
            ..MIB => MEDIUM,
            _ => LARGE,
        }
    }
}

impl Mount {
    /// Room for a commit of so many `bytes`, or `None` if those must go in a pack. It waits only briefly.
    ///
    /// A mount that `is_uploading` packs already may be filling its link. It then leaves the steward nothing that is worth a pack.
    pub async fn room_in_lanes(&self, bytes: usize, is_uploading: bool) -> Option<LaneRoom> {
        let (shared, class) = (&self.shared, Class::of(bytes));
        if bytes > LaneRoom::BYTES_MAX || is_uploading && !class.waits {
            return None;
        }
        let take = |state: &mut State| {
            state.window.forget_answered(&shared.liveness.lock());
            // An unmount makes its commits in turn, and has no time for a wait or a small pack for each.
            let is_excused = state.is_unmounting && class.waits;
            let has_room = bytes == 0 || is_excused || state.has_room_in_lanes(&class, bytes);
            has_room.then(|| state.window.reserve(bytes))
        };
        let room = shared.with_state(take);
        if room.is_some() || !class.waits {
            return room;
        }
        self.hurry(Duration::ZERO);
        let _waiting = shared.waiting();
        Box::pin(timeout(ROOM_PATIENCE, shared.until(take))).await.ok()
    }

    /// Waits until a pack may be sent, and is kept until it has been. While this mount's steward is late in moving a backlog, or
    /// a suspended mount is waiting for a checkpoint, packs go one at a time, so that most of a slow link is left for it.
    pub fn yield_to_checkpoint(
        &self,
    ) -> impl Future<Output = Option<OwnedSemaphorePermit>> + use<> {
        let shared = self.shared.clone();
        async move {
            let is_calm = |state: &mut State| {
                (!state.is_checkpoint_urgent(shared.signs.is_awaited())).then_some(())
            };
            tokio::select! {
                biased;
                () = shared.until(is_calm) => None,
                turn = shared.lone_upload.clone().acquire_owned() => turn.ok(),
            }
        }
    }
}

impl State {
    /// Notes that the steward has just been told of a segment with so many `bytes` of chunks.
    pub(super) fn note_reported(&mut self, bytes: usize) {
        let mut liveness = self.liveness.lock();
        self.window.forget_answered(&liveness);
        if bytes > 0 && self.window.report(self.now, bytes) >= self.window_bytes(&LARGE) / 4 {
            liveness.beat(self.now);
        }
    }

    fn has_room_in_lanes(&self, class: &Class, bytes: usize) -> bool {
        let undurable = self.writer.as_ref().map_or(0, |writer| writer.outbox.bytes());
        self.view.backlog() < class.limit
            && self.window.bytes() + undurable + bytes <= self.window_bytes(class) + class.excess
    }

    fn window_bytes(&self, class: &Class) -> usize {
        (class.windows / self.roster.members.len().max(1)).max(LaneRoom::BYTES_MAX)
    }

    fn is_checkpoint_urgent(&mut self, is_awaited: bool) -> bool {
        let (backlog, generation) = (self.view.backlog(), self.view.generation);
        let earlier = self.standstill.filter(|it| it.0 == generation);
        self.standstill =
            (backlog >= LARGE.limit).then(|| earlier.unwrap_or(Standstill(generation, self.now)));
        let is_late = self.standstill.is_some_and(|it| self.now - it.1 >= CHECKPOINTING / 2);
        (is_late || is_awaited) && self.session.as_ref().is_some_and(|it| it.hosts_steward)
    }
}
