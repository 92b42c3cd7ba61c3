//! Runs one `tarn batch` or `tarn run` after another on a mount, beside its usual programs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;

use crate::history::{OperationId, Outcome};

const REST_AFTER_FAILURE: Duration = Duration::from_millis(250);

/// Dropping it lets the present commands finish.
pub(crate) struct Series {
    next_number: Arc<AtomicU64>,
    threads: Vec<JoinHandle<Result<()>>>,
}

impl Series {
    /// Repeats each of `jobs` in a thread of its own. No two calls get the same number.
    pub(super) fn start(
        jobs: impl IntoIterator<Item = impl Fn(u64) -> Result<Outcome> + Send + 'static>,
    ) -> Self {
        let next_number = Arc::new(AtomicU64::new(0));
        let mut threads = Vec::new();
        for job in jobs {
            let next_number = next_number.clone();
            threads.push(thread::spawn(move || {
                while let number @ ..OperationId::BATCHES_PER_SESSION =
                    next_number.fetch_add(1, Ordering::Relaxed)
                {
                    if job(number)? != Outcome::Done {
                        thread::sleep(REST_AFTER_FAILURE);
                    }
                }
                Ok(())
            }));
        }
        Self { next_number, threads }
    }

    /// Starts no more commands.
    pub(crate) fn stop(&self) {
        self.next_number.store(OperationId::BATCHES_PER_SESSION, Ordering::Relaxed);
    }
}

impl Drop for Series {
    fn drop(&mut self) {
        self.stop();
        for thread in self.threads.drain(..) {
            thread
                .join()
                .expect("a series panicked")
                .expect("a history with gaps cannot be judged");
        }
    }
}
