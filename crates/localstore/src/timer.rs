//! Waiting for just as long as a request's latency says.

use std::io;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::Instant;

/// Tokio's own timers are a millisecond late on average, which is a seventh of a write to S3 Express.
pub(crate) async fn wait_until(moment: Instant) -> io::Result<()> {
    let wait = moment.saturating_duration_since(Instant::now());
    if wait.is_zero() {
        return Ok(());
    }
    let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
    let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
    let it_value = wait.try_into().map_err(io::Error::other)?;
    let once = Itimerspec { it_value, it_interval: Timespec::default() };
    timerfd_settime(&timer, TimerfdTimerFlags::empty(), &once)?;
    // SAFETY: an `OwnedFd` owns its descriptor.
    let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
    timer.readable().await.map(drop)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn a_wait_never_ends_early() {
        for microseconds in (0..3000).step_by(50) {
            let moment = Instant::now() + Duration::from_micros(microseconds);
            wait_until(moment).await.unwrap();
            assert!(Instant::now() >= moment);
        }
    }
}
