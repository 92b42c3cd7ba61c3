//! `tarn agent`

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{self, PathBuf};

use bytesize::ByteSize;
use nix::unistd::Group;
use serde_json::json;
use tarn_api::{Agent, Mounted, RootOptions};

use super::mount::ROOT_CACHE_DIR;
use crate::agent::{self, Settings};
use crate::failure::Failure;
use crate::output::Format;
use crate::volume::NetworkArgs;

#[derive(clap::Args)]
#[command(after_help = "\
With TARN_AGENT set to its socket, `tarn mount` and `tarn umount` go through it. Each mount has a daemon
of its own, with its caller's keys. Stopping or killing the agent disturbs none of them.

Examples:
  tarn agent --socket /run/tarn-agent/socket --listen 0.0.0.0:7400-8399 --metrics-listen 127.0.0.1:9400
  export TARN_AGENT=/run/tarn-agent/socket
  tarn mount s3://workspaces/ws-42 /mnt/ws-42
  tarn agent events --json")]
pub(crate) struct Args {
    #[command(subcommand)]
    errand: Option<Errand>,
    /// The agent's socket, in a directory that only root can change
    #[arg(long, value_name = "PATH", global = true, env = Agent::VARIABLE)]
    #[arg(default_value = agent::SOCKET)]
    socket: PathBuf,
    // Lets a control plane run without root. It is off because root's daemons then read volumes
    // that the members can forge. Give it a service's group, and no tenant's. See `journal/agent.md`.
    /// Let this group use the socket too
    #[arg(long, value_parser = parse_group, requires_all = ["group_dir", "listen"])]
    group: Option<u32>,
    /// The directory, of root's, in which that group's mount points are made
    #[arg(long, value_name = "DIR", requires = "group")]
    group_dir: Option<PathBuf>,
    // Gains figures to alert on. It is off because the port has no authentication. Turn it on at an
    // address that tenants cannot reach. See `journal/agent.md`.
    /// Serve every mount's Prometheus metrics at http://ADDR/metrics, to anybody who can reach it
    #[arg(long, value_name = "ADDR")]
    metrics_listen: Option<SocketAddr>,
    #[command(flatten)]
    network: NetworkArgs,
    /// Where the mounts cache what is read
    #[arg(long, value_name = "DIR", default_value = ROOT_CACHE_DIR, value_parser = parse_path)]
    cache_dir: PathBuf,
    /// The most to keep there [default: up to a quarter of that disk]
    #[arg(long, value_name = "SIZE")]
    cache_size: Option<ByteSize>,
    /// Append the daemons' logs here [default: /var/log/tarn.log]
    #[arg(long, value_name = "FILE", value_parser = parse_path)]
    log_file: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Errand {
    /// List a running agent's mounts
    List(Format),
    /// Print its mounts, then `ready`, and then each mount, lapse, rejoin, death and unmount
    Events(Format),
    /// End all its mounts, even those that are in use, and wait until they have saved everything
    StopMounts,
}

fn parse_group(name: &str) -> Result<u32, &'static str> {
    let named = Group::from_name(name).ok().flatten().map(|group| group.gid.as_raw());
    // To `chown`, the last number means no change.
    named.or(name.parse().ok()).filter(|id| *id != u32::MAX).ok_or("there is no such group")
}

/// The daemons start in another directory, and are told of the path as text.
fn parse_path(path: &str) -> io::Result<PathBuf> {
    let path = path::absolute(path)?;
    path.to_str().map(PathBuf::from).ok_or_else(|| io::Error::other("it is not UTF-8"))
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    let agent = Agent::at(&args.socket);
    match args.errand {
        None => serve(args).map_err(|failure| failure.during("cannot run the agent")),
        Some(Errand::List(format)) => agent
            .list()
            .map_err(Failure)?
            .iter()
            .try_for_each(|it| format.report(it, [describe(it)])),
        Some(Errand::Events(format)) => follow(&agent, format),
        Some(Errand::StopMounts) => agent::stop_mounts(&args.socket),
    }
}

fn serve(args: Args) -> Result<(), Failure> {
    args.network.check()?;
    agent::serve(Settings {
        socket: args.socket,
        group: args.group.zip(args.group_dir),
        metrics: args.metrics_listen,
        defaults: RootOptions {
            cache_dir: Some(args.cache_dir),
            cache_size: args.cache_size.map(|size| size.0),
            log_file: args.log_file,
            listen: args.network.listen.map(|ports| ports.to_string()),
            advertise: args.network.advertise,
            ..RootOptions::default()
        },
    })
}

fn follow(agent: &Agent, format: Format) -> Result<(), Failure> {
    let mut next = agent.events().map_err(Failure)?;
    loop {
        let event = next().map_err(Failure)?;
        let mut columns = vec![event.time.clone(), format!("{:?}", event.event).to_lowercase()];
        columns.extend(event.mount.as_ref().map(describe));
        let line = if format.json { json!(event).to_string() } else { columns.join("\t") };
        if writeln!(io::stdout(), "{line}").is_err() {
            // Whoever was reading has seen enough.
            return Ok(());
        }
    }
}

/// The directory is quoted, so that no caller's choice of a name can forge a line.
fn describe(Mounted { url, directory, state, lapse, .. }: &Mounted) -> String {
    let state = format!("{state:?}").to_lowercase();
    let why = lapse.as_ref().map(|why| format!("\t{why}")).unwrap_or_default();
    format!("{url}\t{directory:?}\t{state}{why}")
}
