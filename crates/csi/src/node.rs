//! The calls by which a kubelet gives volumes to pods.
//!
//! Nothing is staged: each pod has a mount of its own. A lapse thus ends with its pod, and the driver needs no privilege.

use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{StatVfs, StatVfsMountFlags, statvfs};
use tarn_api::{Agent, MountRequest};
use tarn_linux::mount_table::{MountEntry, resolve};
use tonic::{Code, Request, Response, Status};

use crate::calls::{Answer, Calls, missing, required, signed, status, unless};
use crate::proto::node_server::Node;
use crate::proto::node_service_capability::{Rpc, rpc};
use crate::proto::volume_usage::Unit;
use crate::proto::*;
use crate::{capability, names};

pub(crate) struct Service {
    pub(crate) name: String,
    pub(crate) agent: Agent,
    pub(crate) calls: Arc<Calls>,
}

#[tonic::async_trait]
impl Node for Service {
    async fn node_get_capabilities(
        &self,
        _: Request<Empty>,
    ) -> Answer<NodeGetCapabilitiesResponse> {
        let rpc = Some(Rpc { r#type: rpc::Type::GetVolumeStats.into() });
        let capabilities = vec![NodeServiceCapability { rpc }];
        Ok(Response::new(NodeGetCapabilitiesResponse { capabilities }))
    }

    async fn node_get_info(&self, _: Request<Empty>) -> Answer<NodeGetInfoResponse> {
        Ok(Response::new(NodeGetInfoResponse { node_id: self.name.clone() }))
    }

    async fn node_publish_volume(
        &self,
        request: Request<NodePublishVolumeRequest>,
    ) -> Answer<Empty> {
        let (asked, agent, calls) = (request.into_inner(), self.agent.clone(), self.calls.clone());
        let subject = asked.target_path.clone();
        let work = move || publish(&agent, &calls, asked).map(|()| Empty {});
        self.calls.alone("NodePublishVolume", subject, work).await
    }

    async fn node_unpublish_volume(
        &self,
        request: Request<NodeUnpublishVolumeRequest>,
    ) -> Answer<Empty> {
        let (asked, agent) = (request.into_inner(), self.agent.clone());
        let subject = asked.target_path.clone();
        let work = move || unpublish(&agent, &asked).map(|()| Empty {});
        self.calls.alone("NodeUnpublishVolume", subject, work).await
    }

    async fn node_get_volume_stats(
        &self,
        request: Request<NodeGetVolumeStatsRequest>,
    ) -> Answer<NodeGetVolumeStatsResponse> {
        let asked = request.into_inner();
        // A daemon that is paused then holds one thread, and does not keep its pod from being deleted.
        let subject = format!("the usage of {}", asked.volume_path);
        self.calls.alone("NodeGetVolumeStats", subject, move || measure(&asked)).await
    }
}

fn publish(agent: &Agent, calls: &Calls, asked: NodePublishVolumeRequest) -> Result<(), Status> {
    let directory = target(&asked.target_path)?;
    let capability = asked.volume_capability.ok_or_else(|| missing("volume_capability"))?;
    let mut options = capability::options(&capability)?;
    let is_read_only = options.read_only || asked.readonly;
    // The options are those of all the volume's pods, and a reader has nothing to rejoin.
    (options.read_only, options.rejoin) = (is_read_only, options.rejoin && !is_read_only);
    let (variables, url) =
        (calls.variables(asked.secrets)?, names::url("volume_id", &asked.volume_id)?);

    let made = DirBuilder::new().mode(0o750).recursive(true).create(directory);
    // What is in the way may be a dead mount, which the agent clears away.
    unless(Code::AlreadyExists, made.map_err(|error| at(directory, error)))?;
    let request = MountRequest {
        url: url.clone(),
        directory: directory.into(),
        variables: variables.clone(),
        has_key: variables.contains_key(tarn_cloud::KEY_VARIABLE),
        options,
        ..MountRequest::default()
    };
    if unless(Code::AlreadyExists, agent.mount(request).map_err(status))?.is_some() {
        return Ok(());
    }
    // The kubelet repeats this call about once a minute, with the secret as it is by then. A daemon that is paused
    // fails this in seconds, and one whose keys have been revoked could not answer what follows.
    if mount_at(directory)?.is_some_and(|entry| entry.may_be_of(&url)) {
        agent.give_keys(directory, variables).map_err(status)?;
    }
    // A prefix may have an `@` too, but no snapshot's name has a slash.
    let is_read_only = is_read_only || url.rsplit_once('@').is_some_and(|it| !it.1.contains('/'));
    match unless(Code::NotFound, inspect(&url, directory))? {
        Some(found) if found.f_flag.contains(StatVfsMountFlags::RDONLY) == is_read_only => Ok(()),
        _ => Err(Status::already_exists(format!("{directory:?} has a different mount"))),
    }
}

/// Returns once all that the pod wrote is saved. It leaves another volume's mount alone.
fn unpublish(agent: &Agent, asked: &NodeUnpublishVolumeRequest) -> Result<(), Status> {
    required("volume_id", &asked.volume_id)?;
    let directory = target(&asked.target_path)?;
    let url = names::url("volume_id", &asked.volume_id).unwrap_or_default();
    if unless(Code::NotFound, mount_at(directory))?
        .flatten()
        .is_some_and(|entry| !entry.may_be_of(&url))
    {
        return Ok(());
    }
    unless(Code::NotFound, agent.unmount(directory).map_err(status))?;
    remove_cache(directory)?;
    unless(Code::NotFound, fs::remove_dir(directory).map_err(|it| at(directory, it))).map(drop)
}

/// An earlier driver gave each pod a cache of its own. The agent removes that, unless the machine has restarted since the mount was made.
fn remove_cache(directory: &Path) -> Result<(), Status> {
    let cache = MountRequest::own_cache(directory);
    unless(Code::NotFound, fs::remove_dir_all(&cache).map_err(|it| at(&cache, it))).map(drop)
}

fn measure(asked: &NodeGetVolumeStatsRequest) -> Result<NodeGetVolumeStatsResponse, Status> {
    let directory = Path::new(required("volume_path", &asked.volume_path)?);
    let found = inspect(&names::url("volume_id", &asked.volume_id)?, directory)?;
    let usage = |unit: Unit, each: u64, total: u64, free: u64| {
        let [total, available, used] =
            [total, free, total.saturating_sub(free)].map(|it| signed(it.saturating_mul(each)));
        VolumeUsage { total, available, used, unit: unit.into() }
    };
    let bytes = usage(Unit::Bytes, found.f_frsize, found.f_blocks, found.f_bfree);
    let inodes = usage(Unit::Inodes, 1, found.f_files, found.f_ffree);
    Ok(NodeGetVolumeStatsResponse { usage: vec![bytes, inodes] })
}

/// Asks the mount of `url` on `directory` how it is. Its daemon answers from its tallies, and walks nothing.
fn inspect(url: &str, directory: &Path) -> Result<StatVfs, Status> {
    match mount_at(directory)? {
        Some(entry) if entry.may_be_of(url) => {
            statvfs(directory).map_err(|error| at(directory, error.into()))
        }
        _ => Err(Status::not_found(format!("{url} is not mounted at {directory:?}"))),
    }
}

fn mount_at(directory: &Path) -> Result<Option<MountEntry>, Status> {
    let entry = resolve(directory).and_then(|resolved| MountEntry::at(&resolved));
    entry.map_err(|error| at(directory, error))
}

fn target(path: &str) -> Result<&Path, Status> {
    let path = Some(Path::new(required("target_path", path)?)).filter(|it| it.is_absolute());
    path.ok_or_else(|| Status::invalid_argument("target_path is not absolute"))
}

fn at(path: &Path, error: io::Error) -> Status {
    let code = match error.kind() {
        ErrorKind::NotFound => Code::NotFound,
        ErrorKind::AlreadyExists => Code::AlreadyExists,
        _ => Code::Internal,
    };
    Status::new(code, format!("{path:?}: {error}"))
}
