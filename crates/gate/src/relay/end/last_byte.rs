//! Passing on the reset of a Unix socket, which comes only from closing one that has bytes unread.
//!
//! So the last byte that the keeper has copied stays in its socket, until the reader on the other side has taken all.

use std::future::pending;
use std::io;
use std::mem::MaybeUninit;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::sockopt::socket_error;
use rustix::net::{RecvFlags, recv};

use super::{Chunk, End, PIECE_BYTES, deserted_or};

#[derive(Default)]
pub(super) struct LastByte {
    is_kept: AtomicBool,
    copied_bytes: AtomicUsize,
}

impl LastByte {
    pub(super) fn count(&self) -> usize {
        self.is_kept.load(Relaxed).into()
    }

    pub(super) fn read(&self, end: &End) -> io::Result<Chunk> {
        if self.is_kept.load(Relaxed) {
            let has_ended =
                poll(&mut [PollFd::new(end, PollFlags::RDHUP)], Some(&Timespec::default()))? > 0;
            if end.count(libc::FIONREAD as _) <= 1 {
                return match has_ended {
                    false => Err(Errno::AGAIN.into()),
                    true if end.is_reset() => Err(Errno::CONNRESET.into()),
                    true => Ok(Chunk::default()),
                };
            }
            end.drop_last_byte();
        }
        let chunk = end.read_with(RecvFlags::DONTWAIT | RecvFlags::PEEK).inspect_err(|error| {
            end.was_reset.fetch_or(error.kind() == io::ErrorKind::ConnectionReset, Relaxed);
        })?;
        let mut left = chunk.bytes.len().saturating_sub(1);
        while left > 0 {
            left -= recv(
                end,
                &mut [MaybeUninit::<u8>::uninit(); PIECE_BYTES][..left],
                RecvFlags::DONTWAIT,
            )?
            .1;
        }
        self.is_kept.store(!chunk.bytes.is_empty(), Relaxed);
        self.copied_bytes.fetch_add(chunk.bytes.len(), Relaxed);
        Ok(chunk)
    }
}

impl End {
    /// Call it before the first read, and only on a socket that nobody else reads.
    pub(crate) fn keep_last_byte(&mut self) {
        self.last_byte = self.is_unix().then(LastByte::default);
    }

    /// Drops that byte whenever all has been read from `to`, since its whole buffer counts against its sender.
    pub(crate) async fn follow_reader(&self, to: &End) -> ! {
        if self.last_byte.is_some() {
            let catch_up = || {
                // The kernel still counts 1 for the last buffer as it wakes us.
                if to.count(libc::TIOCOUTQ as _) <= 1 {
                    self.drop_last_byte_if_sent(to);
                }
                false
            };
            deserted_or(to, catch_up).await;
        }
        pending().await
    }

    pub(crate) fn drop_last_byte_if_sent(&self, to: &End) {
        let is_sent = |it: &LastByte| it.copied_bytes.load(Relaxed) == to.sent_bytes.load(Relaxed);
        if self.last_byte.as_ref().is_some_and(is_sent) && !to.is_reset() {
            self.drop_last_byte();
        }
    }

    pub(crate) fn drop_last_byte(&self) {
        if self.last_byte.as_ref().is_some_and(|it| it.is_kept.swap(false, Relaxed)) {
            _ = recv(self, &mut [0], RecvFlags::DONTWAIT);
        }
    }

    pub(crate) fn is_reset(&self) -> bool {
        let is_now = socket_error(self).is_ok_and(|error| error.is_err());
        self.was_reset.fetch_or(is_now, Relaxed) || is_now
    }
}
