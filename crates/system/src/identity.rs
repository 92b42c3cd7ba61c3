//! Mutual TLS from a shared secret. Every mount of a volume derives the same key, and trusts that
//! key alone, in both directions.

use std::error::Error;
use std::sync::Arc;

use rcgen::{CertificateParams, KeyPair};
use rustls::client::Resumption;
use rustls::pki_types::{PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tarn_host::{Channel, Secret};
use tokio_rustls::{TlsAcceptor, TlsConnector};

const NAME: &str = "mount.tarn";
/// The PKCS #8 encoding of an Ed25519 key, up to its 32-byte seed (RFC 8410).
const KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(crate) const CHANNELS: [Channel; 2] = [Channel::Control, Channel::Bulk];

/// The name by which a handshake asks for `channel`.
pub(crate) fn protocol(channel: Channel) -> &'static [u8] {
    match channel {
        Channel::Control => b"tarn-control",
        Channel::Bulk => b"tarn-bulk",
    }
}

pub(crate) fn server_name() -> ServerName<'static> {
    ServerName::try_from(NAME).expect("the name is valid")
}

/// Both ends of a handshake, for one volume.
#[derive(Clone)]
pub(crate) struct Identity {
    pub(crate) acceptor: TlsAcceptor,
    pub(crate) connector: TlsConnector,
}

impl Identity {
    /// A copy of a volume has the same secret, so the volume's URL is part of the key.
    pub(crate) fn derive(secret: &Secret, volume: &str) -> Self {
        let material = [secret, volume.as_bytes()].concat();
        Self::from_seed(&blake3::derive_key("tarn peer identity 2", &material))
            .expect("any 32 bytes are an Ed25519 key")
    }

    fn from_seed(seed: &[u8; 32]) -> Result<Self, Box<dyn Error>> {
        let key = PrivateKeyDer::Pkcs8([KEY_PREFIX, seed].concat().into());
        // It is valid from 1975 to 4096, so wall clocks do not matter.
        let certificate = CertificateParams::new([NAME.to_owned()])?;
        let certificate = certificate.self_signed(&KeyPair::try_from(&key)?)?.der().clone();
        let mut roots = RootCertStore::empty();
        roots.add(certificate.clone())?;
        let roots = Arc::new(roots);
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());

        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(vec![certificate.clone()], key.clone_key())?;
        server.alpn_protocols = CHANNELS.map(|channel| protocol(channel).to_vec()).into();
        server.send_tls13_tickets = 0;

        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![certificate], key)?;
        client.resumption = Resumption::disabled();
        Ok(Self { acceptor: Arc::new(server).into(), connector: Arc::new(client).into() })
    }
}
