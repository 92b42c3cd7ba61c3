//! The run's network: a namespace with no way out but the keeper's relays.

use std::io;
use std::path::PathBuf;

use crate::gate::Gate;

/// Whom the command runs as.
#[derive(Clone, Copy, Debug)]
pub struct User {
    /// Its user id.
    pub uid: u32,
    /// Its group id.
    pub gid: u32,
}

/// What a run's network may do.
pub struct NetworkOptions {
    /// Unix sockets outside the run that members may use, unheld.
    pub exempt_sockets: Vec<PathBuf>,
    /// Who owns the sockets outside, as a firewall sees them, if not the keeper.
    pub user: Option<User>,
    /// Told of each Unix socket outside the run that a member is refused, once.
    pub on_refusal: Box<dyn Fn(&std::path::Path) + Send + Sync>,
}

/// A run's network.
pub struct Network;

impl Network {
    /// Makes the namespace, and serves it on the current runtime.
    pub async fn start(_gate: Gate, _options: NetworkOptions) -> io::Result<Network> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// A step for `pre_exec` that makes the child a member.
    pub fn entrance(&self) -> impl Fn() -> io::Result<()> + Send + Sync + 'static {
        || Err(io::ErrorKind::Unsupported.into())
    }

    /// Waits until all that members have sent has left. Call it once the last has ended.
    pub async fn drain(&self) {}
}
