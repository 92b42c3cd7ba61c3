//! Doing without descriptors.
//!
//! Sockets can take all that a daemon may have. A look in `/proc` must not fail for that, since its caller would be
//! taken for one that cannot be seen, or that has nothing open. Nor can it wait, since none need ever be closed. But the limit is
//! on each table of descriptors, so the look is made again by a thread that has an empty one.

use std::{io, thread};

/// The outcome of `look`, whether or not the process has a descriptor free.
///
/// It must use no descriptor that it has not opened, and must close all of those.
pub(crate) fn look<T: Send>(look: impl Fn() -> io::Result<T> + Sync) -> Option<T> {
    match look() {
        Err(error) if is_shortage(&error) => with_empty_table(&look),
        outcome => outcome.ok(),
    }
}

/// The same for a list that is read as it is gone through. Without a free descriptor, all of it is read at once.
pub(crate) fn list<I: Iterator<Item: Send>>(
    open: impl Fn() -> io::Result<I> + Sync,
) -> Option<impl Iterator<Item = I::Item>> {
    let (unread, read) = match open() {
        Err(error) if is_shortage(&error) => (None, with_empty_table(|| Ok(open()?.collect()))?),
        opened => (Some(opened.ok()?), Vec::new()),
    };
    Some(unread.into_iter().flatten().chain(read))
}

pub(crate) fn is_shortage(error: &io::Error) -> bool {
    error.raw_os_error() == Some(libc::EMFILE)
}

fn with_empty_table<T: Send>(work: impl FnOnce() -> io::Result<T> + Send) -> Option<T> {
    let apart = || {
        // SAFETY: only this thread loses the descriptors, and it uses none of them. They are not even copied.
        unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) };
        work()
    };
    thread::scope(|scope| thread::Builder::new().spawn_scoped(scope, apart).ok()?.join().ok()?.ok())
}
