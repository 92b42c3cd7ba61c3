//! A daemon whose first thread has ended, while others may still be on their way out.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::{Pid, getppid};

use crate::readers::scheduling::restore;
use crate::threads::Thread;

const LOOK_INTERVAL: Duration = Duration::from_millis(2);
/// A daemon whose threads have all been stuck for so many looks counts as having ended.
const STILL_LOOKS: u32 = 25;

/// Brings the followers of `daemon` back from the idle class, since their escort has died. On a busy processor such a
/// thread is the last to end, so it must free the memory, which would take it many seconds.
pub(super) fn hasten(daemon: Pid) {
    let leader = Thread(daemon.as_raw_pid() as u32);
    let ids = threads_of(daemon).filter_map(|thread| thread.file_name().to_str()?.parse().ok());
    // A `/proc` of another pid namespace lists strangers.
    let own = ids.filter(|id| Thread(*id).belongs_to(leader));
    own.filter_map(|id| Pid::from_raw(id as i32)).for_each(restore);
}

/// Waits until no thread of `daemon` can read another request, which nobody would ever answer. Some may be stuck
/// in the kernel until the heir answers, so its end cannot be waited for.
pub(super) fn outlast(daemon: Pid) {
    let is_running = |thread: fs::DirEntry| {
        let status = fs::read_to_string(thread.path().join("status"));
        status.is_ok_and(|status| status.contains("\nState:\tR"))
    };
    let mut still_looks = 0;
    while getppid() == Some(daemon) && still_looks < STILL_LOOKS {
        // A follower may have been entering the idle class as it was killed.
        hasten(daemon);
        still_looks = if threads_of(daemon).any(is_running) { 0 } else { still_looks + 1 };
        sleep(LOOK_INTERVAL);
    }
}

/// There are none once it has ended, since its id may then be another process's.
fn threads_of(daemon: Pid) -> impl Iterator<Item = fs::DirEntry> {
    let path = (getppid() == Some(daemon)).then(|| format!("/proc/{daemon}/task"));
    path.into_iter().flat_map(fs::read_dir).flatten().flatten()
}
