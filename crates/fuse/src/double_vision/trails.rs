//! What each thread found under the last two names that it looked up.

use std::collections::HashMap;

use tarn_format::Ino;

use crate::place::Place;
use crate::threads::Thread;

/// The threads that have gone are purged whenever the trails have doubled, from this many.
const PURGE_FLOOR: usize = 64;

#[derive(Default)]
pub(super) struct Trails {
    trails: HashMap<Thread, Trail>,
    left_by_last_purge: usize,
}

/// Each name may be looked up twice in a row.
struct Trail {
    last: (Place, Option<Ino>),
    previous: Option<(Place, Option<Ino>)>,
    /// The next lookup is not the second of a rename.
    is_interrupted: bool,
}

impl Trails {
    /// The name that the thread looked up before this one, if it found `ino` there too.
    pub(super) fn other_name(&self, thread: Thread, place: &Place, ino: Ino) -> Option<Place> {
        let trail = self.trails.get(&thread).filter(|trail| !trail.is_interrupted)?;
        let (other, found) =
            if trail.last.0 == *place { trail.previous.as_ref()? } else { &trail.last };
        (*found == Some(ino)).then(|| other.clone())
    }

    pub(super) fn found_at(&self, thread: Thread, place: &Place) -> Option<Ino> {
        let Trail { last, previous, .. } = self.trails.get(&thread)?;
        [last].into_iter().chain(previous).find(|(at, _)| at == place)?.1
    }

    pub(super) fn note(&mut self, thread: Thread, place: Place, found: Option<Ino>) {
        let trail = self.trails.remove(&thread).filter(|trail| !trail.is_interrupted);
        let previous =
            trail.and_then(
                |trail| if trail.last.0 == place { trail.previous } else { Some(trail.last) },
            );
        self.trails.insert(thread, Trail { last: (place, found), previous, is_interrupted: false });
        if self.trails.len() >= PURGE_FLOOR.max(2 * self.left_by_last_purge) {
            self.trails.retain(|thread, _| !thread.is_gone());
            self.left_by_last_purge = self.trails.len();
        }
    }

    pub(super) fn interrupt(&mut self, thread: Thread) {
        self.trails.entry(thread).and_modify(|trail| trail.is_interrupted = true);
    }
}
