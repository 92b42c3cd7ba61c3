//! The local store, its fault controls, and its objects as any S3 client sees them.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};

use super::Options;
use super::network::{HUB_ADDRESS, LOG_PORT, STORE_PORT};
use crate::process;
use crate::scenario::Side;

const ENDPOINT: &str = "http://192.0.2.1:9000";
const LOG_ENDPOINT: &str = "http://192.0.2.1:9001";
const LOG_KEY: &str = "fast";
const BUCKET: &str = "checker";
const VOLUME: &str = "volume";

/// What every process in a rig must inherit.
pub(crate) const ENVIRONMENT: [(&str, &str); 14] = [
    ("TARN_LOG_ENDPOINT_URL", LOG_ENDPOINT),
    ("TARN_LOG_ACCESS_KEY_ID", LOG_KEY),
    ("TARN_LOG_SECRET_ACCESS_KEY", "tarn-secret"),
    ("AWS_ENDPOINT_URL", ENDPOINT),
    ("AWS_ACCESS_KEY_ID", "tarn"),
    ("AWS_SECRET_ACCESS_KEY", "tarn-secret"),
    ("AWS_REGION", "us-east-1"),
    ("AWS_ALLOW_HTTP", "true"),
    ("AZURE_STORAGE_ENDPOINT", "http://192.0.2.1:9000/tarn"),
    ("AZURE_STORAGE_ACCOUNT", "tarn"),
    ("AZURE_STORAGE_KEY", "dGFybi1zZWNyZXQ="),
    ("AZURE_ALLOW_HTTP", "true"),
    ("NO_PROXY", HUB_ADDRESS),
    ("no_proxy", HUB_ADDRESS),
];

pub(super) fn volume_url(options: &Options) -> String {
    let scheme = if options.azurite.is_some() { "az" } else { "s3" };
    format!("{scheme}://{BUCKET}/{VOLUME}")
}

pub(super) fn log_url() -> String {
    format!("s3://fast/{VOLUME}")
}

/// One `tarn store`.
pub(super) struct Store {
    pub side: Side,
    process: Child,
    endpoint: &'static str,
}

impl Store {
    pub(super) fn start(
        side: Side,
        options: &Options,
        scratch: &Path,
        evidence: &Path,
    ) -> Result<Self> {
        let mut command = Command::new(&options.tarn);
        let (name, endpoint, port, profile) = match side {
            Side::Main => ("store", ENDPOINT, STORE_PORT, options.profile.as_str()),
            Side::Log => {
                command.env("AWS_ACCESS_KEY_ID", LOG_KEY);
                ("log-store", LOG_ENDPOINT, LOG_PORT, "express")
            }
        };
        let log = File::create(evidence.join(name).with_extension("log"))?;
        if let (Side::Main, Some(script)) = (side, &options.azurite) {
            let mut command = Command::new(script);
            command
                .args([HUB_ADDRESS, &port.to_string(), BUCKET])
                .stdout(Stdio::piped())
                .stderr(log);
            let mut process = command.spawn()?;
            let greeting = process.stdout.take().and_then(|it| BufReader::new(it).lines().next());
            greeting.context("Azurite has not started")??;
            return Ok(Self { side, process, endpoint });
        }
        // No scenario cuts the power of the store's machine.
        command.args(["store", "--no-sync", "--listen", &format!("{HUB_ADDRESS}:{port}")]);
        command.args(["--profile", profile, "--dir"]).arg(scratch.join(name));
        let process = command.stdout(log.try_clone()?).stderr(log).spawn()?;
        let store = Self { side, process, endpoint };
        curl(&format!("{endpoint}/_tarn/settings"), &["--retry", "5", "--retry-connrefused"])?;
        Ok(store)
    }

    pub(super) fn set(&self, setting: &str, value: impl std::fmt::Display) -> Result<()> {
        let change = format!(r#"{{"{setting}": {value}}}"#);
        curl(&format!("{}/_tarn/settings", self.endpoint), &["--data", &change]).map(drop)
    }

    /// `None` restores the default, here and in `set_limit`.
    pub(super) fn set_latency(&self, milliseconds: Option<&str>) -> Result<()> {
        self.set("latency_ms", serde_json::json!(milliseconds))
    }

    pub(super) fn set_limit(&self, per_second: Option<u32>) -> Result<()> {
        self.set("writes_per_second", per_second.unwrap_or(3_500))?;
        self.set("reads_per_second", per_second.unwrap_or(5_500))
    }

    /// Up to a thousand keys of the volume's objects that are not empty.
    pub(super) fn keys(&self) -> Result<Vec<String>> {
        let listing = signed(&format!("?list-type=2&prefix={VOLUME}%2F"), &[])?;
        let objects = listing.split("<Contents>").filter(|entry| !entry.contains("<Size>0</Size>"));
        let key = |entry: &str| Some(entry.split_once("<Key>")?.1.split_once('<')?.0.to_owned());
        Ok(objects.filter_map(key).collect())
    }

    pub(super) fn download(&self, key: &str, file: &Path) -> Result<()> {
        signed(&format!("/{key}"), &["--output", &file.to_string_lossy()]).map(drop)
    }

    pub(super) fn upload(&self, key: &str, file: &Path) -> Result<()> {
        signed(&format!("/{key}"), &["--upload-file", &file.to_string_lossy()]).map(drop)
    }

    pub(super) fn delete(&self, key: &str) -> Result<()> {
        signed(&format!("/{key}"), &["--request", "DELETE"]).map(drop)
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        self.process.kill().ok();
        self.process.wait().ok();
    }
}

fn signed(suffix: &str, flags: &[&str]) -> Result<String> {
    let signing = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "tarn:tarn-secret"];
    let unsigned_body = ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"];
    curl(&format!("{ENDPOINT}/{BUCKET}{suffix}"), &[&signing[..], &unsigned_body, flags].concat())
}

fn curl(url: &str, flags: &[&str]) -> Result<String> {
    let mut command = Command::new("curl");
    command.args(["--silent", "--show-error", "--fail-with-body"]).args(flags);
    process::run(command.arg(url), Duration::from_secs(60))
}
