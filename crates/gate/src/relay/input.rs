//! Passing on a pipe that the command reads, without taking more from it than members do.
//!
//! The caller may want the rest, as in `while read name; do tarn run ...; done`. So bytes are only copied inside, and are removed
//! outside once they have been read there. The kernel tells of a read only if the pipe was full. But the one inside is no larger,
//! so it is full whenever the one outside is, and otherwise nobody waits for that news.
//!
//! Nothing tells how much a member is about to read, so another reader outside can take the same bytes meanwhile. What is removed is
//! therefore compared with what members have got.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};

use rustix::fs::OFlags;
use rustix::io::{Errno, ioctl_fionread};
use rustix::pipe::{SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size, splice, tee};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::copy::Flushes;
use super::end::{is_deserted, register};
use crate::gate::Gate;

const USUAL_PIPE_BYTES: usize = 64 << 10;
const BULK_PIPE_BYTES: usize = 1 << 20;

/// Why a pipe cannot be passed on any longer.
enum Stop {
    /// Members have read bytes that another reader has taken too.
    Shared,
    Broken,
}

impl<E: Into<io::Error>> From<E> for Stop {
    fn from(_: E) -> Self {
        Self::Broken
    }
}

pub(super) struct Input {
    outside: AsyncFd<OwnedFd>,
    /// `tee` begins at the start, so what has been copied already is dropped from this pipe.
    stage: (io::PipeReader, io::PipeWriter),
    null: File,
    /// Both count from the start of what is outside.
    admitted: usize,
    copied: Vec<u8>,
}

impl Input {
    /// Also returns the keeper's end of the command's pipe.
    pub(super) fn new(inside: OwnedFd, outside: OwnedFd) -> io::Result<(Self, AsyncFd<OwnedFd>)> {
        let stage = io::pipe()?;
        let size = fcntl_getpipe_size(&outside)?.min(fcntl_getpipe_size(&stage.1)?);
        fcntl_setpipe_size(&inside, size.min(fcntl_getpipe_size(&inside)?))?;
        let null = File::options().write(true).open("/dev/null")?;
        Ok((
            Self { outside: register(outside)?, stage, null, admitted: 0, copied: Vec::new() },
            register(inside)?,
        ))
    }

    /// The one flush, at the command's end, removes what has been read so far. This returns once no member has the pipe open, or after
    /// both that flush and the end of the input. It never does after `on_sharing`, which must end the run.
    pub(super) async fn carry(
        mut self,
        gate: &Gate,
        inside: AsyncFd<OwnedFd>,
        flushes: &mut Flushes,
        on_sharing: impl FnOnce(),
    ) {
        // Members must not take that for the end of their input.
        let mut inside = Some(inside);
        if let Err(Stop::Shared) = self.copy(gate, &mut inside, flushes).await {
            on_sharing();
            std::future::pending().await
        }
    }

    async fn copy(
        &mut self,
        gate: &Gate,
        own_end: &mut Option<AsyncFd<OwnedFd>>,
        flushes: &mut Flushes,
    ) -> Result<(), Stop> {
        let Some(inside) = &*own_end else { return Ok(()) };
        let (mut has_ended, mut is_flushed) = (false, false);
        while !has_ended || self.copied.len() < self.admitted {
            tokio::select! {
                Some(flush) = flushes.recv() => {
                    self.remove_read(inside)?;
                    is_flushed = true;
                    _ = flush.send(());
                }
                news = self.await_news(), if !has_ended => {
                    (self.admitted, has_ended) = news?;
                    // A writer may have shrunk its pipe.
                    let size = fcntl_getpipe_size(&self.outside)?;
                    if size < fcntl_getpipe_size(inside)? {
                        _ = fcntl_setpipe_size(inside, size);
                    }
                    // A writer that fills the pipe would otherwise wait for each admission.
                    if self.admitted == USUAL_PIPE_BYTES && size == USUAL_PIPE_BYTES {
                        _ = fcntl_setpipe_size(&self.outside, BULK_PIPE_BYTES);
                    }
                    if gate.admit().await.is_err() {
                        // Members must not take that for the end of their input.
                        return std::future::pending().await;
                    }
                }
                event = inside.ready(Interest::WRITABLE | Interest::ERROR) => event?.clear_ready(),
            }
            if is_deserted(inside) {
                return self.remove_read(inside).map(drop);
            }
            while self.remove_read(inside)? | self.top_up(inside)? {}
        }
        let path = format!("/proc/self/fd/{}", inside.as_raw_fd());
        let reader =
            rustix::fs::open(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, 0.into());
        *own_end = None;
        if !self.copied.is_empty()
            && !is_flushed
            && let Some(flush) = flushes.recv().await
        {
            self.remove_read(reader?)?;
            _ = flush.send(());
        }
        Ok(())
    }

    /// How many bytes are outside, and whether they are the last.
    async fn await_news(&self) -> io::Result<(usize, bool)> {
        let look =
            |outside: &OwnedFd| match (is_deserted(outside), ioctl_fionread(outside)? as usize) {
                (false, count) if count <= self.admitted => Err(Errno::AGAIN.into()),
                (has_ended, count) => Ok((count.max(self.copied.len()), has_ended)),
            };
        self.outside.async_io(Interest::READABLE, look).await
    }

    /// Copies inside as much as there is room for, and says whether that was anything.
    fn top_up(&mut self, inside: impl AsFd) -> io::Result<bool> {
        let copied = self.copied.len();
        // Another reader may have taken some.
        self.admitted = self.admitted.min(ioctl_fionread(&self.outside)? as usize).max(copied);
        if self.admitted == copied {
            return Ok(false);
        }
        let staged =
            tee(&self.outside, &self.stage.1, self.admitted, SpliceFlags::NONBLOCK).unwrap_or(0);
        self.clear_stage(copied);
        let given = tee(&self.stage.0, inside, staged, SpliceFlags::NONBLOCK).unwrap_or(0);
        let bytes = self.read_stage(given)?;
        self.copied.extend(&bytes);
        self.clear_stage(staged);
        Ok(given > 0)
    }

    /// Says whether members have read anything.
    fn remove_read(&mut self, inside: impl AsFd) -> Result<bool, Stop> {
        let read = self.copied.len().saturating_sub(ioctl_fionread(inside)? as usize);
        let mut left = read;
        while left > 0 {
            // Unlike a `read`, this can be kept from waiting without a change to the caller's flags.
            let taken =
                splice(&self.outside, None, &self.stage.1, None, left, SpliceFlags::NONBLOCK);
            let Ok(taken @ 1..) = taken else { return Err(Stop::Shared) };
            let bytes = self.read_stage(taken)?;
            if self.copied[..taken] != bytes {
                return Err(Stop::Shared);
            }
            self.copied.drain(..taken);
            left -= taken;
        }
        self.admitted -= read;
        Ok(read > 0)
    }

    fn read_stage(&self, count: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; count];
        (&self.stage.0).read_exact(&mut bytes).map(|()| bytes)
    }

    fn clear_stage(&self, most: usize) {
        _ = splice(&self.stage.0, None, &self.null, None, most, SpliceFlags::NONBLOCK);
    }
}
