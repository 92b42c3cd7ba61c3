//! Descriptors of whose open and close no watcher hears.
//!
//! Only those that come with fanotify's events are such. An open that fanotify refuses raises no event of its own.

use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::{io, thread};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{read, retry_on_intr, write};

/// Runs `open` in another thread. Its opens of files on the private mount of `root` fail, and this returns those files, open to read.
pub(super) fn files(root: &OwnedFd, open: impl FnOnce() + Send) -> Option<Vec<OwnedFd>> {
    thread::scope(|scope| {
        // It goes before that thread is joined, which frees any open that is waiting.
        let group = hold_opens(root)?;
        let (ended, end) = io::pipe().ok()?;
        thread::Builder::new().spawn_scoped(scope, move || (open(), drop(end))).ok()?;
        let mut files = Vec::new();
        loop {
            let mut events =
                [PollFd::new(&group, PollFlags::IN), PollFd::new(&ended, PollFlags::IN)];
            retry_on_intr(|| poll(&mut events, None)).ok()?;
            if !events[1].revents().is_empty() {
                return Some(files);
            }
            files.extend(refuse_next(&group));
        }
    })
}

fn hold_opens(root: &OwnedFd) -> Option<OwnedFd> {
    let class = libc::FAN_CLASS_CONTENT | libc::FAN_CLOEXEC | libc::FAN_NONBLOCK;
    let flags = (libc::O_RDONLY | libc::O_NONBLOCK | libc::O_CLOEXEC) as u32;
    // SAFETY: the descriptor that is returned is new, and the path ends with a zero.
    unsafe {
        let group = Some(libc::fanotify_init(class, flags)).filter(|number| *number >= 0)?;
        let (group, how) = (OwnedFd::from_raw_fd(group), libc::FAN_MARK_ADD | libc::FAN_MARK_MOUNT);
        let (root, path) = (root.as_raw_fd(), c".".as_ptr());
        (libc::fanotify_mark(group.as_raw_fd(), how, libc::FAN_OPEN_PERM, root, path) == 0)
            .then_some(group)
    }
}

/// If the kernel cannot open the file for us, it refuses that open itself.
fn refuse_next(group: &OwnedFd) -> Option<OwnedFd> {
    let mut event = [0; size_of::<libc::fanotify_event_metadata>()];
    read(group, &mut event).ok()?;
    let at = std::mem::offset_of!(libc::fanotify_event_metadata, fd);
    let number = Some(i32::from_ne_bytes(*event[at..].first_chunk()?)).filter(|it| *it >= 0)?;
    let _ = write(group, [number.to_ne_bytes(), libc::FAN_DENY.to_ne_bytes()].as_flattened());
    // SAFETY: the kernel has just made that descriptor.
    Some(unsafe { OwnedFd::from_raw_fd(number) })
}
