//! A local store in this process, and clients of it.

use std::sync::Arc;

use clap::Parser;
use serde_json::Value;
use tarn_cloud::{CloudBackend, StoreConfig};
use tarn_host::TokioHost;
use tarn_localstore::{Args, Keys, Server};
use tarn_store::Store;
use tempfile::TempDir;

#[derive(Parser)]
struct CommandLine {
    #[command(flatten)]
    args: Args,
}

/// A local store that runs until the test ends.
pub(crate) struct LocalStore {
    pub(crate) endpoint: String,
    _directory: TempDir,
}

impl LocalStore {
    pub(crate) fn start(flags: &str) -> Self {
        let directory = TempDir::new().unwrap();
        let path = directory.path().display();
        let line = format!("store --dir {path} --listen 127.0.0.1:0 --latency-ms 0-4 {flags}");
        let args = CommandLine::parse_from(line.split_whitespace()).args;
        let server = Server::bind(&args, Keys::default()).unwrap();
        let endpoint = server.endpoint();
        tokio::spawn(server.serve());
        Self { endpoint, _directory: directory }
    }

    /// A client that knows the endpoint, and `variables`.
    pub(crate) fn backend_with(&self, volume: &str, variables: &[(&str, &str)]) -> CloudBackend {
        let endpoint = [("AWS_ENDPOINT_URL", self.endpoint.as_str()), ("AWS_ALLOW_HTTP", "true")];
        let config = StoreConfig::from_variables(endpoint.iter().chain(variables).copied());
        CloudBackend::new(&format!("s3://bucket/{volume}").parse().unwrap(), &config).unwrap()
    }

    pub(crate) fn backend(&self, volume: &str) -> CloudBackend {
        let keys = [("AWS_ACCESS_KEY_ID", "tarn"), ("AWS_SECRET_ACCESS_KEY", "tarn-secret")];
        self.backend_with(volume, &keys)
    }

    pub(crate) fn store(&self, volume: &str) -> Store {
        Store::new(TokioHost::seeded(1), Arc::new(self.backend(volume)))
    }

    pub(crate) async fn set(&self, changes: Value) {
        let request = reqwest::Client::new().post(format!("{}/_tarn/settings", self.endpoint));
        request.body(changes.to_string()).send().await.unwrap().error_for_status().unwrap();
    }

    pub(crate) async fn counters(&self, prefix: &str) -> Value {
        let response = reqwest::get(format!("{}/_tarn/counters/{prefix}", self.endpoint)).await;
        serde_json::from_slice(&response.unwrap().bytes().await.unwrap()).unwrap()
    }
}
