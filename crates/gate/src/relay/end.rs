//! What a relay reads and writes.
//!
//! An inherited descriptor shares its flags with the caller's, so none of those is made non-blocking.

mod credentials;
mod last_byte;
mod pages;
mod splice;

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::sockopt::socket_domain;
use rustix::net::{AddressFamily, RecvFlags, SendFlags};
use rustix::termios::{OutputModes, tcgetattr};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use self::last_byte::LastByte;
use self::pages::Sluice;
use crate::user::User;

/// More than a pipe or a terminal holds, so that one read empties it.
pub(super) const PIECE_BYTES: usize = 128 << 10;
const QUIETLY: SendFlags = SendFlags::DONTWAIT.union(SendFlags::NOSIGNAL);
/// What an OpenSSH master and its client first say to each other. They go on to pass descriptors, which no relay carries, and the
/// client would then give up. If this is cut off, it makes a connection of its own.
const SSH_SHARING_GREETING: [u8; 12] = [0, 0, 0, 8, 0, 0, 0, 1, 0, 0, 0, 4];

/// What one read has brought. It has no bytes at the end of the stream.
#[derive(Default)]
pub(super) struct Chunk {
    pub(super) bytes: Vec<u8>,
    /// It is one byte, which was sent with `MSG_OOB`.
    is_urgent: bool,
    /// The offsets at which one write must end, and the next begin.
    cuts: Vec<usize>,
    sender: Option<User>,
}

pub(super) trait Sink: Sync {
    fn write(&self, chunk: Chunk) -> impl Future<Output = io::Result<()>> + Send;

    /// Fails if a `close` would, for what has been written so far.
    fn confirm(&self) -> impl Future<Output = io::Result<()>> + Send {
        async { Ok(()) }
    }
}

/// A stream socket, or the keeper's own end of a pipe or a terminal.
pub(super) struct End {
    descriptor: AsyncFd<OwnedFd>,
    medium: Medium,
    /// The kernel reports a reset once. If a write has had it, a read sees a clean end.
    was_reset: AtomicBool,
    sent_bytes: AtomicUsize,
    read_bytes: AtomicUsize,
    last_byte: Option<LastByte>,
    /// Whom `SO_PASSCRED` shows as the sender of a chunk that names none, if not the keeper.
    sender: Option<User>,
    /// Whether the other end has been closed, even if its last bytes have yet to arrive.
    pub(super) has_left: Box<dyn Fn() -> bool + Send + Sync>,
}

enum Medium {
    Tcp,
    Unix,
    Bytes,
    Pages(Sluice),
}

impl End {
    pub(super) fn socket(socket: OwnedFd) -> io::Result<Self> {
        let is_unix = socket_domain(&socket)? == AddressFamily::UNIX;
        Self::new(socket, if is_unix { Medium::Unix } else { Medium::Tcp })
    }

    /// If `keeps_writes_whole`, it must be a pipe.
    pub(super) fn own(source: OwnedFd, keeps_writes_whole: bool) -> io::Result<Self> {
        rustix::io::ioctl_fionbio(&source, true)?;
        let medium = if keeps_writes_whole { Medium::Pages(Sluice::new()?) } else { Medium::Bytes };
        Self::new(source, medium)
    }

    fn new(descriptor: OwnedFd, medium: Medium) -> io::Result<Self> {
        let ((was_reset, sent_bytes, read_bytes), has_left) =
            (Default::default(), Box::new(|| false));
        Ok(Self {
            descriptor: register(descriptor)?,
            medium,
            was_reset,
            sent_bytes,
            read_bytes,
            last_byte: None,
            sender: None,
            has_left,
        })
    }

    /// Whether the other end will write no more.
    pub(super) fn is_finished(&self) -> bool {
        // In this order, since a closed socket can no longer be found once its last bytes have arrived.
        (self.has_left)() || is_flagged(self, PollFlags::RDHUP)
    }

    pub(super) fn is_unix(&self) -> bool {
        matches!(self.medium, Medium::Unix)
    }

