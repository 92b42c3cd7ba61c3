//! Passing other mounts' commits on to the kernel, for the calls that it answers without asking.

use std::collections::BTreeSet;

use futures::future::join_all;
use tarn_fs::{Alert, Alerts};

use super::Adapter;

impl Adapter {
    pub(super) async fn heed_alerts(&'static self, mut alerts: Alerts) {
        while let Some(alert) = alerts.recv().await {
            // One file's trouble must not hold up the others.
            tokio::spawn(self.heed(alert));
        }
    }

    async fn heed(&'static self, alert: Alert) {
        let files: BTreeSet<_> = match &alert.files {
            Some(files) => files.iter().copied().collect(),
            None => self.files.lock().values().map(|file| file.ino).collect(),
        };
        let being_read = files.into_iter().filter(|ino| self.nodes.is_open_to_read(*ino));
        // If the steward cannot be reached, there is another alert when it can.
        join_all(being_read.map(|ino| self.catch_up(ino.into(), None))).await;
        drop(alert);
    }
}
