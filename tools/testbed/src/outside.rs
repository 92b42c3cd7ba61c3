//! An S3 server that we did not write, as `scripts/test-stores.sh` starts them.

use std::process::Command;

use tempfile::TempDir;

use crate::{KEYS, Testbed, VOLUME, succeed};

impl Testbed {
    /// Clears away the last test's objects, so only one test can use the server at a time.
    pub(crate) fn outside(tarn: &str, endpoint: String) -> Self {
        let volume = VOLUME.replace("s3:/", &endpoint);
        empty(volume.rsplit_once('/').unwrap().0);
        let scratch = TempDir::with_prefix("tarn-test-").unwrap();
        Self { tarn: tarn.into(), scratch, store: None, endpoint, volume: VOLUME, log: None }
    }
}

/// `tarn destroy` would wait for mounts that were killed, and would refuse a volume that has a snapshot.
fn empty(bucket: &str) {
    loop {
        let listing = succeed(curl().arg(bucket));
        let keys = listing.split("<Key>").skip(1).map(|rest| rest.split_once('<').unwrap().0);
        let objects = Vec::from_iter(keys.map(|key| format!("{bucket}/{key}")));
        if objects.is_empty() {
            return;
        }
        succeed(curl().args(["--request", "DELETE"]).args(objects));
    }
}

fn curl() -> Command {
    let [(_, user), (_, secret), (_, region)] = KEYS;
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--fail", "--fail-early", "--noproxy", "*"]);
    curl.args(["--user", &format!("{user}:{secret}")]);
    curl.args(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]);
    curl.args(["--aws-sigv4", &format!("aws:amz:{region}:s3")]);
    curl
}
