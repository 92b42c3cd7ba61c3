//! Whole messages over a byte stream: a four-byte length, then the bytes.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;
use std::{fmt, io};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use rustix::net::sockopt;
use tarn_host::{HostRef, Link, Outlet};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, BufWriter};
use tokio::net::TcpStream;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio::time::timeout;

use crate::annex::Cork;

/// One TLS record.
const COALESCED_BYTES_MAX: usize = 16 << 10;
/// Closing a socket with bytes unread resets it, and the peer then loses our last messages.
const LINGER: Duration = Duration::from_secs(10);
/// Longer than a lease: this only frees the sockets of machines that vanished.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(60);

pub(crate) fn tune(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(socket, true)?;
    Ok(sockopt::set_tcp_keepidle(socket, KEEPALIVE_AFTER)?)
}

/// Carries messages over `stream` in a task of `host`, until either side closes it.
pub(crate) fn link(
    stream: impl AsyncRead + AsyncWrite + Send + 'static,
    cork: Cork,
    host: HostRef,
) -> Link {
    let ((mut near, far), (reader, writer)) = (Link::pair(), tokio::io::split(stream));
    let sending = Arc::new(SharedSending(Mutex::new(Sending {
        writer: BufWriter::with_capacity(COALESCED_BYTES_MAX, Box::pin(writer)),
        queue: far.incoming,
        unwritten: VecDeque::new(),
        task: Waker::noop().clone(),
        failure: None,
        cork,
    })));
    near.outlet = Some(Arc::downgrade(&sending) as _);
    near.host = Some(host.clone());
    host.spawn(Box::pin(async move {
        let mut receiving = pin!(receive(reader, far.outgoing));
        let ending = tokio::select! {
            received = &mut receiving => received,
            sent = poll_fn(|context| sending.0.lock().poll_to_end(context)) => {
                drop(sending);
                let _ = timeout(LINGER, receiving).await;
                sent
            }
        };
        tracing::debug!(?ending, "a link closed");
    }));
    near
}

/// The sending half of a link, which its task drives, and so does any caller that cannot wait for that.
struct SharedSending(Mutex<Sending>);

struct Sending {
    writer: BufWriter<Pin<Box<dyn AsyncWrite + Send>>>,
    queue: UnboundedReceiver<Bytes>,
    /// Lengths and messages that come before those in the queue.
    unwritten: VecDeque<Bytes>,
    /// Woken for whatever a caller has left unfinished.
    task: Waker,
    failure: Option<io::ErrorKind>,
    cork: Cork,
}

impl Sending {
    fn push(&mut self, message: Bytes) {
        self.cork.store(false, Ordering::Relaxed);
        match checked(message.len()) {
            Ok(length) => {
                let length = Bytes::copy_from_slice(&(length as u32).to_be_bytes());
                self.unwritten.extend([length, message].into_iter().filter(|it| !it.is_empty()));
            }
            Err(error) => self.failure = Some(error.kind()),
        }
    }

    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if let Some(failure) = self.failure {
            return Poll::Ready(Err(failure.into()));
        }
        while let Some(bytes) = self.unwritten.front_mut() {
            match ready!(Pin::new(&mut self.writer).poll_write(context, bytes))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => bytes.advance(written),
            }
            self.unwritten.pop_front_if(|bytes| bytes.is_empty());
        }
        Pin::new(&mut self.writer).poll_flush(context)
    }

    fn poll_to_end(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.task.clone_from(context.waker());
        let is_closed = loop {
            match self.queue.poll_recv(context) {
                Poll::Ready(Some(message)) => self.push(message),
                ending => break ending.is_ready(),
            }
        };
        ready!(self.poll_flush(context))?;
        if is_closed { Pin::new(&mut self.writer).poll_shutdown(context) } else { Poll::Pending }
    }
}

impl Outlet for SharedSending {
    fn send_now(&self, message: Bytes) -> bool {
        self.send(message, false)
    }

    fn send_grouped(&self, message: Bytes) -> bool {
        self.send(message, true)
    }
}

impl SharedSending {
    fn send(&self, message: Bytes, is_grouped: bool) -> bool {
        let sending = &mut *self.0.lock();
        while let Ok(earlier) = sending.queue.try_recv() {
            sending.push(earlier);
        }
        // Other messages must not be kept with it.
        let is_alone = sending.unwritten.is_empty() && sending.writer.buffer().is_empty();
        sending.push(message);
        sending.cork.store(is_grouped && is_alone, Ordering::Relaxed);
        let task = sending.task.clone();
        match sending.poll_flush(&mut Context::from_waker(&task)) {
            Poll::Ready(Err(error)) => {
                sending.failure = Some(error.kind());
                task.wake();
                false
            }
            flushed => flushed.is_ready(),
        }
    }
}

impl fmt::Debug for SharedSending {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an outlet")
    }
}

async fn receive(
    mut reader: impl AsyncRead + Unpin,
    messages: UnboundedSender<Bytes>,
) -> io::Result<()> {
    loop {
        let mut message = vec![0; checked(reader.read_u32().await? as usize)?];
        reader.read_exact(&mut message).await?;
        // Somebody who has stopped listening may still be sending.
        let _ = messages.send(message.into());
    }
}

fn checked(length: usize) -> io::Result<usize> {
    if length > Link::MESSAGE_BYTES_MAX {
        tracing::error!(length, "closing a link whose message is too long");
        return Err(io::ErrorKind::InvalidData.into());
    }
    Ok(length)
}
