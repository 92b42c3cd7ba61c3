//! The two halves of a link, which carry messages in order.

use std::future::poll_fn;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use tarn_format::{Levels, tagged};
use tarn_host::{HostRef, Link, Outlet};

use super::Message;
use crate::MountError;

/// The sending half of a link. Sending cannot fail: a broken link shows at the receiving half.
#[derive(Clone, Debug)]
pub(crate) struct Sender(tokio::sync::mpsc::UnboundedSender<Bytes>, Option<Weak<dyn Outlet>>);

/// A [`Sender`] that does not keep its link open.
#[derive(Clone)]
pub(crate) struct WeakSender(
    tokio::sync::mpsc::WeakUnboundedSender<Bytes>,
    Option<Weak<dyn Outlet>>,
);

/// The receiving half of a link.
#[derive(Debug)]
pub(crate) struct Receiver {
    incoming: Arc<Incoming>,
    /// What the other end speaks, once it has said.
    levels: Option<Levels>,
    /// As in [`Link`].
    pub(crate) host: Option<HostRef>,
}

/// Shows whether a [`Receiver`] has messages waiting, even if its task is stuck. It keeps no link open.
#[derive(Default)]
pub(crate) struct Inbox(Weak<Incoming>);

type Incoming = parking_lot::Mutex<tokio::sync::mpsc::UnboundedReceiver<Bytes>>;

impl Inbox {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.upgrade().is_none_or(|incoming| incoming.lock().is_empty())
    }
}

pub(crate) fn split(link: Link) -> (Sender, Receiver) {
    let sender = Sender(link.outgoing, link.outlet);
    sender.send(&Levels::SPOKEN);
    (sender, Receiver { incoming: Arc::new(link.incoming.into()), levels: None, host: link.host })
}

impl Sender {
    pub(crate) fn send(&self, message: &impl Message) {
        self.send_encoded(Message::encode(message));
    }

    pub(crate) fn send_encoded(&self, message: Bytes) {
        let _ = self.0.send(message);
    }

    /// Sends on this very thread, if the link can. Returns whether the message is now in the socket.
    pub(crate) fn send_now(&self, message: &impl Message) -> bool {
        match self.1.as_ref().and_then(Weak::upgrade) {
            Some(outlet) => outlet.send_now(Message::encode(message)),
            None => {
                self.send(message);
                false
            }
        }
    }

    /// The same, but it may stay in the socket until the next message that is not sent in this way.
    pub(crate) fn send_grouped(&self, message: &impl Message) -> bool {
        match self.1.as_ref().and_then(Weak::upgrade) {
            Some(outlet) => outlet.send_grouped(Message::encode(message)),
            None => self.send_now(message),
        }
    }

    pub(crate) fn downgrade(&self) -> WeakSender {
        WeakSender(self.0.downgrade(), self.1.clone())
    }
}

impl WeakSender {
    pub(crate) fn upgrade(&self) -> Option<Sender> {
        Some(Sender(self.0.upgrade()?, self.1.clone()))
    }
}

impl Receiver {
    /// The next message; `None` once the link breaks or the peer talks nonsense.
    pub(crate) async fn next<M: Message>(&mut self) -> Option<M> {
        if self.levels.is_none() {
            let opening = self.next_bytes().await?;
            self.levels = Some(tagged::decode(&opening).unwrap_or(Levels::POSITIONAL));
        }
        if let Some(theirs) = self.mismatch() {
            tracing::warn!("{}", MountError::OtherProtocol(theirs));
            return None;
        }
        loop {
            let bytes = self.next_bytes().await?;
            match <M as Message>::decode(&bytes) {
                Some(message) => return Some(message),
                None if tagged::is_unknown_variant::<M>(&bytes) => {
                    tracing::debug!("skipping a message of a kind that only later builds know")
                }
                None => {
                    tracing::warn!("a peer sent a message that this build does not understand");
                    return None;
                }
            }
        }
    }

    pub(crate) fn inbox(&self) -> Inbox {
        Inbox(Arc::downgrade(&self.incoming))
    }

    /// What the other end speaks, if the link ended because this build speaks none of that.
    pub(crate) fn mismatch(&self) -> Option<Levels> {
        self.levels.filter(|theirs| !theirs.overlaps(Levels::SPOKEN))
    }

    async fn next_bytes(&mut self) -> Option<Bytes> {
        poll_fn(|context| self.incoming.lock().poll_recv(context)).await
    }
}
