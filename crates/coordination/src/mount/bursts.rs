//! Which calls need not wait for their second copies.
//!
//! Waiting a round trip at every change would make `tar` or `rm -rf` several times slower. A thread that pauses between
//! its changes hardly notices it. So each thread has a leaky bucket, and waits unless that is full.

use std::collections::BTreeMap;
use std::time::Duration;

use tarn_host::Moment;

use crate::timing::BURST_GAP;

/// So many changes in a row always wait. That covers the few steps in which programs replace a file or a link.
const CHANGES_BEFORE_BURST: u32 = 4;
/// The threads that have stopped are forgotten once this many are known.
const CALLERS_MAX: usize = 256;

tokio::task_local! {
    static CALLER: CallerId;
}

/// The thread that makes a call. Work that is done for none always waits for its second copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallerId(pub u32);

impl CallerId {
    /// Runs `work` for this thread.
    pub fn run<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        CALLER.scope(self, work)
    }
}

/// When each thread's bucket will be empty.
#[derive(Default)]
pub(super) struct Bursts(BTreeMap<CallerId, Moment>);

impl Bursts {
    /// Counts a change by the present caller, and returns whether it is one of a burst.
    pub(super) fn count(&mut self, now: Moment) -> bool {
        let Ok(caller) = CALLER.try_with(|caller| *caller) else { return false };
        if self.0.len() >= CALLERS_MAX {
            self.0.retain(|_, empty_at| *empty_at > now);
        }
        let empty_at = self.0.entry(caller).or_default();
        let (level, capacity) = (*empty_at - now, BURST_GAP * CHANGES_BEFORE_BURST);
        *empty_at = now + (level + BURST_GAP).min(capacity);
        level + BURST_GAP > capacity
    }

    /// The time for which the present caller has `waited` is no pause of its own.
    pub(super) fn excuse(&mut self, waited: Duration) {
        if let Some(empty_at) = CALLER.try_with(|it| *it).ok().and_then(|it| self.0.get_mut(&it)) {
            *empty_at = *empty_at + waited;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_keeps_changing_things_without_a_pause_is_in_a_burst() {
        let mut bursts = Bursts::default();
        let mut count = |caller, micros| {
            let now = Moment(Duration::from_micros(micros));
            CALLER.sync_scope(CallerId(caller), || bursts.count(now))
        };
        let series = [0, 100, 200, 300, 400, 500].map(|at| count(1, at));
        assert_eq!(series, [false, false, false, false, true, true]);
        assert!(!count(2, 600), "another thread's burst does not count");
        assert!(!count(1, 2600), "it has paused");
        assert!((0..100).all(|step| !count(3, step * 2000)));
    }
}
