//! The descriptor through which requests come and replies go.

use std::fs::File;
use std::io::{self, IoSlice, Write};
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use crossbeam_queue::SegQueue;
use fuse_abi::linux::fuse_out_header;
use rustix::event::{EventfdFlags, eventfd};
use zerocopy::IntoBytes;

use crate::intake::Intake;
use crate::shutter::Shutter;

/// A connection to the kernel. A `Reply` is dropped only once it has been sent.
pub struct Channel<Reply> {
    pub(crate) device: File,
    intake: Intake,
    shutter: Shutter,
    keeps_buffers_resident: AtomicBool,
    /// The answers to requests that had to wait. A reader thread sends them, because the kernel can
    /// block the thread that sends a reply, and the runtime's few threads must stay free to renew
    /// the mount's leases.
    late_answers: SegQueue<Answer<Reply>>,
    /// An event descriptor that counts those answers.
    pub(crate) late_count: OwnedFd,
    changes_under_way: AtomicUsize,
}

/// A reply that is ready to be sent.
pub struct Answer<Reply> {
    /// The id of its request.
    pub id: u64,
    /// What follows the header, or else an `errno`.
    pub outcome: Result<Reply, i32>,
    /// Whether sending it ends a change that [`Channel::begin_change`] has counted.
    pub ends_change: bool,
}

impl<Reply: AsRef<[u8]>> Channel<Reply> {
    /// Takes a connection whose first request has been answered.
    pub fn new(device: File) -> io::Result<Self> {
        let flags = EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK | EventfdFlags::SEMAPHORE;
        let (intake, shutter, late_answers, changes_under_way) = Default::default();
        let late_count = eventfd(0, flags)?;
        Ok(Self {
            device,
            intake,
            shutter,
            keeps_buffers_resident: false.into(),
            late_answers,
            changes_under_way,
            late_count,
        })
    }

    /// The descriptor through which requests are read.
    pub fn device(&self) -> &File {
        &self.device
    }

    /// Counts a change as being under way, until its answer has been sent.
    pub fn begin_change(&self) {
        self.changes_under_way.fetch_add(1, SeqCst);
    }

    /// Takes that back, or follows the answer.
    pub fn end_change(&self) {
        self.changes_under_way.fetch_sub(1, SeqCst);
    }

    /// Whether any is counted.
    pub fn has_changes_under_way(&self) -> bool {
        self.changes_under_way.load(SeqCst) > 0
    }

    /// Lets no request be read and no reply be sent until [`Self::reopen`]. Returns false if one is still on its way
    /// after a short wait, so that this process's end could fail it.
    pub fn shut(&self) -> bool {
        self.shutter.shut()
    }

    /// Undoes that, whatever it has returned.
    pub fn reopen(&self) {
        self.shutter.open();
    }

    /// The server must call this once for each RELEASE.
    pub fn note_release_begun(&self) {
        self.intake.note_release_begun();
    }

    /// Waits until the releases that the kernel has queued so far have been begun.
    pub async fn drain(&self) {
        self.intake.drain(&self.device).await;
    }

    /// Waits until the releases that were queued ahead of a request that has been read have been begun.
    pub async fn catch_up(&self) {
        self.intake.catch_up().await;
    }

    /// Leaves `answer` for a reader thread to send.
    pub fn answer_late(&self, answer: Answer<Reply>) {
        self.late_answers.push(answer);
        rustix::io::write(&self.late_count, &1_u64.to_ne_bytes())
            .expect("the count is far from full");
    }

    pub(crate) fn take_late_answer(&self) -> Option<Answer<Reply>> {
        rustix::io::read(&self.late_count, &mut [0; 8]).ok()?;
        self.late_answers.pop()
    }

    /// From now on a kill fails no request that is just being read. The kernel gives up on one, with EIO, if it meets a
    /// page of the buffer that is not in memory, and does not send it again.
    pub fn keep_buffers_resident(&self) {
        self.keeps_buffers_resident.store(true, SeqCst);
    }

    /// Reads a request into the spare room of `buffer`, which is empty.
    pub(crate) fn read(&self, buffer: &mut Vec<u8>) -> rustix::io::Result<usize> {
        if self.keeps_buffers_resident.load(SeqCst) {
            for page in buffer.spare_capacity_mut().chunks_mut(rustix::param::page_size()) {
                page[0].write(0);
                page[page.len() - 1].write(0);
            }
        }
        self.shutter.pass(|| self.intake.read(&self.device, buffer))
    }

    /// Sends an answer from the calling thread.
    pub fn send(&self, Answer { id: unique, outcome, ends_change }: Answer<Reply>) {
        let (error, body) = match &outcome {
            Ok(reply) => (0, reply.as_ref()),
            Err(errno) => (-errno, &[][..]),
        };
        let len = (size_of::<fuse_out_header>() + body.len()) as u32;
        let header = fuse_out_header { len, error, unique };
        let parts = [header.as_bytes(), body].map(IoSlice::new);
        match self.shutter.pass(|| (&self.device).write_vectored(&parts)) {
            // Its caller has been killed, or the connection has ended.
            Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ENODEV)) => {}
            Err(error) => tracing::error!(%error, "the kernel refused a reply"),
            Ok(_) => {}
        }
        if ends_change {
            self.end_change();
        }
    }
}
