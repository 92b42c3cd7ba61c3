//! `tarn csi`

use std::env;
use std::path::PathBuf;

use clap::builder::NonEmptyStringValueParser;
use tarn_api::Agent;
use tarn_cloud::{Confinement, StoreConfig};
use tarn_csi::Settings;
use tokio::net::UnixListener;
use tokio::signal::unix::{SignalKind, signal};

use crate::failure::Failure;
use crate::volume::NetworkArgs;
use crate::{agent, keys, runtime};

#[derive(clap::Args)]
#[command(after_help = "\
It holds no mount, so stopping it disturbs no pod. Keys come with each call, from a secret. The store is
chosen by this command's environment. packaging/kubernetes has the manifests that run it.

Examples:
  tarn csi --socket /var/lib/kubelet/plugins/csi.tarn/socket --node worker-7
  tarn csi --socket /csi/socket --listen 0.0.0.0:7400-8399")]
pub(crate) struct Args {
    /// Where to listen for gRPC calls, from this user alone
    #[arg(long, value_name = "PATH")]
    socket: PathBuf,
    /// The name of this node, on which it then mounts volumes through the agent
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    node: Option<String>,
    /// The socket of this node's agent
    #[arg(long, value_name = "PATH", env = Agent::VARIABLE, default_value = agent::SOCKET)]
    agent: PathBuf,
    // Setting a quota joins the volume, as one more mount.
    #[command(flatten)]
    network: NetworkArgs,
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    serve(args).map_err(|failure| failure.during("cannot run the driver"))
}

fn serve(Args { socket, node, agent, network }: Args) -> Result<(), Failure> {
    network.check()?;
    // Its volumes would be made in the clear, without a word.
    if keys::are_in_environment() {
        return Err(Failure::new("the driver takes no key of its own for encrypting volumes")
            .hint("Put TARN_KEY in each tenant's secret, and unset it, TARN_KEY_FILE and TARN_KEY_COMMAND here."));
    }
    let listen = network.listen.map(|ports| format!("--listen={ports}"));
    let advertise = network.advertise.map(|host| format!("--advertise={host}"));
    let settings = Settings {
        node: node.map(|name| (name, Agent::at(agent))),
        program: env::current_exe()?,
        network_flags: listen.into_iter().chain(advertise).collect(),
        confinement: Confinement::to(StoreConfig::from_env()),
    };
    let (listener, _lock) = agent::socket::listen(&socket, None)?;
    listener.set_nonblocking(true)?;
    runtime::on_few_cores(async {
        // The first process of a container gets only the signals that it handles.
        let mut stop = signal(SignalKind::terminate())?;
        let serving = tarn_csi::serve(UnixListener::from_std(listener)?, settings);
        tracing::info!(?socket, "the driver is listening");
        tokio::select! {
            served = serving => served?,
            _ = stop.recv() => {}
        }
        Ok(())
    })
}
