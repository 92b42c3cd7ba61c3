//! A bridge with the store on it, and a network namespace for each node.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};

use crate::process;
use crate::scenario::{Direction, Remote};
use crate::session::RESOLVER;

/// Where the store, the surveyor and Tarn's other commands are.
pub(super) const HUB_ADDRESS: &str = "192.0.2.1";
pub(super) const STORE_PORT: u16 = 9000;
pub(super) const LOG_PORT: u16 = 9001;

pub(super) fn address(node: u32) -> String {
    format!("192.0.2.{}", node + 10)
}

pub(super) fn launcher(node: u32) -> Vec<String> {
    vec!["nsenter".into(), format!("--net=/run/netns/node{node}")]
}

pub(super) fn build(nodes: u32) -> Result<()> {
    let mut script = format!(
        "mkdir -p /run/netns; mount -t tmpfs none /run/netns; mount -t tmpfs none /dev/shm
         ip link set lo up; ip link add hub type bridge
         ip address add {HUB_ADDRESS}/24 dev hub; ip link set hub address 02:00:00:00:00:01 up"
    );
    for node in 0..nodes {
        let (name, address) = (format!("node{node}"), address(node));
        script += &format!(
            "\nip netns add {name}; ip link add {name} type veth peer name eth0 netns {name}
             ip link set {name} master hub up; ip -n {name} address add {address}/24 dev eth0
             ip -n {name} link set eth0 up; ip -n {name} link set lo up"
        );
    }
    shell(&script).context("cannot build the network; it needs root, iproute2 and nftables")
}

/// Has every program in the rig ask the observer of runs for names.
pub(super) fn redirect_lookups() -> Result<()> {
    shell(&format!(
        "cd /dev/shm; echo 'nameserver {RESOLVER}' >resolv.conf; echo 'hosts: dns' >nsswitch.conf
         for file in resolv.conf nsswitch.conf; do mount --bind $file /etc/$file; done"
    ))
}

/// Drops packets where they arrive, so that no sender is told, as in a real partition.
pub(super) fn cut(node: u32, remote: Remote, direction: Direction, steward: u32) -> Result<()> {
    let steward = address(steward);
    let stores = format!("{{ {STORE_PORT}, {LOG_PORT} }}");
    let rule = |field: char| match remote {
        Remote::Store => format!("tcp {field}port {stores} drop;"),
        Remote::Log => format!("tcp {field}port {LOG_PORT} drop;"),
        Remote::Peers => format!("tcp {field}port {stores} accept; meta protocol ip drop;"),
        Remote::Steward => format!("ip {field}addr {steward} drop;"),
        Remote::OtherPeers => format!("ip {field}addr != {{ {steward}, {HUB_ADDRESS} }} drop;"),
        Remote::Everyone => "meta protocol ip drop;".into(),
    };
    let drop_at = |place: &str, device: &str, field| {
        let hook = format!("type filter hook ingress device {device} priority 0;");
        let table = format!("table netdev cut{node} {{ chain cut {{ {hook} {} }}; }}", rule(field));
        shell(&format!("echo '{table}' | {place} nft -f -"))
    };
    if matches!(direction, Direction::Inbound | Direction::Both) {
        drop_at(&launcher(node).join(" "), "eth0", 's')?;
    }
    if matches!(direction, Direction::Outbound | Direction::Both) {
        drop_at("", &format!("node{node}"), 'd')?;
    }
    Ok(())
}

pub(super) fn heal(node: u32) -> Result<()> {
    let remove = format!("nft 'add table netdev cut{node}; delete table netdev cut{node}'");
    shell(&format!("{remove}; {} {remove}", launcher(node).join(" ")))
}

fn shell(script: &str) -> Result<()> {
    process::run(Command::new("sh").args(["-ec", script]), Duration::from_secs(120)).map(drop)
}
