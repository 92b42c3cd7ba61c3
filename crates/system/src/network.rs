//! Dialling and accepting the other mounts.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use async_trait::async_trait;
use rustls::InvalidMessage::InvalidContentType;
use tarn_host::{Channel, DialError, HostRef, Link, Network, Secret, machine_of};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::sync::{Mutex, watch};
use tokio::task::AbortHandle;

use crate::advertisement::Advertisement;
use crate::annex::{Annex, Socket};
use crate::identity::{Identity, protocol, server_name};
use crate::presence::{self, Presence};
use crate::{SystemHost, address, framing, listener};

/// A mount's endpoint: TCP, with TLS that only holders of the volume's secret can complete.
pub struct TlsNetwork {
    volume: String,
    advertisement: Advertisement,
    namespace: u64,
    identity: watch::Sender<Option<Identity>>,
    control: Mutex<UnboundedReceiver<Link>>,
    bulk: Mutex<UnboundedReceiver<Link>>,
    listening: AbortHandle,
    socket: Arc<TcpListener>,
    annex: Arc<Annex>,
}

impl TlsNetwork {
    /// Starts listening for the mounts of `volume`, by default on a free port of every interface.
    ///
    /// `advertise` is a host, with or without a port. By default it is the address listened on or,
    /// if that is every interface, the one that faces `store_endpoint`, a URL.
    pub async fn bind(
        volume: String,
        listen: Option<SocketAddr>,
        advertise: Option<String>,
        store_endpoint: &str,
    ) -> io::Result<Self> {
        let host = match listen {
            Some(listen) if !listen.ip().is_unspecified() => listen.ip(),
            _ => address::facing(store_endpoint).await,
        };
        let socket = TcpListener::bind(listen.unwrap_or(address::all_interfaces(host))).await?;
        let is_chosen = advertise.is_some();
        let advertised = advertise.unwrap_or_else(|| host.to_string());
        let address = address::with_port(&advertised, socket.local_addr()?.port());
        let presence = Presence::announce(&volume, &address)?;
        Self::serve(volume, (address, is_chosen), socket, presence)
    }

    /// Takes over the [sockets](Self::sockets) of a process with this [first address](Self::first_address), which
    /// `is_chosen` if the user gave it.
    pub fn inherit(
        volume: String,
        (address, is_chosen): (String, bool),
        (port, presence): (OwnedFd, OwnedFd),
    ) -> io::Result<Self> {
        let socket = TcpListener::from_std(port.into())?;
        Self::serve(volume, (address, is_chosen), socket, Presence(presence.into()))
    }

    /// Its port, and what shows other mounts on this machine that it is alive. They take it for stalled while those stay open.
    pub fn sockets(&self) -> (BorrowedFd<'_>, BorrowedFd<'_>) {
        (self.socket.as_fd(), self.advertisement.first.1.0.as_fd())
    }

    /// What it advertises unless its machine has lost that address.
    pub fn first_address(&self) -> String {
        self.advertisement.first.0.clone()
    }

    fn serve(
        volume: String,
        (address, is_chosen): (String, bool),
        socket: TcpListener,
        presence: Presence,
    ) -> io::Result<Self> {
        let namespace = presence::namespace()?;
        let may_move = !is_chosen && socket.local_addr()?.ip().is_unspecified();
        let advertisement = Advertisement::new(address, presence, may_move);
        let socket = Arc::new(socket);
        let accepting = socket.clone();
        let (identity, trusted) = watch::channel(None);
        let ((to_control, control), (to_bulk, bulk)) = (unbounded_channel(), unbounded_channel());
        let annex = Arc::new(Annex::new());
        let for_links = annex.clone();
        let listening = tokio::spawn(async move {
            // Until the secret is known, connections wait in the kernel's backlog.
            let acceptor = wait_for_identity(trusted).await.acceptor;
            listener::listen(&accepting, acceptor, [to_control, to_bulk], for_links).await;
        });
        let (control, bulk) = (Mutex::new(control), Mutex::new(bulk));
        let listening = listening.abort_handle();
        Ok(Self {
            volume,
            advertisement,
            namespace,
            identity,
            control,
            bulk,
            listening,
            socket,
            annex,
        })
    }

    async fn connect(&self, address: &str, channel: Channel) -> io::Result<Link> {
        let connector = wait_for_identity(self.identity.subscribe()).await.connector;
        let socket = open_socket(address).await?;
        framing::tune(&socket)?;
        let connector = connector.with_alpn(vec![protocol(channel).to_vec()]);
        let stream = connector.connect(server_name(), Socket::new(socket)).await?;
        let cork = stream.get_ref().0.cork();
        Ok(framing::link(stream, cork, SystemHost::current()))
    }
}

impl Drop for TlsNetwork {
    fn drop(&mut self) {
        self.listening.abort();
    }
}

async fn wait_for_identity(mut trusted: watch::Receiver<Option<Identity>>) -> Identity {
    let identity = trusted.wait_for(Option::is_some).await.ok().and_then(|found| found.clone());
    match identity {
        Some(identity) => identity,
        // The network is being dropped, and this task with it.
        None => std::future::pending().await,
    }
}

async fn open_socket(address: &str) -> io::Result<TcpStream> {
    TcpStream::connect(&*tarn_host::blocking::resolve(address).await?).await
}

fn dial_error(error: io::Error) -> DialError {
    match proves_absence(&error) {
        true => DialError::Refused,
        false => DialError::Unreachable(error.to_string()),
    }
}

/// Whether `error` shows that no mount of this volume is there. A connection that merely breaks
/// shows nothing: a live mount drops handshakes when it is flooded.
fn proves_absence(error: &io::Error) -> bool {
    use rustls::Error::{InvalidCertificate, InvalidMessage};
    error.kind() == io::ErrorKind::ConnectionRefused
        || matches!(
            error.get_ref().and_then(|cause| cause.downcast_ref()),
            Some(InvalidCertificate(_) | InvalidMessage(InvalidContentType))
        )
}

#[async_trait]
impl Network for TlsNetwork {
    fn address(&self) -> String {
        self.advertisement.current(&self.volume)
    }

    fn trust(&self, secret: &Secret) {
        if self.identity.borrow().is_none() {
            self.identity.send_replace(Some(Identity::derive(secret, &self.volume)));
        }
    }

    async fn dial(&self, address: &str, channel: Channel) -> Result<Link, DialError> {
        self.connect(address, channel).await.map_err(dial_error)
    }

    async fn knock(&self, address: &str) -> Result<(), DialError> {
        open_socket(address).await.map(drop).map_err(dial_error)
    }

    fn namespace(&self) -> u64 {
        self.namespace
    }

    fn has_died(&self, address: &str) -> bool {
        machine_of(address) == machine_of(&self.address())
            && Presence::is_missing(&self.volume, address)
    }

    fn stewards_host(&self) -> Option<HostRef> {
        Some(SystemHost::at(Some(self.annex.stewards_desk())))
    }

    fn set_busy(&self, is_busy: bool) {
        self.annex.set_open(is_busy);
    }

    async fn accept(&self, channel: Channel) -> Link {
        let arrivals = match channel {
            Channel::Control => &self.control,
            Channel::Bulk => &self.bulk,
        };
        match arrivals.lock().await.recv().await {
            Some(link) => link,
            // The runtime is shutting down.
            None => std::future::pending().await,
        }
    }
}
