//! What is left of a `tarn mount --foreground` once its daemon has been replaced.
//!
//! Whoever has started it takes its end for that of the mount. So it stays, passes on a signal to stop, and ends as the last daemon does.

use std::time::Duration;

use rustix::process::{Signal, geteuid};
use tarn_fuse::MountEntry;
use tarn_host::blocking::Thread;
use tokio::time::sleep;

use crate::control::Daemon;
use crate::failure::Failure;

/// The signal is repeated, since a daemon that is being replaced just then may miss it.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(500);

pub(super) async fn attend(device: String, stop: impl Future<Output = ()>) -> Result<(), Failure> {
    // As the first process of a container, it becomes the parent of every later daemon and sentinel.
    // SAFETY: ignoring a signal runs no code.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_IGN) };
    let (directory, source) = Default::default();
    let mount = MountEntry { directory, source, device, owner: geteuid().as_raw() };
    let pass_on = async {
        stop.await;
        loop {
            let _ = Daemon::connect(&mount).map(|daemon| daemon.signal(Signal::TERM));
            sleep(SIGNAL_INTERVAL).await;
        }
    };
    let watched = mount.clone();
    let outlast = move || loop {
        let daemon = Daemon::connect(&watched)?.watch_for_exit();
        if let Some(verdict) = daemon.ok().and_then(Daemon::await_verdict) {
            return verdict;
        }
    };
    tokio::select! {
        verdict = Thread::wait_for_one().await.run(outlast) => verdict,
        never = pass_on => never,
    }
}
