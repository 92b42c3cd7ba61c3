//! A recursive inotify watcher. It makes the daemon replay other mounts' changes through its own
//! mount, which must alter no answer that any program gets. The events themselves are not judged.

use std::fs;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::Duration;

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

const INTERVAL: Duration = Duration::from_secs(1);
/// Directories that are being moved into one another can lead a walk on and on.
const DEPTH_MAX: u32 = 6;

pub(super) fn watch_everything(running: &AtomicBool) {
    let watcher = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC).expect("no inotify");
    let (mut buffer, mut events) = ([MaybeUninit::uninit(); 1 << 14], 0_u64);
    while running.load(Ordering::Relaxed) {
        watch(&watcher, Path::new("."), 0, running);
        sleep(INTERVAL);
        let mut reader = inotify::Reader::new(&watcher, &mut buffer);
        while running.load(Ordering::Relaxed) && reader.next().is_ok() {
            events += 1;
        }
    }
    eprintln!("inotify raised {events} events");
}

/// Faults and other mounts' changes make any of these calls fail, and the next walk tries again.
fn watch(watcher: &OwnedFd, directory: &Path, depth: u32, running: &AtomicBool) {
    let changes = WatchFlags::ALL_EVENTS
        - (WatchFlags::ACCESS | WatchFlags::OPEN | WatchFlags::CLOSE_NOWRITE);
    inotify::add_watch(watcher, directory, changes).ok();
    for entry in fs::read_dir(directory).into_iter().flatten().map_while(Result::ok) {
        let is_directory = entry.file_type().is_ok_and(|kind| kind.is_dir());
        if is_directory && depth < DEPTH_MAX && running.load(Ordering::Relaxed) {
            watch(watcher, &entry.path(), depth + 1, running);
        }
    }
}
