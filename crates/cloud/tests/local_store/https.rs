//! The store behind TLS, with a certificate from a private authority.

use std::fs;
use std::sync::Arc;

use parking_lot::Mutex;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use tarn_cloud::{CloudBackend, ConfigError, StoreConfig};
use tarn_store::RequestError::Unknown;
use tarn_store::{Backend, Condition};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;

use crate::fixture::LocalStore;

fn authority(name: &str) -> CertifiedIssuer<'static, KeyPair> {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(rcgen::DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
}

/// Relays to `local` as `localhost`, and gives the port. How each connection begins is added to `heard`.
async fn front(
    local: &LocalStore,
    authority: &CertifiedIssuer<'_, KeyPair>,
    heard: Arc<Mutex<Vec<String>>>,
) -> u16 {
    let (key, params) =
        (KeyPair::generate().unwrap(), CertificateParams::new(["localhost".into()]));
    let chain = vec![params.unwrap().signed_by(&key, authority).unwrap().into()];
    let config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
    let config = config
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(chain, key.into());
    let acceptor = TlsAcceptor::from(Arc::new(config.unwrap()));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (port, store) =
        (listener.local_addr().unwrap().port(), local.endpoint.replace("http://", ""));
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (handshake, store) = (acceptor.accept(client), TcpStream::connect(store.clone()));
            let heard = heard.clone();
            tokio::spawn(async move {
                let mut client = BufReader::new(handshake.await?);
                let start = String::from_utf8_lossy(client.fill_buf().await?).into_owned();
                heard.lock().push(start);
                copy_bidirectional(&mut client, &mut store.await?).await
            });
        }
    });
    port
}

#[tokio::test]
async fn only_the_named_authority_is_trusted_and_only_for_the_right_host() {
    let (local, home, ours) = (LocalStore::start(""), TempDir::new().unwrap(), authority("ours"));
    let port = front(&local, &ours, Arc::default()).await;
    let file = |name: &str, content: &str| {
        fs::write(home.path().join(name), content).unwrap();
        home.path().join(name).to_str().unwrap().to_owned()
    };
    let client = |host: &str, variable: &str, value: &str| {
        let config = StoreConfig::from_variables([
            ("AWS_ACCESS_KEY_ID", "tarn"),
            ("AWS_SECRET_ACCESS_KEY", "tarn-secret"),
            ("AWS_ENDPOINT_URL", &format!("https://{host}:{port}")),
            ("HOME", home.path().to_str().unwrap()),
            (variable, value),
        ]);
        CloudBackend::new(&"s3://bucket/volume".parse().unwrap(), &config)
    };
    let bundle = file("ours.pem", &ours.pem());

    let by_variable = client("localhost", "AWS_CA_BUNDLE", &bundle).unwrap();
    by_variable.put("object", "bytes".into(), Condition::Absent).await.unwrap();
    let profile = file("config", &format!("[default]\nca_bundle = {bundle}\n"));
    let by_profile = client("localhost", "AWS_CONFIG_FILE", &profile).unwrap();
    assert_eq!(by_profile.get("object", None).await.unwrap().bytes, "bytes");

    let other = file("other.pem", &authority("other").pem());
    for (host, bundle, complaint) in
        [("localhost", &other, "AWS_CA_BUNDLE"), ("127.0.0.1", &bundle, "not valid for name")]
    {
        let outcome = client(host, "AWS_CA_BUNDLE", bundle).unwrap().get("object", None).await;
        assert!(matches!(&outcome, Err(Unknown(why)) if why.contains(complaint)), "{outcome:?}");
    }
    assert!(matches!(client("localhost", "AWS_CA_BUNDLE", &profile), Err(ConfigError::Bundle(..))));
}

#[tokio::test]
async fn a_payload_is_signed_over_tls_only_on_request() {
    let (local, home, ours) = (LocalStore::start(""), TempDir::new().unwrap(), authority("ours"));
    let (bundle, heard) = (home.path().join("ours.pem"), Arc::new(Mutex::new(Vec::new())));
    fs::write(&bundle, ours.pem()).unwrap();
    let endpoint = format!("https://localhost:{}", front(&local, &ours, heard.clone()).await);
    for (key, setting) in [("usual", None), ("signed", Some(("AWS_UNSIGNED_PAYLOAD", "false")))] {
        let variables = [
            ("AWS_ACCESS_KEY_ID", "tarn"),
            ("AWS_SECRET_ACCESS_KEY", "tarn-secret"),
            ("AWS_ENDPOINT_URL", &endpoint),
            ("AWS_CA_BUNDLE", bundle.to_str().unwrap()),
            ("HOME", home.path().to_str().unwrap()),
        ];
        let config = StoreConfig::from_variables(variables.into_iter().chain(setting));
        let client = CloudBackend::new(&"s3://bucket/volume".parse().unwrap(), &config).unwrap();
        client.put(key, "bytes".into(), Condition::Absent).await.unwrap();
        let request = heard.lock().pop().unwrap();
        assert!(request.starts_with("PUT"), "{request}");
        assert_eq!(request.contains("UNSIGNED-PAYLOAD"), setting.is_none(), "{request}");
    }
}
