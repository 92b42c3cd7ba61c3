//! Timing the route to the fast log, in a mount that may have to take over.
//!
//! A mount that has not used the log lately would otherwise find out only in office, while every
//! other waits for it to read and seal lanes.

use std::sync::Arc;

use parking_lot::Mutex;
use tarn_host::{Moment, Task};

use crate::Setup;
use crate::timing::{EXCHANGE, LINGER};

#[derive(Default)]
pub(super) struct LogProbe {
    readings: Arc<Mutex<Readings>>,
    task: Option<Task>,
}

#[derive(Default)]
struct Readings {
    /// When the read that is still out was sent.
    sent: Option<Moment>,
    /// A slow route has its lucky moments, so one slow read counts for a while.
    slow_until: Moment,
}

impl LogProbe {
    /// Reads from the log, if the volume has one and the last read has ended.
    pub(super) fn renew(&mut self, setup: &Setup) {
        if !setup.may_store
            || setup.store.fast_log().is_none()
            || self.readings.lock().sent.is_some()
        {
            return;
        }
        let (host, store, readings) =
            (setup.host.clone(), setup.store.clone(), self.readings.clone());
        let sent = *readings.lock().sent.insert(host.now());
        self.task = Some(Task::spawn(&setup.host, async move {
            let has_failed = store.check_log().await.is_err();
            let (now, mut readings) = (host.now(), readings.lock());
            readings.sent = None;
            if has_failed || now - sent > EXCHANGE {
                readings.slow_until = now + LINGER;
            }
        }));
    }

    pub(super) fn is_out(&self) -> bool {
        self.readings.lock().sent.is_some()
    }

    pub(super) fn is_slow(&self, now: Moment) -> bool {
        let readings = self.readings.lock();
        now < readings.slow_until || readings.sent.is_some_and(|sent| now - sent > EXCHANGE)
    }
}
