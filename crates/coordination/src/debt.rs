//! What a volume with a cap on its requests has spent, and not yet earned.
//!
//! It is a leaky bucket, measured in time. The steward's is filled by every mount, and each mount has a copy that it
//! acts on. No request to the store ever waits for it, so neither does a lease: only programs' calls do.

use std::time::Duration;

use tarn_format::RequestCap;
use tarn_host::Moment;

use crate::timing::{HICCUP, OPERATION_DEADLINE};

/// Beyond this debt, no commit is raced.
const FRUGAL: Duration = Duration::from_secs(30);
/// Beyond this one, a save waits for as long as the excess takes to earn. More savers raise the excess, until they settle at the cap.
const SPENT: Duration = Duration::from_secs(60);
/// Beyond this one, slowing the saves has not been enough.
const OVERDRAWN: Duration = Duration::from_secs(65);
/// It takes about this many other calls to cause a request.
const CALLS_PER_REQUEST: u32 = 50;
/// So many bytes of writes do.
const BYTES_PER_REQUEST: f64 = (4 << 20) as f64;
/// The rest is forgiven, so that a large compaction does not slow its volume for hours.
const DEBT_MAX: Duration = Duration::from_secs(300);

/// How surely a program's call leads to a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expense {
    /// An fsync, or the close of a file that is open for writing.
    Save,
    /// A call that may, such as a read, a write or a change of a name.
    Work,
    /// A write of so many bytes, which holds none of the kernel's pages.
    Write(u32),
}

#[derive(Clone, Copy)]
pub(crate) struct Debt {
    pub(crate) cap: RequestCap,
    repaid_at: Moment,
}

impl Debt {
    pub(crate) fn none(cap: RequestCap) -> Self {
        Self { cap, repaid_at: Moment::default() }
    }

    pub(crate) fn at(&self, now: Moment) -> Duration {
        self.repaid_at - now
    }

    pub(crate) fn set(&mut self, now: Moment, debt: Duration) {
        self.repaid_at = now + debt.min(DEBT_MAX);
    }

    pub(crate) fn allows_races(&self, now: Moment) -> bool {
        self.at(now) <= FRUGAL
    }

    /// How long a call should wait before it begins. Work may hold locks in the kernel that other mounts
    /// are waiting for, so it waits no longer than a slow request to the store would make it. A large write, which may
    /// have to wait for its uploads in any case, waits for its share of a save's time.
    pub(crate) fn pause(&self, now: Moment, expense: Expense) -> Duration {
        match expense {
            Expense::Save => self.at(now).saturating_sub(SPENT).min(OPERATION_DEADLINE / 2),
            Expense::Work => {
                (self.at(now).saturating_sub(OVERDRAWN) / CALLS_PER_REQUEST).min(HICCUP)
            }
            Expense::Write(bytes) => {
                let whole = self.at(now).saturating_sub(OVERDRAWN).min(OPERATION_DEADLINE / 2);
                let share = (f64::from(bytes) / BYTES_PER_REQUEST).min(1.0);
                whole.mul_f64(share).max(self.pause(now, Expense::Work))
            }
        }
    }
}
