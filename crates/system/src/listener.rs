//! Lets in the peers that know the secret, at a bounded cost for those that do not.

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tarn_host::{Channel, Link};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::UnboundedSender;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::annex::{Annex, Socket};
use crate::identity::{CHANNELS, protocol};
use crate::{SystemHost, framing};

const HANDSHAKE_DEADLINE: Duration = Duration::from_secs(10);
/// Each holds a descriptor and at most about 100 kB. A mount whose handshake is dropped dials again.
const HANDSHAKES_MAX: usize = 256;

/// Where accepted links go, in the order of [`CHANNELS`].
pub(crate) type Arrivals = [UnboundedSender<Link>; 2];

pub(crate) async fn listen(
    listener: &TcpListener,
    acceptor: TlsAcceptor,
    arrivals: Arrivals,
    annex: Arc<Annex>,
) {
    let mut handshakes: Vec<(IpAddr, AbortHandle)> = Vec::new();
    loop {
        let (socket, source) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(50)).await;
                continue;
            }
        };
        handshakes.retain(|(_, handshake)| !handshake.is_finished());
        if handshakes.len() == HANDSHAKES_MAX {
            evict(&mut handshakes);
            // Lets the others make progress, however fast connections come.
            tokio::task::yield_now().await;
        }
        let admission = admit(socket, acceptor.clone(), arrivals.clone(), annex.clone());
        let handshake = tokio::spawn(async move {
            if let Err(error) = admission.await {
                tracing::debug!(%source, %error, "turned a connection away");
            }
        });
        handshakes.push((source.ip(), handshake.abort_handle()));
    }
}

/// Drops the oldest handshake of the source that has most. Turning newcomers away instead would
/// let a stranger lock the door with idle connections.
fn evict(handshakes: &mut Vec<(IpAddr, AbortHandle)>) {
    let mut counts = HashMap::<IpAddr, usize>::new();
    for (source, _) in handshakes.iter() {
        *counts.entry(*source).or_default() += 1;
    }
    let most = counts.values().max();
    if let Some(index) = handshakes.iter().position(|(source, _)| counts.get(source) == most) {
        handshakes.remove(index).1.abort();
    }
}

async fn admit(
    socket: TcpStream,
    acceptor: TlsAcceptor,
    arrivals: Arrivals,
    annex: Arc<Annex>,
) -> io::Result<()> {
    framing::tune(&socket)?;
    let mut stream = timeout(HANDSHAKE_DEADLINE, acceptor.accept(Socket::new(socket))).await??;
    let asked = stream.get_ref().1.alpn_protocol();
    let index = CHANNELS.iter().position(|&channel| asked == Some(protocol(channel)));
    let index = index.ok_or_else(|| io::Error::other("it named no channel"))?;
    let desk = (CHANNELS[index] == Channel::Control).then(|| annex.next_links_desk());
    desk.iter().for_each(|desk| stream.get_mut().0.seat_at(desk.clone()));
    let (host, cork) = (SystemHost::at(desk), stream.get_ref().0.cork());
    arrivals[index]
        .send(framing::link(stream, cork, host))
        .map_err(|_| io::ErrorKind::NotConnected.into())
}
