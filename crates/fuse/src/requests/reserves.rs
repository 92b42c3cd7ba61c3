//! Keeps spare dispatch threads out of the kernel's queue until there is a backlog.
//!
//! Much of a request's cost is waking its caller, which the replying thread pays, so many callers at
//! once need many threads. But the kernel wakes its readers in turn, and a lone caller would always
//! get the one that has slept longest, on the coldest processor.

use std::cell::OnceCell;
use std::sync::atomic::{AtomicI32, Ordering};

use parking_lot::{Condvar, Mutex};

/// So that one slow request does not stop the mount.
pub(crate) const ON_DUTY_MIN: usize = 2;
/// Another thread is called once this many more replies have left a backlog than have not.
static CALL_AT: std::sync::LazyLock<i32> =
    std::sync::LazyLock::new(|| crate::knob("XCALL", 16) as i32);
/// One retires once it is this many fewer.
static RETIRE_AT: std::sync::LazyLock<i32> =
    std::sync::LazyLock::new(|| -(crate::knob("XRETIRE", 64) as i32));

#[derive(Default)]
pub(super) struct Reserves {
    pressure: AtomicI32,
    roll: Mutex<Roll>,
    call: Condvar,
}

#[derive(Default)]
struct Roll {
    on_duty: usize,
    is_dismissed: bool,
}

/// Dropped as its thread ends, which it does when the connection has.
struct Enrolment(&'static Reserves);

thread_local! {
    static ENROLMENT: OnceCell<Enrolment> = const { OnceCell::new() };
}

impl Reserves {
    /// Notes whether the calling thread's reply has left a backlog. Returns when it is needed.
    pub(super) fn report(&'static self, has_backlog: bool) -> bool {
        if ENROLMENT.with(|enrolment| enrolment.get().is_none()) {
            ENROLMENT.with(|enrolment| _ = enrolment.set(Enrolment(self)));
            self.roll.lock().on_duty += 1;
            return self.retire();
        }
        let pressure = self.pressure.fetch_add(if has_backlog { 1 } else { -1 }, Ordering::Relaxed);
        if pressure >= *CALL_AT {
            self.pressure.store(0, Ordering::Relaxed);
            self.call.notify_one();
        } else if pressure <= *RETIRE_AT {
            self.pressure.store(0, Ordering::Relaxed);
            return self.retire();
        }
        false
    }

    fn retire(&self) -> bool {
        let mut roll = self.roll.lock();
        if roll.on_duty > ON_DUTY_MIN && !roll.is_dismissed {
            roll.on_duty -= 1;
            self.call.wait(&mut roll);
            roll.on_duty += 1;
            return true;
        }
        false
    }
}

impl Drop for Enrolment {
    fn drop(&mut self) {
        self.0.roll.lock().is_dismissed = true;
        self.0.call.notify_all();
    }
}
