//! Points in time on one machine.

use std::ops::{Add, Sub};
use std::time::Duration;

/// A reading of one host's monotonic clock. It means nothing on another host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(pub Duration);

impl Add<Duration> for Moment {
    type Output = Self;

    fn add(self, later_by: Duration) -> Self {
        Self(self.0.saturating_add(later_by))
    }
}

impl Sub for Moment {
    type Output = Duration;

    /// The time from `earlier` to `self`, or zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}
