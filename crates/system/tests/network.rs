//! Links between endpoints, over real sockets.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, SignatureScheme};
use tarn_host::{Channel, DialError, Link, Network};
use tarn_system::TlsNetwork;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

async fn untrusting() -> TlsNetwork {
    TlsNetwork::bind("s3://bucket/volume".into(), None, None, "http://127.0.0.1:9000")
        .await
        .unwrap()
}

async fn endpoint(secret: u8) -> TlsNetwork {
    let network = untrusting().await;
    network.trust(&[secret; 32]);
    network
}

async fn connect(from: &TlsNetwork, to: &TlsNetwork, channel: Channel) -> (Link, Link) {
    (from.dial(&to.address(), channel).await.unwrap(), to.accept(channel).await)
}

#[tokio::test]
async fn everything_sent_before_a_close_arrives_in_order() {
    let (left, right) = (endpoint(1).await, endpoint(1).await);
    let (near, mut far) = connect(&left, &right, Channel::Control).await;
    let sizes = (0..2000).chain([Link::MESSAGE_BYTES_MAX, 0, 1]);
    let messages: Vec<Bytes> = sizes.map(|size| vec![size as u8; size].into()).collect();
    for message in &messages {
        near.outgoing.send(message.clone()).unwrap();
    }
    drop(near);
    for message in &messages {
        // Bytes that the other side never reads must not turn its close into a reset.
        let _ = far.outgoing.send("unread".into());
        assert!(far.incoming.recv().await.unwrap() == message);
    }
    assert_eq!(far.incoming.recv().await, None);
}

#[tokio::test]
async fn a_link_loses_nothing_as_it_moves_between_threads_which_end_with_the_load() {
    let threads_of_the_annex = || {
        let threads = std::fs::read_dir("/proc/self/task").unwrap().flatten();
        let names = threads.filter_map(|thread| std::fs::read(thread.path().join("comm")).ok());
        names.filter(|name| name == b"annex\n").count()
    };
    let (left, right) = (endpoint(1).await, endpoint(1).await);
    let (mut near, mut far) = connect(&left, &right, Channel::Control).await;
    // The large ones are still waiting for room in the socket as it moves.
    for (turn, size) in [1, 16 << 20, 16 << 20, 100].into_iter().cycle().take(20).enumerate() {
        let message = Bytes::from(vec![turn as u8; size]);
        near.outgoing.send(message.clone()).unwrap();
        far.outgoing.send(message.clone()).unwrap();
        tokio::task::yield_now().await;
        right.set_busy(turn % 2 == 0);
        assert!(turn % 2 == 1 || threads_of_the_annex() > 0);
        assert!(near.incoming.recv().await.unwrap() == message);
        assert!(far.incoming.recv().await.unwrap() == message);
    }
    let have_ended = async {
        while threads_of_the_annex() > 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(60), have_ended).await.unwrap();
}

#[tokio::test]
async fn what_an_outlet_has_sent_arrives_though_its_runtime_never_runs_again() {
    let right = endpoint(1).await;
    let (address, (stopped, has_stopped)) = (right.address(), tokio::sync::oneshot::channel());
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let near = runtime.block_on(async {
            let near = endpoint(1).await.dial(&address, Channel::Control).await.unwrap();
            near.outgoing.send("queued".into()).unwrap();
            let outlet = near.outlet.as_ref().unwrap().upgrade().unwrap();
            assert!(outlet.send_now("at once".into()));
            assert!(
                !outlet.send_now(vec![0; Link::MESSAGE_BYTES_MAX].into()),
                "no socket holds it"
            );
            near
        });
        std::mem::forget((near, runtime));
        stopped.send(()).unwrap();
    });
    let mut far = right.accept(Channel::Control).await;
    has_stopped.await.unwrap();
    assert_eq!(far.incoming.recv().await.unwrap(), "queued");
    assert_eq!(far.incoming.recv().await.unwrap(), "at once");
}

#[tokio::test]
async fn an_outlet_keeps_the_order_and_leaves_the_rest_to_its_link() {
    let (left, right) = (endpoint(1).await, endpoint(1).await);
    let (near, mut far) = connect(&left, &right, Channel::Control).await;
    let outlet = near.outlet.as_ref().unwrap().upgrade().unwrap();
    let messages = Vec::from_iter((0..200).map(|it| Bytes::from(vec![it as u8; it * 1000])));
    for pair in messages.chunks(2) {
        near.outgoing.send(pair[0].clone()).unwrap();
        outlet.send_now(pair[1].clone());
    }
    for message in &messages {
        assert!(far.incoming.recv().await.unwrap() == message);
    }
}

#[tokio::test]
async fn channels_are_kept_apart() {
    let (left, right) = (endpoint(1).await, endpoint(1).await);
    let bulk = left.dial(&right.address(), Channel::Bulk).await.unwrap();
    bulk.outgoing.send("bulk".into()).unwrap();
    let (mut near, far) = connect(&left, &right, Channel::Control).await;
    far.outgoing.send("control".into()).unwrap();
    assert_eq!(near.incoming.recv().await.unwrap(), "control");
    assert_eq!(right.accept(Channel::Bulk).await.incoming.recv().await.unwrap(), "bulk");
}

#[tokio::test]
async fn a_dial_waits_until_the_peer_knows_the_secret() {
    let (left, right) = (endpoint(1).await, untrusting().await);
    let address = right.address();
    assert!(address.starts_with("127.0.0.1:"));
    let mut dial = left.dial(&address, Channel::Control);
    assert!(timeout(Duration::from_millis(100), &mut dial).await.is_err());
    right.trust(&[1; 32]);
    dial.await.unwrap();
}

