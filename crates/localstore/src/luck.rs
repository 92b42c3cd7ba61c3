//! Making requests that arrive together slow or quick together.

use std::time::Duration;

use fastrand::Rng;
use tokio::time::Instant;

/// Requests that arrive within this time of the first count as simultaneous.
const MOMENT: Duration = Duration::from_millis(5);

/// The random numbers that simultaneous requests may have in common.
#[derive(Default)]
pub(crate) struct Luck {
    /// The present moment's seed, and when that moment began.
    shared: Option<(u64, Instant)>,
}

impl Luck {
    /// The source from which a request draws its latency.
    ///
    /// Each takes the shared one with a chance of √`correlation`. So two simultaneous requests take
    /// equally long with a chance of `correlation`, and no single request's distribution changes.
    pub(crate) fn draw(&mut self, now: Instant, correlation: f64) -> Rng {
        self.shared.take_if(|(_, since)| now - *since >= MOMENT);
        let (seed, _) = *self.shared.get_or_insert_with(|| (fastrand::u64(..), now));
        if fastrand::f64() < correlation.sqrt() { Rng::with_seed(seed) } else { Rng::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_simultaneous_requests_share_their_luck_and_as_often_as_was_asked() {
        fastrand::seed(1);
        let (mut luck, start) = (Luck::default(), Instant::now());
        let mut pairs = (0..).map(|pair| start + MOMENT * 4 * pair);
        for (correlation, gap, expected) in
            [(0.0, 0, 0), (0.5, 0, 5000), (1.0, 0, 10_000), (1.0, 1, 0)]
        {
            let is_alike = |at: &Instant| {
                luck.draw(*at, correlation) == luck.draw(*at + MOMENT * gap, correlation)
            };
            let alike = pairs.by_ref().take(10_000).filter(is_alike).count();
            assert!(alike.abs_diff(expected) < 200, "{correlation}: {alike}");
        }
    }
}
