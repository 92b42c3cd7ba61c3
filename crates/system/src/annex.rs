//! Threads that a steward and its links have to themselves while they are busy.
//!
//! A machine may hold a thousand mounts, so each has few threads, and tokio cannot add any to a runtime. So each thread of the
//! *annex* runs a runtime of its own. Tasks and sockets move there when it opens, and back when it closes (`journal/fan-out.md`).

use std::future::poll_fn;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::{io, thread};

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{oneshot, watch};

/// TLS and the system calls for a message cost about three times as much as acting on it.
const LINK_THREADS: usize = 3;

pub(crate) struct Annex {
    home: Handle,
    /// Empty while it is closed. The first is the steward's.
    threads: watch::Sender<Vec<Arc<Thread>>>,
    links: AtomicUsize,
}

/// It ends once the last task and socket have left.
#[derive(Debug)]
struct Thread {
    runtime: Handle,
    _is_needed: oneshot::Sender<()>,
}

/// Where something runs: on one thread of the annex while that is open, and otherwise at home.
#[derive(Clone, Debug)]
pub(crate) struct Desk {
    home: Handle,
    threads: watch::Receiver<Vec<Arc<Thread>>>,
    number: usize,
}

/// A socket that is polled for by the thread of its desk, if it has one.
pub(crate) struct Socket {
    stream: TcpStream,
    desk: Option<Desk>,
    _polled_by: Option<Arc<Thread>>,
    cork: Cork,
    is_corked: bool,
}

/// Whether the kernel is to keep what is next written to a socket, until more follows.
pub(crate) type Cork = Arc<AtomicBool>;

impl Annex {
    pub(crate) fn new() -> Self {
        Self { home: Handle::current(), threads: watch::Sender::default(), links: 0.into() }
    }

    /// Whatever the machine has no thread for stays at home.
    pub(crate) fn set_open(&self, is_open: bool) {
        let count = if is_open { 1 + LINK_THREADS } else { 0 };
        self.threads.send_replace((0..count).map_while(|_| Thread::start().ok()).collect());
    }

    pub(crate) fn stewards_desk(&self) -> Desk {
        Desk { home: self.home.clone(), threads: self.threads.subscribe(), number: 0 }
    }

    pub(crate) fn next_links_desk(&self) -> Desk {
        let number = 1 + self.links.fetch_add(1, Ordering::Relaxed) % LINK_THREADS;
        Desk { number, ..self.stewards_desk() }
    }
}

impl Thread {
    fn start() -> io::Result<Arc<Self>> {
        let ((_is_needed, ended), (tell, told)) = (oneshot::channel(), std::sync::mpsc::channel());
        // A runtime may not be dropped inside another, as it would be here if there were no thread to be had.
        thread::Builder::new().name("annex".into()).spawn(move || {
            if let Ok(runtime) = Builder::new_current_thread().enable_io().build() {
                let _ = tell.send(runtime.handle().clone());
                let _ = runtime.block_on(ended);
            }
        })?;
        Ok(Arc::new(Self { runtime: told.recv().map_err(io::Error::other)?, _is_needed }))
    }
}

impl Desk {
    pub(crate) fn spawn(mut self, mut task: BoxFuture<'static, ()>) {
        let (runtime, thread) = self.find();
        runtime.spawn(async move {
            // Its timers belong at home, since they may outlast this thread.
            let work = poll_fn(|context| {
                let _home = self.home.enter();
                task.as_mut().poll(context)
            });
            tokio::select! {
                biased;
                Ok(()) = self.threads.changed() => self.spawn(task),
                () = work => {}
            }
            drop(thread);
        });
    }

    fn find(&mut self) -> (Handle, Option<Arc<Thread>>) {
        let thread = self.threads.borrow_and_update().get(self.number).cloned();
        (thread.as_ref().map_or(&self.home, |thread| &thread.runtime).clone(), thread)
    }
}

impl Socket {
    pub(crate) fn new(stream: TcpStream) -> Self {
        Self { stream, desk: None, _polled_by: None, cork: Cork::default(), is_corked: false }
    }

    pub(crate) fn cork(&self) -> Cork {
        self.cork.clone()
    }

    fn follow_cork(&mut self) -> io::Result<()> {
        let is_wanted = self.cork.load(Ordering::Relaxed);
        if std::mem::replace(&mut self.is_corked, is_wanted) != is_wanted {
            rustix::net::sockopt::set_tcp_cork(&self.stream, is_wanted)?;
        }
        Ok(())
    }

    pub(crate) fn seat_at(&mut self, desk: Desk) {
        self.desk.insert(desk).threads.mark_changed();
    }

    /// A socket that cannot be moved is still served where it was.
    fn follow_desk(&mut self) -> Option<()> {
        let desk = self.desk.as_mut().filter(|desk| desk.threads.has_changed().unwrap_or(false))?;
        let (runtime, thread) = desk.find();
        let _there = runtime.enter();
        let duplicate = self.stream.as_fd().try_clone_to_owned().ok()?;
        self.stream = TcpStream::from_std(duplicate.into()).ok()?;
        self._polled_by = thread;
        Some(())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.follow_desk().is_some() {
            // The same task may have been waiting to write.
            context.waker().wake_by_ref();
        }
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.follow_cork()?;
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.follow_cork()?;
        Pin::new(&mut self.stream).poll_write_vectored(context, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
