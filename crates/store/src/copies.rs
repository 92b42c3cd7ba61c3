//! The copies of one request that are on their way. Each holds a connection.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use tarn_host::Moment;

const COPIES_MAX: usize = 3;
/// How long the second copy is kept, in case the first was lost and the store is slow as well.
const SECOND_CHANCE: Duration = Duration::from_secs(8);

/// At most three copies of a request.
///
/// The oldest is never given up, so a store that is slow but working is never starved. The newest
/// is there to find out promptly that an outage has ended, and makes way for the next.
pub struct Copies<F>(Vec<(Moment, Pin<Box<F>>)>);

impl<F> Default for Copies<F> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<F: Future> Copies<F> {
    /// Adds a copy, which runs while [`Self::first_finished`] is awaited.
    pub fn send(&mut self, now: Moment, copy: F) {
        if self.is_full() {
            self.0.remove(if now - self.0[1].0 >= SECOND_CHANCE { 1 } else { COPIES_MAX - 1 });
        }
        self.0.push((now, Box::pin(copy)));
    }

    /// Whether none is on its way.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether another would take the place of one.
    pub fn is_full(&self) -> bool {
        self.0.len() == COPIES_MAX
    }

    /// Removes the first copy to finish and gives its outcome. Waits for ever if there is none.
    pub async fn first_finished(&mut self) -> F::Output {
        poll_fn(|context| {
            for index in 0..self.0.len() {
                if let Poll::Ready(outcome) = self.0[index].1.as_mut().poll(context) {
                    self.0.remove(index);
                    return Poll::Ready(outcome);
                }
            }
            Poll::Pending
        })
        .await
    }
}
