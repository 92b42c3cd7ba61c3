//! Knowing when every RELEASE that the kernel has queued has been begun.
//!
//! Several threads read requests, so a later one can overtake a RELEASE that has been read.

use std::fs::File;
use std::mem::MaybeUninit;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use fuse_abi::linux::fuse_opcode::{FUSE_IOCTL, FUSE_RELEASE};
use rustix::buffer::spare_capacity;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::time::{sleep, timeout};

use crate::request::RawRequest;

const LOOK_INTERVAL: Duration = Duration::from_millis(1);
/// A busy mount may never be seen with nothing to read, but by then it has read what came before.
const PATIENCE: Duration = Duration::from_millis(250);

/// Counts the reads that are under way, and the releases that have been read but not begun.
#[derive(Default)]
pub(crate) struct Intake(AtomicUsize);

impl Intake {
    /// Reads a request into the spare room of `buffer`, which is empty.
    pub(crate) fn read(&self, device: &File, buffer: &mut Vec<u8>) -> rustix::io::Result<usize> {
        self.0.fetch_add(1, Ordering::SeqCst);
        let outcome = rustix::io::read(device, spare_capacity(buffer));
        let kind = RawRequest::parse(buffer).and_then(|request| request.opcode());
        if matches!(kind, Some(FUSE_RELEASE | FUSE_IOCTL)) {
            end_if_killed();
        }
        if kind != Some(FUSE_RELEASE) {
            self.0.fetch_sub(1, Ordering::SeqCst);
        }
        outcome
    }

    pub(crate) fn note_release_begun(&self) {
        self.0.fetch_sub(1, Ordering::SeqCst);
    }

    /// Waits until the releases that the kernel has queued so far have been begun.
    pub(crate) async fn drain(&self, device: &File) {
        let is_queue_empty =
            || poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&Timespec::default())) == Ok(0);
        let drained = async {
            while !is_queue_empty() {
                sleep(LOOK_INTERVAL).await;
            }
            self.all_begun().await;
        };
        let _ = timeout(PATIENCE, drained).await;
    }

    /// Waits until the releases that were queued ahead of a request that has been read have been begun.
    pub(crate) async fn catch_up(&self) {
        let _ = timeout(PATIENCE, self.all_begun()).await;
    }

    async fn all_begun(&self) {
        while self.0.load(Ordering::SeqCst) > 0 {
            sleep(LOOK_INTERVAL).await;
        }
    }
}

/// Does not return if any thread of this process has been told of a kill.
///
/// The kernel drops a write-back that such a thread was reading. No other may then release that mapping's handle, from which
/// an heir infers the loss, or confirm its batch. The threads are told one by one, under a lock that this call takes.
fn end_if_killed() {
    // SAFETY: it only writes one set.
    unsafe { libc::sigpending(MaybeUninit::uninit().as_mut_ptr()) };
}
