//! What a relay reads and writes.
//!
//! An inherited descriptor shares its flags with the caller's, so none of those is made non-blocking.

mod splice;

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags};
use rustix::termios::{OutputModes, tcgetattr};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// More than a pipe or a terminal holds, so that one read empties it.
pub(super) const PIECE_BYTES: usize = 128 << 10;

pub(super) trait Sink: Sync {
    fn write(&self, bytes: Vec<u8>) -> impl Future<Output = io::Result<()>> + Send;
}

/// A stream socket, or the keeper's own end of a pipe or a terminal.
pub(super) struct End {
    descriptor: AsyncFd<OwnedFd>,
    is_socket: bool,
    /// The kernel reports a reset once. If a write has had it, a read sees a clean end.
    was_reset: AtomicBool,
}

impl End {
    pub(super) fn socket(socket: OwnedFd) -> io::Result<Self> {
        Ok(Self { descriptor: register(socket)?, is_socket: true, was_reset: false.into() })
    }

    pub(super) fn own(source: OwnedFd) -> io::Result<Self> {
        rustix::io::ioctl_fionbio(&source, true)?;
        Ok(Self { descriptor: register(source)?, is_socket: false, was_reset: false.into() })
    }

    /// Empty at the end of the stream. No memory is taken while it waits.
    pub(super) async fn read(&self) -> io::Result<Vec<u8>> {
        self.descriptor.async_io(Interest::READABLE, |_| self.read_now()).await
    }

    pub(super) fn read_now(&self) -> io::Result<Vec<u8>> {
        let mut buffer = [MaybeUninit::uninit(); PIECE_BYTES];
        let (bytes, _) = match self.is_socket {
            true => rustix::net::recv(self, &mut buffer, RecvFlags::DONTWAIT)?.0,
            false => rustix::io::read(self, &mut buffer)?,
        };
        if bytes.is_empty() && self.was_reset.load(Relaxed) {
            return Err(Errno::CONNRESET.into());
        }
        Ok(bytes.to_vec())
    }

    fn note_reset(&self, moved: Result<usize, Errno>) -> io::Result<usize> {
        if moved.is_err_and(|error| !matches!(error, Errno::AGAIN | Errno::PIPE)) {
            self.was_reset.store(true, Relaxed);
        }
        Ok(moved?)
    }
}

impl AsFd for End {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.descriptor.get_ref().as_fd()
    }
}

impl Sink for End {
    async fn write(&self, bytes: Vec<u8>) -> io::Result<()> {
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let send = |socket: &OwnedFd| {
                let sent =
                    rustix::net::send(socket, rest, SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
                self.note_reset(sent)
            };
            rest = &rest[self.descriptor.async_io(Interest::WRITABLE, send).await?..];
        }
        Ok(())
    }
}

/// The caller's pipe, terminal or file, which is written on a thread that may block.
pub(super) struct Blocking {
    pub(super) descriptor: Arc<OwnedFd>,
    pub(super) is_terminal: bool,
}

impl Sink for Blocking {
    async fn write(&self, mut bytes: Vec<u8>) -> io::Result<()> {
        let sink = self.descriptor.clone();
        // Unless it is raw, a terminal puts a return before each newline, as the inner one already has.
        let returns = OutputModes::OPOST | OutputModes::ONLCR;
        if self.is_terminal && tcgetattr(&sink).is_ok_and(|it| it.output_modes.contains(returns)) {
            let kept = (0..bytes.len()).filter(|&at| !bytes[at..].starts_with(b"\r\n"));
            bytes = kept.map(|at| bytes[at]).collect();
        }
        let write = move || {
            let mut rest = &bytes[..];
            while !rest.is_empty() {
                match rustix::io::write(&sink, rest) {
                    Ok(length) => rest = &rest[length..],
                    Err(Errno::AGAIN | Errno::INTR) => {
                        _ = poll(&mut [PollFd::new(&sink, PollFlags::OUT)], None);
                    }
                    Err(error) => return Err(error.into()),
                }
            }
            Ok(())
        };
        tokio::task::spawn_blocking(write).await?
    }
}

/// Resolves once nobody is left at the other end, which for a file is never.
pub(super) async fn deserted(end: impl AsFd) {
    // A copy has a readiness of its own, so clearing that takes no wake-up from a writer.
    if let Ok(copy) = end.as_fd().try_clone_to_owned().and_then(register) {
        while let Ok(mut event) = copy.writable().await {
            if event.ready().is_write_closed() {
                return;
            }
            event.clear_ready();
        }
    }
    std::future::pending().await
}

/// Whether nobody is left at the other end.
pub(crate) fn is_deserted(end: impl AsFd) -> bool {
    poll(&mut [PollFd::new(&end, PollFlags::empty())], Some(&Timespec::default())) == Ok(1)
}

fn register(descriptor: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: the descriptor is owned, so it stays open for as long as it is registered.
    Ok(unsafe { AsyncFd::register(descriptor) }?)
}
