//! What a run is asked to do, and how it can fail.

use std::io;
use std::os::fd::RawFd;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::unistd::{Gid, setgid, setgroups, setuid};
use serde::{Deserialize, Serialize};

use crate::user::User;

/// What a run's output waits for. Each call may block, and a failure to pass is final.
pub trait Barrier: Send + Sync + 'static {
    /// Returns once all that members have done or seen so far may be told.
    fn pass(&self) -> io::Result<()>;
    /// The same, for the command's exit status. If this fails and `pass` does not, only that status is lost.
    fn settle(&self) -> io::Result<()>;
    /// Returns once [`pass`](Self::pass) would fail.
    fn await_failure(&self) -> io::Error;
    /// Is called in the keeper, before that has any descendant.
    fn note_keeper(&self);
    /// Is called before members are killed, so that their deaths finish nothing that they had begun.
    fn abort(&self);
    /// Whether a member's call may have failed through no fault of its own.
    fn has_failed_call(&self) -> bool;
}

/// A user, with all its groups.
#[derive(Clone)]
pub struct Account {
    /// Its own ids.
    pub user: User,
    /// Its supplementary groups.
    pub groups: Vec<Gid>,
}

impl Account {
    /// Makes this process the user's. It may be called between `fork` and `exec`.
    pub fn assume(&self) -> io::Result<()> {
        setgroups(&self.groups)?;
        setgid(self.user.gid.into())?;
        Ok(setuid(self.user.uid.into())?)
    }
}

/// A command, and what it may reach without passing the gate.
pub struct Plan {
    /// It inherits this process's descriptors, or their stand-ins.
    pub command: Command,
    /// Whom it runs as, if not as the caller.
    pub account: Option<Account>,
    /// The device of a filesystem that holds back what members write by itself.
    pub gated_device: u64,
    /// Descriptors that the command inherits as they are.
    pub exempt_descriptors: Vec<RawFd>,
    /// Unix sockets outside the run that members may use.
    pub exempt_sockets: Vec<PathBuf>,
    /// The line to print when a member is refused any other.
    pub describe_refusal: fn(&Path) -> String,
}

/// Why a run has no exit status to give. Each text is the system's reason.
#[derive(Debug, Serialize, Deserialize)]
pub enum Failure {
    /// It did not start, for want of the privilege to make namespaces or to supervise calls.
    Unprivileged(String),
    /// It did not start, because another run or a container's runtime supervises this process's calls.
    Supervised,
    /// It did not start, because a member could store through this descriptor to pages that outsiders see.
    Mappable(RawFd),
    /// It did not start, because this descriptor, which is of the kind named, cannot be held.
    Unholdable(RawFd, String),
    /// It did not start for another reason.
    Setup(String),
    /// The command could not be executed, with this error number.
    Exec(i32),
    /// A barrier has failed. Every member has been killed.
    Shut(String),
    /// The keeper has died. Every member has been killed.
    KeeperDied,
    /// The caller would not wait for the last barrier. Every member has been killed.
    Abandoned,
    /// The command has ended, and some of what members wrote may be lost. The rest of the run goes on.
    Unsaved(String),
    /// The command has failed with this status, which may not be its own fault.
    Unserved(i32),
    /// The command has ended, but some of what it wrote to this descriptor could not be passed on.
    Unwritten(RawFd, String),
    /// The command has ended, a peer has not taken all that it was sent, and the keeper may not live to deliver it.
    Undelivered,
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Setup(error.to_string())
    }
}
