//! Keys that come from somewhere other than the environment.

use std::fs;
use std::time::Duration;

use tarn_cloud::{CloudBackend, StoreConfig};
use tarn_store::Backend;
use tarn_store::RequestError::{NotFound, Refused};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::fixture::LocalStore;

/// A client whose home holds `config` as `~/.aws/config`.
fn client(home: &TempDir, config: &str, variables: &[(&str, &str)]) -> CloudBackend {
    fs::create_dir(home.path().join(".aws")).unwrap();
    fs::write(home.path().join(".aws/config"), config).unwrap();
    let common = [
        ("HOME", home.path().to_str().unwrap()),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_EC2_METADATA_DISABLED", "true"),
    ];
    let config = StoreConfig::from_variables(common.iter().chain(variables).copied());
    CloudBackend::new(&"s3://bucket/volume".parse().unwrap(), &config).unwrap()
}

/// Keys in the form that processes and containers give, due for renewal at once.
fn short_lived(secret: &str) -> String {
    let expiry = reqsign_core::time::Timestamp::now() + Duration::from_secs(3);
    let keys = serde_json::json!({"Version": 1, "AccessKeyId": "tarn", "SecretAccessKey": secret,
        "SessionToken": "token", "Token": "token", "Expiration": expiry.format_rfc3339_zulu()});
    keys.to_string()
}

/// Only a request with the right keys learns that an object is missing.
async fn is_let_in(backend: &CloudBackend) -> bool {
    matches!(backend.get("missing", None).await, Err(NotFound))
}

#[tokio::test]
async fn a_profile_supplies_keys_and_endpoint() {
    let (local, home) = (LocalStore::start(""), TempDir::new().unwrap());
    let config = format!(
        "[default]\naws_access_key_id = other\naws_secret_access_key = other\n\
         [profile work]\naws_access_key_id = tarn\naws_secret_access_key = tarn-secret\n\
         endpoint_url = {}\n",
        local.endpoint
    );
    assert!(is_let_in(&client(&home, &config, &[("AWS_PROFILE", "work")])).await);
}

#[tokio::test]
async fn expiring_keys_are_renewed_and_outlast_a_failing_source() {
    let (local, home) = (LocalStore::start(""), TempDir::new().unwrap());
    let source = home.path().join("keys.json");
    fs::write(&source, short_lived("stale")).unwrap();
    let config = format!("[default]\ncredential_process = cat {}\n", source.display());
    let backend = client(&home, &config, &[("AWS_ENDPOINT_URL", &local.endpoint)]);
    assert!(!is_let_in(&backend).await);

    fs::write(&source, short_lived("tarn-secret")).unwrap();
    let renewed = async {
        while !is_let_in(&backend).await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(Duration::from_secs(30), renewed).await.unwrap();

    fs::remove_file(&source).unwrap();
    sleep(Duration::from_secs(2)).await;
    assert!(is_let_in(&backend).await);
}

#[tokio::test]
async fn a_container_role_supplies_keys() {
    let (local, home) = (LocalStore::start(""), TempDir::new().unwrap());
    let agent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let uri = format!("http://{}/role", agent.local_addr().unwrap());
    tokio::spawn(async move {
        let (mut socket, _) = agent.accept().await.unwrap();
        assert_ne!(socket.read(&mut [0; 4096]).await.unwrap(), 0);
        let reply = format!("HTTP/1.0 200 OK\r\n\r\n{}", short_lived("tarn-secret"));
        socket.write_all(reply.as_bytes()).await.unwrap();
    });
    let variables = [
        ("AWS_ENDPOINT_URL", local.endpoint.as_str()),
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", &uri),
    ];
    assert!(is_let_in(&client(&home, "", &variables)).await);
}

#[tokio::test]
async fn having_no_keys_at_all_is_said_plainly() {
    let home = TempDir::new().unwrap();
    let backend = client(&home, "", &[("AWS_ENDPOINT_URL", "http://127.0.0.1:1")]);
    let error = backend.get("head", None).await.unwrap_err();
    assert!(matches!(&error, Refused(why) if why.starts_with("no AWS credentials")), "{error:?}");
}

#[tokio::test]
async fn a_missing_profile_is_not_replaced_by_the_containers_role() {
    let agent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    agent.set_nonblocking(true).unwrap();
    let uri = format!("http://{}/role", agent.local_addr().unwrap());
    for choice in [("AWS_PROFILE", "mistyped"), ("AWS_KEYS_FROM_PROFILE", "true")] {
        let home = TempDir::new().unwrap();
        let role = ("AWS_CONTAINER_CREDENTIALS_FULL_URI", uri.as_str());
        let backend =
            client(&home, "", &[("AWS_ENDPOINT_URL", "http://127.0.0.1:1"), role, choice]);
        let error = backend.get("head", None).await.unwrap_err();
        assert!(matches!(&error, Refused(why) if why.contains("is missing")), "{error:?}");
        assert!(agent.accept().is_err());
    }
}
