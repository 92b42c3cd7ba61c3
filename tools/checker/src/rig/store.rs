//! The local store, its fault controls, and its objects as any S3 client sees them.

use std::fs::File;
use std::path::Path;
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::Result;

use super::Options;
use super::network::{HUB_ADDRESS, STORE_PORT};
use crate::process;

const ENDPOINT: &str = "http://192.0.2.1:9000";
const BUCKET: &str = "checker";
const VOLUME: &str = "volume";

/// What every process in a rig must inherit.
pub(crate) const ENVIRONMENT: [(&str, &str); 7] = [
    ("AWS_ENDPOINT_URL", ENDPOINT),
    ("AWS_ACCESS_KEY_ID", "tarn"),
    ("AWS_SECRET_ACCESS_KEY", "tarn-secret"),
    ("AWS_REGION", "us-east-1"),
    ("AWS_ALLOW_HTTP", "true"),
    ("NO_PROXY", HUB_ADDRESS),
    ("no_proxy", HUB_ADDRESS),
];

pub(super) fn volume_url() -> String {
    format!("s3://{BUCKET}/{VOLUME}")
}

pub(super) struct Store(Child);

impl Store {
    pub(super) fn start(options: &Options, directory: &Path, log: &Path) -> Result<Self> {
        let log = File::create(log)?;
        let mut command = Command::new(&options.tarn);
        // No scenario cuts the power of the store's machine.
        command.args(["store", "--no-sync", "--listen", &format!("{HUB_ADDRESS}:{STORE_PORT}")]);
        command.args(["--profile", &options.profile]);
        let store =
            Self(command.arg("--dir").arg(directory).stdout(log.try_clone()?).stderr(log).spawn()?);
        curl("_tarn/settings", &["--retry", "5", "--retry-connrefused"])?;
        Ok(store)
    }

    pub(super) fn set(&self, setting: &str, value: impl std::fmt::Display) -> Result<()> {
        curl("_tarn/settings", &["--data", &format!(r#"{{"{setting}": {value}}}"#)]).map(drop)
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
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

fn signed(suffix: &str, flags: &[&str]) -> Result<String> {
    let signing = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "tarn:tarn-secret"];
    let unsigned_body = ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"];
    curl(&format!("{BUCKET}{suffix}"), &[&signing[..], &unsigned_body, flags].concat())
}

fn curl(path: &str, flags: &[&str]) -> Result<String> {
    let mut command = Command::new("curl");
    command.args(["--silent", "--show-error", "--fail-with-body"]).args(flags);
    process::run(command.arg(format!("{ENDPOINT}/{path}")), Duration::from_secs(60))
}
