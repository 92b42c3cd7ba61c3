//! Passing on a pipe that the command reads, without taking more from it than members do.
//!
//! The caller may want the rest, as in `while read name; do tarn run ...; done`. So bytes are only copied inside, a page at a time,
//! and are removed outside once they have been read there.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;

use rustix::event::PollFlags;
use rustix::io::{Errno, ioctl_fionread};
use rustix::pipe::{SpliceFlags, fcntl_setpipe_size, splice, tee};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::copy::Flushes;
use super::end::{deserted, is_deserted, is_flagged, register};
use crate::gate::Gate;

pub(super) struct Input {
    inside: AsyncFd<OwnedFd>,
    outside: AsyncFd<OwnedFd>,
    null: File,
}

impl Input {
    pub(super) fn new(inside: OwnedFd, outside: OwnedFd) -> io::Result<Self> {
        // A pipe of one page is writable just when it is empty.
        fcntl_setpipe_size(&inside, 1)?;
        let null = File::options().write(true).open("/dev/null")?;
        Ok(Self { inside: register(inside)?, outside: register(outside)?, null })
    }

    /// Returns at the end of the input, or once no member has it open. A flush removes what has been read so far.
    pub(super) async fn carry(self, gate: &Gate, mut flushes: Flushes) -> io::Result<()> {
        // Both count from the start of what is outside.
        let (mut admitted, mut copied) = (0, 0);
        loop {
            let is_over = tokio::select! {
                Some(flush) = flushes.recv() => {
                    self.remove_read(&mut admitted, &mut copied)?;
                    _ = flush.send(());
                    false
                }
                more = self.admit(gate), if admitted == 0 => {
                    admitted = more?;
                    admitted == 0
                }
                () = deserted(&self.inside), if admitted == 0 => true,
                emptied = self.await_empty(), if admitted > 0 => {
                    emptied?;
                    self.remove_read(&mut admitted, &mut copied)?;
                    is_deserted(&self.inside)
                }
            };
            if is_over {
                return Ok(());
            } else if copied == 0 && admitted > 0 {
                match tee(&self.outside, &self.inside, admitted, SpliceFlags::NONBLOCK) {
                    Ok(length @ 1..) => copied = length,
                    // Another reader has taken them.
                    Ok(0) | Err(Errno::AGAIN) => admitted = 0,
                    Err(error) => return Err(error.into()),
                }
            }
        }
    }

    /// How many bytes have come, and may enter. There are none at the end.
    async fn admit(&self, gate: &Gate) -> io::Result<usize> {
        let look = |outside: &OwnedFd| match (is_deserted(outside), ioctl_fionread(outside)?) {
            (false, 0) => Err(Errno::AGAIN.into()),
            (_, count) => Ok(count as usize),
        };
        let count = self.outside.async_io(Interest::READABLE, look).await?;
        match gate.admit().await {
            Ok(()) => Ok(count),
            // Members must not take that for the end of their input.
            Err(_) => std::future::pending().await,
        }
    }

    async fn await_empty(&self) -> io::Result<()> {
        let look = |inside: &OwnedFd| match is_flagged(inside, PollFlags::OUT) {
            true => Ok(()),
            false => Err(Errno::AGAIN.into()),
        };
        self.inside.async_io(Interest::WRITABLE | Interest::ERROR, look).await
    }

    fn remove_read(&self, admitted: &mut usize, copied: &mut usize) -> io::Result<()> {
        let read = copied.saturating_sub(ioctl_fionread(&self.inside)? as usize);
        _ = splice(&self.outside, None, &self.null, None, read, SpliceFlags::NONBLOCK);
        (*admitted, *copied) = (*admitted - read, *copied - read);
        Ok(())
    }
}