    /// No memory is taken while it waits.
    pub(super) async fn read(&self) -> io::Result<Chunk> {
        self.descriptor.async_io(Interest::READABLE, |_| self.read_now()).await
    }

    pub(super) fn read_now(&self) -> io::Result<Chunk> {
        let chunk = match &self.last_byte {
            Some(last_byte) => last_byte.read(self),
            None => self.read_with(RecvFlags::DONTWAIT),
        };
        let chunk = chunk?;
        let is_first = self.read_bytes.fetch_add(chunk.bytes.len(), Relaxed) == 0;
        // Only a relay between a member and a Unix socket's other user has a sender.
        match is_first && self.sender.is_some() && chunk.bytes == SSH_SHARING_GREETING {
            true => Err(Errno::CONNRESET.into()),
            false => Ok(chunk),
        }
    }

    /// How much has been read, or is there to be.
    pub(super) fn arrived_bytes(&self) -> usize {
        let kept = self.last_byte.as_ref().map_or(0, LastByte::count);
        self.count(libc::FIONREAD as _) + self.read_bytes.load(Relaxed) - kept
    }

    pub(super) fn confirmed_bytes(&self) -> usize {
        self.sent_bytes.load(Relaxed).saturating_sub(self.unconfirmed())
    }

    fn read_with(&self, flags: RecvFlags) -> io::Result<Chunk> {
        let (mut buffer, mut is_urgent) = ([MaybeUninit::uninit(); PIECE_BYTES], false);
        let mut sender = None;
        let (bytes, _) = match &self.medium {
            Medium::Pages(sluice) => return sluice.read(self.as_fd()),
            Medium::Bytes => rustix::io::read(self, &mut buffer[..])?,
            Medium::Tcp | Medium::Unix => {
                // A read stops before an urgent byte, but one that found nothing could begin with it.
                rustix::net::recv(self, &mut [0], RecvFlags::DONTWAIT | RecvFlags::PEEK)?;
                sender = self.sender.and_then(|_| self.next_sender());
                is_urgent = self.is_at_urgent_byte();
                let room = &mut buffer[..if is_urgent { 1 } else { PIECE_BYTES }];
                rustix::net::recv(self, room, flags)?.0
            }
        };
        if bytes.is_empty() && self.was_reset.load(Relaxed) {
            return Err(Errno::CONNRESET.into());
        }
        Ok(Chunk { bytes: bytes.to_vec(), is_urgent, cuts: Vec::new(), sender })
    }

    fn is_at_urgent_byte(&self) -> bool {
        const SIOCATMARK: u32 = 0x8905;
        self.count(SIOCATMARK) > 0
    }

    /// How much has been written, and the peer's kernel has not yet confirmed.
    pub(super) fn unconfirmed(&self) -> usize {
        if self.is_unix() { 0 } else { self.count(libc::TIOCOUTQ as _) }
    }

    /// How much of that has not even been sent.
    pub(super) fn unsent(&self) -> usize {
        self.count(libc::SIOCOUTQNSD as _)
    }

    /// `None` unless bytes wait for the peer. It changes whenever the peer takes some.
    pub(super) fn backlog(&self) -> Option<(usize, usize)> {
        let queued = self.count(libc::TIOCOUTQ as _);
        (queued > 0).then(|| (queued, self.sent_bytes.load(Relaxed)))
    }

    fn count(&self, request: u32) -> usize {
        let mut count: libc::c_int = 0;
        // SAFETY: each request that this module makes writes one integer.
        unsafe { libc::ioctl(self.as_fd().as_raw_fd(), request as _, &mut count) };
        count as usize
    }

