//! Starts take turns, so that a burst of them leaves the running mounts the processors that their leases need.

use std::sync::Arc;
use std::thread::available_parallelism;
use std::time::Duration;

use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

/// A start waits for the store about five times as long as it computes.
const STARTS_PER_CORE: usize = 6;
/// A start that takes longer is waiting for its store or for a lease, which must not hold up the others.
const TURN_MAX: Duration = Duration::from_secs(1);

pub(super) struct Queue(Arc<Semaphore>);

impl Queue {
    pub(super) fn for_this_machine() -> Self {
        Self::of(STARTS_PER_CORE * available_parallelism().map_or(1, usize::from))
    }

    fn of(turns: usize) -> Self {
        Self(Arc::new(Semaphore::new(turns)))
    }

    /// Waits for a turn, in order of arrival. Dropping the result ends it.
    pub(super) async fn turn(&self) -> oneshot::Sender<()> {
        let (permit, (turn, ended)) = (self.0.clone().acquire_owned().await, oneshot::channel());
        tokio::spawn(async move {
            let _ = timeout(TURN_MAX, ended).await;
            drop(permit);
        });
        turn
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_start_waits_for_an_earlier_one_but_not_for_one_that_hangs() {
        let (queue, began) = (Queue::of(2), Instant::now());
        let (first, _hanging) = (queue.turn().await, queue.turn().await);
        assert!(timeout(TURN_MAX / 2, queue.turn()).await.is_err());
        drop(first);
        let _third = queue.turn().await;
        assert_eq!(began.elapsed(), TURN_MAX / 2);
        let _fourth = queue.turn().await;
        assert_eq!(began.elapsed(), TURN_MAX);
    }
}
