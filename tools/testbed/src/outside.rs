//! An S3 server that we did not write, as `scripts/test-stores.sh` starts them.

use std::process::Command;

use tempfile::TempDir;

use crate::{KEYS, Testbed, VOLUME, succeed};

impl Testbed {
    /// Clears away the last test's volume, so only one test can use the server at a time.
    pub(crate) fn outside(tarn: &str, endpoint: String) -> Self {
        let scratch = TempDir::with_prefix("tarn-test-").unwrap();
        let testbed = Self { tarn: tarn.into(), scratch, store: None, endpoint, log: None };
        // The head may list mounts that were killed, and `tarn destroy` would wait a minute for them.
        let head = VOLUME.replace("s3:/", &testbed.endpoint) + "/head";
        let [(_, user), (_, secret), (_, region)] = KEYS;
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--fail", "--noproxy", "*", "--request", "DELETE", &head]);
        curl.args(["--user", &format!("{user}:{secret}")]);
        curl.args(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]);
        succeed(curl.args(["--aws-sigv4", &format!("aws:amz:{region}:s3")]));
        // It fails if there was no volume.
        testbed.tarn().args(["destroy", VOLUME, "--yes"]).output().unwrap();
        testbed
    }
}
