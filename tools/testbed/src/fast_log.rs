//! A second store, with its own address and keys, for a volume's fast log.

use std::fs;

use crate::{Testbed, VOLUME, succeed};

/// Where a testbed's volume keeps its fast log.
pub const FAST_LOG: &str = "s3://fast/logs";

const KEYS: [(&str, &str); 3] = [
    ("AWS_ACCESS_KEY_ID", "fast"),
    ("AWS_SECRET_ACCESS_KEY", "fast-secret"),
    ("AWS_REGION", "us-east-1"),
];

impl Testbed {
    /// Two quick stores, which hold an empty [`VOLUME`] and its [`FAST_LOG`].
    pub fn with_fast_log(tarn: &str) -> Self {
        Self::with_fast_log_at(tarn, VOLUME, &[])
    }

    pub(crate) fn with_fast_log_at(tarn: &str, url: &'static str, settings: &[&str]) -> Self {
        let mut testbed = Self::new(tarn, &["--latency-ms", "0-2"]);
        let flags = ["--profile", "express", "--latency-ms", "0-2"];
        testbed.log = Some(Box::new(Self::start(tarn, &flags, KEYS)));
        testbed.volume = url;
        succeed(testbed.tarn().args(["create", url, "--log", FAST_LOG]).args(settings));
        testbed
    }

    /// The second store.
    pub fn log_store(&self) -> &Self {
        self.log.as_ref().expect("the testbed has a fast log")
    }

    /// Deletes every object in this store.
    pub fn empty_store(&self) {
        for file in self.files_of_objects() {
            fs::remove_file(file).unwrap();
        }
    }

    pub(crate) fn variables_as_log(&self) -> impl Iterator<Item = (String, &str)> {
        let variables = KEYS.into_iter().chain([("AWS_ENDPOINT_URL", self.endpoint())]);
        variables.map(|(name, value)| (name.replace("AWS_", "TARN_LOG_"), value))
    }
}
