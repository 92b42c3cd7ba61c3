//! The threads that a command runs on.

use std::time::Duration;

use tokio::runtime::Builder;

/// A machine may run hundreds of mounts, each of which mostly waits.
const FEW_THREADS: usize = 3;
/// For the same reason, a thread that was started for a blocking call does not stay for long.
const SPARE_THREAD_LIFE: Duration = Duration::from_secs(1);
/// For a blocking call to end, so that no thread is left in the kernel waiting for this process.
const EXIT_PATIENCE: Duration = Duration::from_secs(1);

/// For a command that has the machine to itself.
pub(crate) fn on_every_core<T>(work: impl Future<Output = T>) -> T {
    run(&mut Builder::new_multi_thread(), work)
}

/// For a command that should start fast and stay small.
pub(crate) fn on_few_cores<T>(work: impl Future<Output = T>) -> T {
    run(
        Builder::new_multi_thread()
            .worker_threads(FEW_THREADS)
            .thread_keep_alive(SPARE_THREAD_LIFE),
        work,
    )
}

fn run<T>(builder: &mut Builder, work: impl Future<Output = T>) -> T {
    let runtime = builder.enable_all().build().expect("the system has threads to spare");
    let outcome = runtime.block_on(work);
    runtime.shutdown_timeout(EXIT_PATIENCE);
    outcome
}
