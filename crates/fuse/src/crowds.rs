//! The work that one event starts for each of many files.
//!
//! Every transaction looks at all the calls in flight, and every change wakes all that wait. So work that is all started at once
//! takes time that grows with the square of its amount, and other programs' calls queue among it.

use std::pin::pin;

use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::timing::CROWD_TURN;

/// How many files are worked on at once. Each may ask the steward for a lease.
pub(crate) const AT_ONCE_MAX: usize = 256;

/// Gives turns to work that comes as separate requests.
pub(crate) struct Crowd(Semaphore);

impl Default for Crowd {
    fn default() -> Self {
        Self(Semaphore::new(AT_ONCE_MAX))
    }
}

impl Crowd {
    /// Starts `work` in its turn. Work that is stuck goes on without one, so that it holds up no other for long.
    pub(crate) async fn in_turn<T>(&self, work: impl Future<Output = T>) -> T {
        let (turn, mut work) = (self.0.acquire().await, pin!(work));
        if let Ok(outcome) = timeout(CROWD_TURN, &mut work).await {
            return outcome;
        }
        drop(turn);
        work.await
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::pending;

    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_so_many_start_at_once_and_those_that_are_stuck_make_way() {
        let (crowd, started) = (Crowd::default(), Cell::new(0));
        let stuck = async || {
            started.set(started.get() + 1);
            pending::<()>().await
        };
        let mut all = pin!(join_all((0..3 * AT_ONCE_MAX).map(|_| crowd.in_turn(stuck()))));
        assert!(timeout(CROWD_TURN / 2, &mut all).await.is_err());
        assert_eq!(started.get(), AT_ONCE_MAX);
        assert!(timeout(CROWD_TURN, &mut all).await.is_err());
        assert_eq!(started.get(), 2 * AT_ONCE_MAX);
    }
}
