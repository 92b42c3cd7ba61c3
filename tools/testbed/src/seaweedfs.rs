//! SeaweedFS as the store: an S3 server that we did not write.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::process::Command;

use serde_json::json;
use tempfile::TempDir;

use crate::{KEYS, Testbed, wait_until};

const ENDPOINT: &str = "http://127.0.0.1:8333";

impl Testbed {
    /// It takes its usual ports, so only one can run at a time.
    pub(crate) fn on_seaweedfs(tarn: &str, weed: &OsStr) -> Self {
        let scratch = TempDir::with_prefix("tarn-test-").unwrap();
        let [(_, user), (_, secret), (_, region)] = KEYS;
        // As on the local store, the key `reader` has the same secret and may not write.
        let identities = [(user, "Admin"), ("reader", "Read")].map(|(key, action)| {
            let credentials = [json!({ "accessKey": key, "secretKey": secret })];
            json!({ "name": key, "credentials": credentials, "actions": [action, "List"] })
        });
        let config = json!({ "identities": identities }).to_string();
        fs::write(scratch.path().join("s3.json"), config).unwrap();

        let mut store = Command::new(weed);
        store.args([
            "server",
            "-s3",
            "-s3.config=s3.json",
            "-dir=.",
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
        ]);
        store.args(["-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=100"]);
        let log = File::create(scratch.path().join("weed.log")).unwrap();
        let store = store.current_dir(scratch.path()).stderr(log).spawn().unwrap();

        let mut make_bucket = Command::new("curl");
        make_bucket.args(["--fail", "--request", "PUT", &format!("{ENDPOINT}/bucket")]);
        make_bucket.args(["--user", &format!("{user}:{secret}")]);
        make_bucket.args(["--aws-sigv4", &format!("aws:amz:{region}:s3")]);
        let testbed = Self { tarn: tarn.into(), scratch, store, endpoint: ENDPOINT.into() };
        wait_until("SeaweedFS has a bucket", || make_bucket.output().unwrap().status.success());
        testbed
    }
}
