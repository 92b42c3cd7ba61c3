//! The times for which this process has lately been kept from running.
//!
//! Whatever has held it up may be holding up the other mounts too, and replacing or suspending one of them would then only add
//! to the work. So it makes an *allowance* in its waits for them. Safety rests on none of this.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tarn_host::Moment;

use crate::timing::{ALLOWANCE_MAX, LATENESS, LEASE, READ_LEASE};

/// So many delays may be pauses, which say nothing of what is to come.
const PAUSES: usize = 2;
/// An answer takes several turns on a processor, on both sides.
const TURNS: u32 = 10;

#[derive(Default)]
pub(super) struct Delays(VecDeque<Range<Moment>>);

impl Delays {
    /// A timer that was `due` has gone off only `now`.
    pub(super) fn note(&mut self, due: Moment, now: Moment) {
        self.0.retain(|delay| now - delay.end < LEASE);
        if now - due >= LATENESS {
            self.0.push_back(due..now);
        }
    }

    /// How much longer than usual to wait for another mount. It is nothing unless the delays keep coming.
    pub(super) fn allowance(&self, now: Moment) -> Duration {
        let mut lengths = Vec::from_iter(self.recent(now).map(|delay| delay.end - delay.start));
        lengths.sort();
        (lengths.into_iter().nth_back(PAUSES).unwrap_or_default() * TURNS).min(ALLOWANCE_MAX)
    }

    /// The last delay that outlasted a read lease.
    pub(super) fn freeze(&self, now: Moment) -> Option<Range<Moment>> {
        self.recent(now).filter(|delay| delay.end - delay.start > READ_LEASE).last().cloned()
    }

    fn recent(&self, now: Moment) -> impl Iterator<Item = &Range<Moment>> {
        self.0.iter().filter(move |delay| now - delay.end < LEASE)
    }
}
