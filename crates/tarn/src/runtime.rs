//! The threads that a command runs on.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;
use std::{panic, process};

use tokio::runtime::{Builder, Runtime};
use tokio::task::spawn_blocking;

use crate::daemon;
use crate::failure::Failure;

/// A machine may run hundreds of mounts, each of which mostly waits.
const FEW_THREADS: usize = 3;
/// For the same reason, a thread that was started for a blocking call does not stay for long.
const SPARE_THREAD_LIFE: Duration = Duration::from_secs(1);
/// For a blocking call to end, so that no thread is left in the kernel waiting for this process.
const EXIT_PATIENCE: Duration = Duration::from_secs(1);
/// The longest that blocking work waits, while the machine has no more threads to give.
const RESERVE_TURN: Duration = Duration::from_secs(2);

/// For a command that has the machine to itself.
pub(crate) fn on_every_core<T>(work: impl Future<Output = T>) -> T {
    run(&mut Builder::new_multi_thread(), work)
}

/// For a command that should start fast and stay small.
pub(crate) fn on_few_cores<T>(work: impl Future<Output = T>) -> T {
    run(
        Builder::new_multi_thread()
            .worker_threads(FEW_THREADS)
            .thread_keep_alive(SPARE_THREAD_LIFE)
            .on_thread_start(tarn_fuse::reset_scheduling),
        work,
    )
}

fn run<T>(builder: &mut Builder, work: impl Future<Output = T>) -> T {
    let (running, ended) = mpsc::channel();
    let runtime = start(builder, ended);
    let outcome = runtime.block_on(work);
    drop(running);
    runtime.shutdown_timeout(EXIT_PATIENCE);
    outcome
}

/// Tokio's way to say that it got no thread is a panic, which a release build cannot catch.
fn start(builder: &mut Builder, ended: Receiver<()>) -> Runtime {
    let usual = panic::take_hook();
    panic::set_hook(Box::new(|panic| {
        let failure = Failure::new(panic.payload_as_str().unwrap_or_default())
            .during("cannot start its threads")
            .hint("Check the limits on processes and on open files.");
        daemon::report_unstarted(&failure);
        process::exit(1);
    }));
    let runtime = builder.enable_all().build().unwrap_or_else(|error| panic!("{error}"));
    runtime.spawn_blocking(|| keep_reserve(ended));
    panic::set_hook(usual);
    runtime
}

/// Keeps one thread in the pool for blocking work, which then queues that work instead of panicking
/// when it can get no other. Between two turns, this thread empties the queue.
fn keep_reserve(ended: Receiver<()>) {
    if ended.recv_timeout(RESERVE_TURN) == Err(RecvTimeoutError::Timeout) {
        spawn_blocking(|| keep_reserve(ended));
    }
}