    /// Resolves once a write would fail.
    pub(super) async fn refuses_writes(&self) {
        match self.is_unix() {
            // A peer that has only stopped reading raises no flag.
            true => {
                deserted_or(self, || rustix::net::send(self, &[], QUIETLY) == Err(Errno::PIPE))
                    .await
            }
            false => _ = self.descriptor.ready(Interest::ERROR).await,
        }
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
    async fn write(&self, chunk: Chunk) -> io::Result<()> {
        // A closed socket answers with a reset, and drops what it has yet to send.
        if (self.has_left)() {
            return Err(Errno::PIPE.into());
        }
        let flags = if chunk.is_urgent { QUIETLY | SendFlags::OOB } else { QUIETLY };
        let mut rest = &chunk.bytes[..];
        while !rest.is_empty() {
            let send =
                |_: &_| self.note_reset(self.send_as(chunk.sender.or(self.sender), rest, flags));
            let sent = self.descriptor.async_io(Interest::WRITABLE, send).await?;
            self.sent_bytes.fetch_add(sent, Relaxed);
            rest = &rest[sent..];
        }
        Ok(())
    }
}

/// The caller's pipe, terminal or file, which is written on a thread that may block.
pub(super) struct Blocking {
    pub(super) descriptor: Arc<OwnedFd>,
    is_terminal: bool,
    is_file: bool,
    is_unconfirmed: AtomicBool,
}

impl Blocking {
    pub(super) fn new(descriptor: OwnedFd, is_terminal: bool, is_file: bool) -> Self {
        Self { descriptor: descriptor.into(), is_terminal, is_file, is_unconfirmed: false.into() }
    }
}

impl Sink for Blocking {
    async fn write(&self, Chunk { mut bytes, cuts, .. }: Chunk) -> io::Result<()> {
        let sink = self.descriptor.clone();
        self.is_unconfirmed.store(self.is_file, Relaxed);
        // Unless it is raw, a terminal puts a return before each newline, as the inner one already has.
        let returns = OutputModes::OPOST | OutputModes::ONLCR;
        if self.is_terminal && tcgetattr(&sink).is_ok_and(|it| it.output_modes.contains(returns)) {
            let kept = (0..bytes.len()).filter(|&at| !bytes[at..].starts_with(b"\r\n"));
            bytes = kept.map(|at| bytes[at]).collect();
        }
        let write = move || {
            let mut at = 0;
            for end in cuts.into_iter().chain([bytes.len()]) {
                while at < end {
                    match rustix::io::write(&sink, &bytes[at..end]) {
                        Ok(length) => at += length,
                        Err(Errno::AGAIN | Errno::INTR) => {
                            _ = poll(&mut [PollFd::new(&sink, PollFlags::OUT)], None);
                        }
                        Err(error) => return Err(error.into()),
                    }
                }
            }
            Ok(())
        };
        tokio::task::spawn_blocking(write).await?
    }

    /// Tarn and NFS save a file at the close of any copy of its descriptor, and only then report a loss.
    async fn confirm(&self) -> io::Result<()> {
        if !self.is_unconfirmed.swap(false, Relaxed) {
            return Ok(());
        }
        let copy = self.descriptor.try_clone()?;
        tokio::task::spawn_blocking(|| Ok(nix::unistd::close(copy)?)).await?
    }
}

/// Resolves once nobody is left at the other end, which for a file is never.
pub(super) async fn deserted(end: impl AsFd) {
    deserted_or(end, || false).await;
}

async fn deserted_or(end: impl AsFd, is_done: impl Fn() -> bool) {
    // A copy has a readiness of its own, so clearing that takes no wake-up from a writer.
    if let Ok(copy) = end.as_fd().try_clone_to_owned().and_then(register) {
        while let Ok(mut event) = copy.writable().await {
            if event.ready().is_write_closed() || is_done() {
                return;
            }
            event.clear_ready();
        }
    }
    std::future::pending().await
}

/// Whether nobody is left at the other end.
pub(crate) fn is_deserted(end: impl AsFd) -> bool {
    is_flagged(end, PollFlags::empty())
}

fn is_flagged(end: impl AsFd, flags: PollFlags) -> bool {
    poll(&mut [PollFd::new(&end, flags)], Some(&Timespec::default())) == Ok(1)
}

fn register(descriptor: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: the descriptor is owned, so it stays open for as long as it is registered.
    Ok(unsafe { AsyncFd::register(descriptor) }?)
}
