//! A store, an agent and a driver, with a method for each call.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::Child;

use tarn_csi::proto::controller_client::ControllerClient;
use tarn_csi::proto::node_client::NodeClient;
use tarn_csi::proto::volume_capability::access_mode::Mode;
use tarn_csi::proto::volume_capability::{AccessMode, MountVolume};
use tarn_csi::proto::*;
use tarn_testbed::{Testbed, wait_until};
use tonic::transport::{Channel, Endpoint};
use tonic::{Response, Status};

use crate::TARN;

pub(super) const SECRET: &str = "tarn-secret";
const DRIVER: &str = "csi --socket csi --agent agent --node worker";

pub(super) struct Driver {
    pub(super) testbed: Testbed,
    agent: Child,
    driver: Child,
}

fn map(pairs: [(&str, &str); 2]) -> BTreeMap<String, String> {
    pairs.map(|(name, value)| (name.into(), value.into())).into()
}

fn keys() -> BTreeMap<String, String> {
    map([("AWS_ACCESS_KEY_ID", "tarn"), ("AWS_SECRET_ACCESS_KEY", SECRET)])
}

fn at_least(required_bytes: i64) -> Option<CapacityRange> {
    Some(CapacityRange { required_bytes, limit_bytes: 0 })
}

/// What Kubernetes calls `ReadWriteMany`.
pub(super) fn shared(flags: &[&str]) -> VolumeCapability {
    let mount_flags = flags.iter().map(|flag| flag.to_string()).collect();
    VolumeCapability {
        mount: Some(MountVolume { mount_flags, ..MountVolume::default() }),
        access_mode: Some(AccessMode { mode: Mode::MultiNodeMultiWriter.into() }),
    }
}

pub(super) fn order(name: &str, bytes: i64) -> CreateVolumeRequest {
    CreateVolumeRequest {
        name: name.into(),
        capacity_range: at_least(bytes),
        volume_capabilities: vec![shared(&[])],
        parameters: map([("prefix", "s3://bucket/claims"), ("owner", "1000:2000")]),
        secrets: keys(),
        volume_content_source: None,
    }
}

/// Starts a command that listens at a socket of its own name.
fn start(testbed: &Testbed, words: &str) -> Child {
    let log = File::options().append(true).create(true).open(testbed.scratch().join("log"));
    let mut command = testbed.tarn();
    command.args(words.split(' ')).arg("--listen=127.0.0.1:0").env("RUST_LOG", "trace");
    let child = command.stderr(log.unwrap()).spawn().unwrap();
    let socket = testbed.scratch().join(words.split(' ').next().unwrap());
    wait_until("it listens", || UnixStream::connect(&socket).is_ok());
    child
}

impl Driver {
    pub(super) fn new() -> Self {
        let testbed = Testbed::with_volume(TARN);
        let agent = start(&testbed, "agent --socket agent --cache-dir cache --log-file log");
        Self { driver: start(&testbed, DRIVER), agent, testbed }
    }

    pub(super) fn restart(&mut self) {
        self.driver.kill().and(self.driver.wait()).unwrap();
        self.driver = start(&self.testbed, DRIVER);
    }

    pub(super) fn path(&self, name: &str) -> PathBuf {
        self.testbed.scratch().join(name)
    }

    fn text_of(&self, name: &str) -> String {
        self.path(name).display().to_string()
    }

    fn call<C, T>(
        &self,
        client: fn(Channel) -> C,
        call: impl AsyncFnOnce(&mut C) -> Result<Response<T>, Status>,
    ) -> Result<T, Status> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let endpoint = Endpoint::try_from(format!("unix://{}", self.text_of("csi"))).unwrap();
        runtime.block_on(async {
            Ok(call(&mut client(endpoint.connect().await.unwrap())).await?.into_inner())
        })
    }

    pub(super) fn create(&self, request: CreateVolumeRequest) -> Result<Volume, Status> {
        let answer = self.call(ControllerClient::new, async |it| it.create_volume(request).await);
        Ok(answer?.volume.unwrap())
    }

    pub(super) fn delete(&self, id: &str) -> Result<Empty, Status> {
        let request = DeleteVolumeRequest { volume_id: id.into(), secrets: keys() };
        self.call(ControllerClient::new, async |it| it.delete_volume(request).await)
    }

    pub(super) fn validate(&self, id: &str, capability: VolumeCapability) -> Result<bool, Status> {
        let request = ValidateVolumeCapabilitiesRequest {
            volume_id: id.into(),
            volume_capabilities: vec![capability],
            secrets: keys(),
        };
        let answer = self
            .call(ControllerClient::new, async |it| it.validate_volume_capabilities(request).await);
        Ok(answer?.confirmed.is_some())
    }

    pub(super) fn expand(&self, id: &str, bytes: i64) -> Result<i64, Status> {
        let (volume_id, capacity_range) = (id.into(), at_least(bytes));
        let request = ControllerExpandVolumeRequest { volume_id, capacity_range, secrets: keys() };
        let answer =
            self.call(ControllerClient::new, async |it| it.controller_expand_volume(request).await);
        Ok(answer?.capacity_bytes)
    }

    pub(super) fn snapshot(&self, id: &str, name: &str) -> Result<Snapshot, Status> {
        let (source_volume_id, name) = (id.into(), name.into());
        let request = CreateSnapshotRequest { source_volume_id, name, secrets: keys() };
        let answer = self.call(ControllerClient::new, async |it| it.create_snapshot(request).await);
        Ok(answer?.snapshot.unwrap())
    }

    pub(super) fn delete_snapshot(&self, id: &str) -> Result<Empty, Status> {
        let request = DeleteSnapshotRequest { snapshot_id: id.into(), secrets: keys() };
        self.call(ControllerClient::new, async |it| it.delete_snapshot(request).await)
    }

    pub(super) fn publication(&self, id: &str, name: &str) -> NodePublishVolumeRequest {
        NodePublishVolumeRequest {
            volume_id: id.into(),
            target_path: self.text_of(name),
            volume_capability: Some(shared(&["rejoin"])),
            readonly: false,
            secrets: keys(),
        }
    }

    pub(super) fn publish(&self, id: &str, name: &str) -> Result<Empty, Status> {
        self.publish_as(self.publication(id, name))
    }

    pub(super) fn publish_as(&self, request: NodePublishVolumeRequest) -> Result<Empty, Status> {
        self.call(NodeClient::new, async |it| it.node_publish_volume(request).await)
    }

    pub(super) fn unpublish(&self, id: &str, name: &str) -> Result<Empty, Status> {
        let request =
            NodeUnpublishVolumeRequest { volume_id: id.into(), target_path: self.text_of(name) };
        self.call(NodeClient::new, async |it| it.node_unpublish_volume(request).await)
    }

    pub(super) fn usage(&self, id: &str, name: &str) -> Result<Vec<VolumeUsage>, Status> {
        let request =
            NodeGetVolumeStatsRequest { volume_id: id.into(), volume_path: self.text_of(name) };
        Ok(self.call(NodeClient::new, async |it| it.node_get_volume_stats(request).await)?.usage)
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        for child in [&mut self.driver, &mut self.agent] {
            let _ = child.kill().and(child.wait());
        }
        let _ = self.testbed.tarn().args(["agent", "stop-mounts", "--socket", "agent"]).output();
    }
}
