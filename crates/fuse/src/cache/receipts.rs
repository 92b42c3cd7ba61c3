//! Which answers their callers may not have taken yet.
//!
//! The kernel starts an answer's life when the calling thread next runs. Almost always that is at
//! once, but a thread that is starved of processors can take seconds. Its answer stays registered
//! until it is known to have run.

use std::collections::HashMap;
use std::time::Duration;

use tarn_format::Key;
use tarn_host::Moment;

use super::{Caller, NAME_LIFE};
use crate::threads::{Thread, Vigil};

/// The kernel rounds a life up to its ticks.
const LIFE_ONCE_TAKEN: Duration = NAME_LIFE.saturating_add(Duration::from_millis(20));
/// Nearly every answer is known to have been taken within this.
const PROMPTLY: Duration = Duration::from_millis(120);
/// How long after it was sent such an answer has expired.
pub(super) const LIFE_IF_PROMPT: Duration = PROMPTLY.saturating_add(LIFE_ONCE_TAKEN);

#[derive(Default)]
pub(super) struct Receipts {
    /// A thread that asks again has taken its last answer.
    awaited: HashMap<Thread, Awaited>,
    /// The keys of answers that were taken late, and when those expire.
    late: Vec<(Key, Moment)>,
}

struct Awaited {
    request: u64,
    keys: Vec<Key>,
    /// If it is taken by then, its registration outlasts it.
    due: Moment,
    is_sent: bool,
    vigil: Vigil,
}

impl Receipts {
    pub(super) fn expect(&mut self, caller: Caller, keys: Vec<Key>, now: Moment) {
        self.note_taken(caller.thread, now);
        let due = now + PROMPTLY;
        let vigil = Vigil::over(caller.thread);
        let answer = Awaited { request: caller.request, keys, due, is_sent: false, vigil };
        self.awaited.insert(caller.thread, answer);
    }

    pub(super) fn note_sent(&mut self, caller: Caller) {
        if let Some(answer) = self.answer_to(caller) {
            answer.is_sent = true;
        }
    }

    /// Follows a rename, which can carry a name off before its answer is taken.
    pub(super) fn share(&mut self, names: &[Key; 2]) {
        for keys in self.awaited.values_mut().map(|answer| &mut answer.keys) {
            if keys.iter().any(|key| names.contains(key)) {
                keys.retain(|key| !names.contains(key));
                keys.extend(names.clone());
            }
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.awaited.is_empty()
    }

    pub(super) fn vigils(&self) -> Vec<(Caller, Vigil)> {
        let sent = self.awaited.iter().filter(|(_, answer)| answer.is_sent);
        sent.map(|(&thread, it)| (Caller { request: it.request, thread }, it.vigil)).collect()
    }

    pub(super) fn note_look(&mut self, caller: Caller, vigil: Vigil, is_taken: bool, now: Moment) {
        match self.answer_to(caller) {
            Some(_) if is_taken => self.note_taken(caller.thread, now),
            Some(answer) => answer.vigil = vigil,
            None => {}
        }
    }

    /// The keys that may outlast their registration, and until when at least.
    pub(super) fn overdue(&self, now: Moment) -> impl Iterator<Item = (&Key, Moment)> {
        let untaken = self.awaited.values().filter(move |answer| answer.due < now);
        let keys = untaken.flat_map(|answer| &answer.keys);
        let late = self.late.iter().map(|(key, until)| (key, *until));
        keys.map(move |key| (key, now + LIFE_ONCE_TAKEN)).chain(late.filter(move |it| now < it.1))
    }

    fn note_taken(&mut self, thread: Thread, now: Moment) {
        if let Some(answer) = self.awaited.remove(&thread).filter(|answer| answer.due < now) {
            self.late.retain(|(_, until)| now < *until);
            self.late.extend(answer.keys.into_iter().map(|key| (key, now + LIFE_ONCE_TAKEN)));
        }
    }

    fn answer_to(&mut self, caller: Caller) -> Option<&mut Awaited> {
        self.awaited.get_mut(&caller.thread).filter(|answer| answer.request == caller.request)
    }
}
