//! The threads that a command runs on.

use std::mem::ManuallyDrop;
use std::time::Duration;
use std::{panic, process, thread};

use futures::future::join_all;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::block_in_place;

use crate::daemon;
use crate::failure::Failure;

/// A machine may run hundreds of mounts, each of which mostly waits.
pub(crate) const FEW_THREADS: u8 = 2;
/// For the tasks and blocking calls that are running to end.
const EXIT_PATIENCE: Duration = Duration::from_secs(1);

/// Time for a thread to start, or to end.
const RELIEF: Duration = Duration::from_millis(100);

/// For a command that has the machine to itself.
pub(crate) fn on_every_core<T>(work: impl Future<Output = T>) -> T {
    // Tokio's pool for blocking work panics if it is empty when the machine has no thread to give.
    run(Builder::new_multi_thread().thread_keep_alive(Duration::MAX), async {
        tokio::task::spawn_blocking(|| {});
        work.await
    })
}

/// For a command that should start fast and stay small. Its blocking work goes to `tarn_host::blocking`.
pub(crate) fn on_few_cores<T>(work: impl Future<Output = T>) -> T {
    run(Builder::new_multi_thread().worker_threads(FEW_THREADS.into()), work)
}

/// The same for a daemon, with a chosen number of threads, which must not be zero.
///
/// The runtime is never shut down. The threads that read the kernel's requests poll them until the
/// process ends, and a timer panics if it is polled after its runtime has gone.
pub(crate) fn until_exit<T>(count: u8, work: impl Future<Output = T>) -> T {
    // A steward needs three descriptors for each mount.
    let maximum = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let runtime =
        start(Builder::new_multi_thread().worker_threads(count.into()).thread_keep_alive(RELIEF));
    ManuallyDrop::new(runtime).block_on(work)
}

/// Replaces a daemon's worker threads with new ones. Only a thread's end frees its stack, its contexts for compression, and
/// the allocator's cache of its small blocks, each of which keeps a page from being given back (`journal/dormancy.md`).
pub(crate) async fn relieve_workers() {
    // A worker that blocks has its work taken over by a new thread, if the machine has one to give.
    let block = |_| tokio::spawn(async { block_in_place(|| thread::sleep(RELIEF)) });
    join_all((0..Handle::current().metrics().num_workers()).map(block)).await;
    tokio::time::sleep(2 * RELIEF).await;
}

fn run<T>(builder: &mut Builder, work: impl Future<Output = T>) -> T {
    let runtime = start(builder);
    let outcome = runtime.block_on(work);
    runtime.shutdown_timeout(EXIT_PATIENCE);
    outcome
}

/// Tokio's way to say that it got no thread is a panic, which a release build cannot catch.
fn start(builder: &mut Builder) -> Runtime {
    let usual = panic::take_hook();
    panic::set_hook(Box::new(|panic| {
        let failure = Failure::new(panic.payload_as_str().unwrap_or_default())
            .during("cannot start its threads")
            .hint("Check the limits on processes and on open files.");
        daemon::report_unstarted(&failure);
        process::exit(1);
    }));
    let runtime = builder.enable_all().build().unwrap_or_else(|error| panic!("{error}"));
    // A build that unwinds, as for tests, would lose only the task, and leave its request unanswered for ever.
    panic::set_hook(Box::new(move |panic| {
        usual(panic);
        process::abort();
    }));
    runtime
}

#[cfg(test)]
mod tests {
    use std::env;
    use std::os::unix::process::ExitStatusExt;

    use rustix::process::{DumpableBehavior, set_dumpable_behavior};

    use super::*;

    #[test]
    fn a_panic_in_any_task_ends_the_process() {
        const IS_CHILD: &str = "TARN_TEST_PANICS";
        if env::var_os(IS_CHILD).is_some() {
            set_dumpable_behavior(DumpableBehavior::NotDumpable).unwrap();
            return until_exit(1, async { _ = tokio::spawn(async { panic!("a bug") }).await });
        }
        let mut child = process::Command::new(env::current_exe().unwrap());
        let ended = child.arg("a_panic_in_any_task").env(IS_CHILD, "").output().unwrap();
        assert_eq!(ended.status.signal(), Some(libc::SIGABRT));
    }
}