#[tokio::test]
async fn only_proof_of_absence_is_a_refusal() {
    let (ours, theirs) = (endpoint(1).await, endpoint(2).await);
    let dial = async |address: String| ours.dial(&address, Channel::Control).await.unwrap_err();
    assert_eq!(dial(theirs.address()).await, DialError::Refused);
    assert_eq!(dial("127.0.0.1:1".to_owned()).await, DialError::Refused);

    let other = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = other.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        drop(other.accept().await);
        let (mut socket, _) = other.accept().await.unwrap();
        socket.write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n").await.unwrap();
        let _ = socket.read_to_end(&mut Vec::new()).await;
    });
    assert!(matches!(dial(address.clone()).await, DialError::Unreachable(_)));
    assert_eq!(dial(address).await, DialError::Refused);
}

#[tokio::test]
async fn a_refusal_from_a_wrong_address_is_no_death_but_the_end_of_its_endpoint_is() {
    // The port stays taken, so that nothing else can listen there.
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let wrong = closed.local_addr().unwrap().to_string();
    let bind = |advertise| TlsNetwork::bind("v".into(), "127.0.0.1:0".parse().ok(), advertise, "");
    let (peer, observer) = (bind(Some(wrong.clone())).await.unwrap(), bind(None).await.unwrap());
    assert_eq!(observer.knock(&wrong).await, Err(DialError::Refused));
    assert!(!observer.has_died(&wrong));
    assert!(bind(Some(wrong.clone())).await.is_err());
    drop(peer);
    assert!(observer.has_died(&wrong));
    assert!(!observer.has_died("elsewhere:1"));
}

#[tokio::test]
async fn idle_strangers_are_pushed_out_by_a_peer() {
    let (left, right) = (endpoint(1).await, endpoint(1).await);
    let mut strangers = Vec::new();
    for _ in 0..300 {
        strangers.push(TcpStream::connect(right.address()).await.unwrap());
    }
    connect(&left, &right, Channel::Control).await;
    assert_eq!(strangers[0].read(&mut [0]).await.unwrap(), 0);
    // The newest is still there, so it was the cap that closed the oldest, not the deadline.
    assert!(strangers[299].try_read(&mut [0]).is_err());
}

#[tokio::test]
async fn nonsense_in_place_of_a_handshake_gets_nobody_in_and_keeps_nobody_out() {
    tarn_nonsense::abort_on_panic();
    let (ours, peer) = (endpoint(1).await, endpoint(1).await);
    for body in tarn_nonsense::messages(1).take(1000) {
        let length = body.len() as u16;
        let hello = [&[1, 0][..], &(length + 2).to_be_bytes(), &[3, 3], &body].concat();
        let record = [&[22, 3, 1][..], &(length + 6).to_be_bytes(), &hello].concat();
        let mut stranger = TcpStream::connect(ours.address()).await.unwrap();
        stranger.write_all(&record).await.unwrap();
        let _ = stranger.shutdown().await;
        let _ = stranger.read_to_end(&mut Vec::new()).await;
    }
    assert!(ours.accept(Channel::Control).now_or_never().is_none());
    connect(&peer, &ours, Channel::Control).await;
}

#[tokio::test]
async fn a_stranger_that_checks_nothing_is_still_turned_away() {
    let ours = endpoint(1).await;
    let its_own = rcgen::generate_simple_self_signed(["mount.tarn".to_owned()]).unwrap();
    let builder = ClientConfig::builder_with_provider(Arc::new(
        rustls::crypto::aws_lc_rs::default_provider(),
    ))
    .with_safe_default_protocol_versions()
    .unwrap()
    .dangerous()
    .with_custom_certificate_verifier(Arc::new(Gullible));
    let (chain, key) = (vec![its_own.cert.der().clone()], its_own.signing_key.into());
    for mut config in
        [builder.clone().with_no_client_auth(), builder.with_client_auth_cert(chain, key).unwrap()]
    {
        config.alpn_protocols = vec![b"tarn-control".to_vec()];
        let socket = TcpStream::connect(ours.address()).await.unwrap();
        let name = "mount.tarn".try_into().unwrap();
        let mut stream = TlsConnector::from(Arc::new(config)).connect(name, socket).await.unwrap();
        tokio::select! {
            outcome = stream.read_u8() => assert!(outcome.is_err()),
            _ = ours.accept(Channel::Control) => panic!("a stranger got in"),
        }
    }
    assert!(ours.accept(Channel::Control).now_or_never().is_none());
}

#[derive(Debug)]
struct Gullible;

type Verdict<T> = Result<T, rustls::Error>;

impl ServerCertVerifier for Gullible {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Verdict<ServerCertVerified> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Verdict<HandshakeSignatureValid> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Verdict<HandshakeSignatureValid> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}

#[tokio::test]
async fn grouped_messages_leave_with_the_next_that_is_not_or_else_by_themselves() {
    let (left, right) = (endpoint(1).await, endpoint(1).await);
    let (near, mut far) = connect(&left, &right, Channel::Control).await;
    let outlet = near.outlet.as_ref().unwrap().upgrade().unwrap();
    assert!(outlet.send_grouped("one".into()) && outlet.send_grouped("two".into()));
    assert!(outlet.send_now("three".into()));
    // Nothing follows this one, as when its daemon has been stopped.
    assert!(outlet.send_grouped("four".into()));
    for expected in ["one", "two", "three", "four"] {
        assert_eq!(far.incoming.recv().await.unwrap(), expected);
    }
}
