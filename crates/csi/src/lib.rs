//! A driver for Kubernetes, by the Container Storage Interface. See `journal/kubernetes.md`.
//!
//! It keeps no state and holds no mount, so it can be killed at any moment. The node's agent mounts for it, and the
//! `tarn` command does the rest. A volume's id is its URL, and a snapshot's is `URL@NAME`.

mod calls;
mod capability;
mod command;
mod controller;
mod identity;
mod names;
mod node;
mod snapshots;
mod volumes;

/// The messages, servers and clients of the interface.
#[allow(missing_docs, reason = "it is generated")]
pub mod proto {
    tonic::include_proto!("csi.v1");
}

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use tarn_api::Agent;
use tarn_cloud::Confinement;
use tokio::net::UnixListener;
use tonic::codegen::tokio_stream::wrappers::UnixListenerStream;
use tonic::transport::Server;

use crate::calls::Calls;
use crate::proto::controller_server::ControllerServer;
use crate::proto::identity_server::IdentityServer;
use crate::proto::node_server::NodeServer;

/// What a driver is told when it starts.
pub struct Settings {
    /// The node's name and its agent. Without them it mounts nothing.
    pub node: Option<(String, Agent)>,
    /// The `tarn` command.
    pub program: PathBuf,
    /// The flags by which a volume's mounts reach a command that joins them.
    pub network_flags: Vec<String>,
    /// The way to the store. A secret adds only keys, since a tenant may have written it.
    pub confinement: Confinement,
}

/// Answers the calls that come to `listener`, whose clients must all be trusted as root is.
pub async fn serve(listener: UnixListener, settings: Settings) -> io::Result<()> {
    let Settings { node, program, network_flags, confinement } = settings;
    let calls = Arc::new(Calls::new(confinement));
    let node = node.map(|(name, agent)| node::Service { name, agent, calls: calls.clone() });
    Server::builder()
        .add_service(IdentityServer::new(identity::Service))
        .add_service(ControllerServer::new(controller::Service { program, network_flags, calls }))
        .add_optional_service(node.map(NodeServer::new))
        .serve_with_incoming(UnixListenerStream::new(listener))
        .await
        .map_err(io::Error::other)
}
