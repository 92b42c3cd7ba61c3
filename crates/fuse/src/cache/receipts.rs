//! Which answers their callers may not have taken yet.
//!
//! The kernel starts an answer's life when the calling thread next runs. Almost always that is at
//! once, but a thread that is starved of processors can take seconds. Its answer stays registered
//! until it is known to have run.

use std::collections::HashMap;
use std::time::Duration;

use tarn_format::Key;
use tarn_host::Moment;

use super::{Caller, LIFE_MAX, NAME_LIFE};
use crate::threads::Thread;

/// Taking an answer costs a thread some microseconds.
const PROCESSOR_TIME_ENOUGH: Duration = Duration::from_millis(10);
/// The kernel rounds a life up to its ticks.
const LIFE_ONCE_TAKEN: Duration = NAME_LIFE.saturating_add(Duration::from_millis(20));

#[derive(Default)]
pub(super) struct Receipts {
    /// A thread that asks again has taken its last answer.
    awaited: HashMap<Thread, Answer>,
    /// The keys of answers that were taken late, and when those expire.
    late: Vec<(Key, Moment)>,
}

struct Answer {
    request: u64,
    keys: Vec<Key>,
    /// If it is taken by then, its registration outlasts it.
    due: Moment,
    is_sent: bool,
    /// What its thread had used at the first look.
    processor_time: Option<Duration>,
}

/// One look at a caller, some time after its answer was sent.
pub(super) struct Look {
    caller: Caller,
    has_moved_on: bool,
    processor_time: Option<Duration>,
}

impl Receipts {
    pub(super) fn expect(&mut self, caller: Caller, keys: Vec<Key>, now: Moment) {
        self.note_taken(caller.thread, now);
        let due = now + (LIFE_MAX - LIFE_ONCE_TAKEN);
        let answer =
            Answer { request: caller.request, keys, due, is_sent: false, processor_time: None };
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

    pub(super) fn callers(&self) -> Vec<Caller> {
        let sent = self.awaited.iter().filter(|(_, answer)| answer.is_sent);
        sent.map(|(&thread, answer)| Caller { request: answer.request, thread }).collect()
    }

    pub(super) fn note(&mut self, look: Look, now: Moment) {
        let Some(answer) = self.answer_to(look.caller) else { return };
        let has_run = look.processor_time.is_some_and(|used| {
            used >= *answer.processor_time.get_or_insert(used) + PROCESSOR_TIME_ENOUGH
        });
        if look.has_moved_on || has_run {
            self.note_taken(look.caller.thread, now);
        }
    }

    /// The keys that may be cached for longer than they were registered for, and until when at least.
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

    fn answer_to(&mut self, caller: Caller) -> Option<&mut Answer> {
        self.awaited.get_mut(&caller.thread).filter(|answer| answer.request == caller.request)
    }
}

impl Look {
    pub(super) fn at(caller: Caller) -> Self {
        // The answer woke it, and it does not sleep lightly or stop again until it has taken that.
        let has_moved_on = match caller.thread.state() {
            Some(state) => !matches!(state, 'R' | 'D'),
            None => caller.thread.is_gone(),
        };
        let processor_time = if has_moved_on { None } else { caller.thread.processor_time() };
        Self { caller, has_moved_on, processor_time }
    }
}
