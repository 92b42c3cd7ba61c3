//! What passes over the agent's socket: one [`Request`], and then each answer as a `Result`, all as lines of JSON.
//!
//! A client may be a release ahead of the agent, or behind. So names never change, and a new field has a default.
//! An agent refuses an option that it does not know, so a new one is sent only when it is set.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// What can be asked of the agent. Paths are absolute, and in the agent's mount namespace.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Request {
    /// Answered with null once the mount is usable.
    Mount(Box<MountRequest>),
    /// Answered with [`Unmounted`] once everything is saved.
    Unmount(PathBuf),
    /// Answered with whether the keys were new, once the mount uses them.
    Credentials {
        /// Where it is.
        directory: PathBuf,
        /// Those that hold its new keys for the store. Any others are passed over.
        variables: BTreeMap<String, String>,
    },
    /// Answered with a list of [`Mounted`].
    List,
    /// Answered with one [`Event`] after another.
    Events,
}

/// A mount to make. It holds keys, and so is not `Debug`.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MountRequest {
    /// The volume or the snapshot.
    pub url: String,
    /// Where to mount it.
    pub directory: PathBuf,
    /// The daemon's environment, with its keys. It gets none of the agent's.
    pub variables: BTreeMap<String, String>,
    /// Whether a key of client-side encryption is among those. An agent of release 0.2.0 would ignore that, and refuses this.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_key: bool,
    /// What any caller may choose.
    pub options: Options,
    /// What only root may.
    pub root_options: RootOptions,
}

impl MountRequest {
    /// A `cache_dir` for the mount on `directory` alone. The agent removes it once that mount has gone.
    pub fn own_cache(directory: &Path) -> PathBuf {
        directory.with_added_extension("tarn-cache")
    }
}

/// The flags of `tarn mount` that affect only that mount.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[expect(missing_docs, reason = "each is the flag of its name")]
pub struct Options {
    pub read_only: bool,
    pub async_close: bool,
    pub frugal: bool,
    pub rejoin: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub id_mapped: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub best_effort: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fork_of: Option<String>,
}

/// Those that name the machine's files and addresses, or spend its resources.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[expect(missing_docs, reason = "each is the flag of its name")]
pub struct RootOptions {
    pub cache_dir: Option<PathBuf>,
    pub cache_size: Option<u64>,
    pub pid_file: Option<PathBuf>,
    pub log_file: Option<PathBuf>,
    pub threads: Option<u8>,
    pub listen: Option<String>,
    pub advertise: Option<String>,
    pub metrics_listen: Option<SocketAddr>,
}

/// How a mount ended.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Unmounted {
    /// Whether there was only a dead mount to clear away.
    pub daemon_had_died: bool,
}

/// One of the agent's mounts, as it was up to a second ago.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mounted {
    /// The volume or the snapshot.
    pub url: String,
    /// Where it is mounted.
    pub directory: PathBuf,
    /// Who asked for it.
    pub user: u32,
    /// How it is.
    pub state: State,
    /// Why it has lapsed.
    pub lapse: Option<String>,
}

/// How a mount is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// Its daemon answers, and it has not lapsed.
    Serving,
    /// It refuses writes.
    Lapsed,
    /// Its daemon has not answered for some seconds.
    Silent,
    /// Its daemon has died.
    Dead,
    /// Something that only a later release knows.
    #[serde(other)]
    Other,
}

/// Something that has happened to a mount.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    /// When the agent reported it, in RFC 3339.
    pub time: String,
    /// What it was.
    pub event: Change,
    /// The mount, except in [`Change::Ready`].
    #[serde(flatten)]
    pub mount: Option<Mounted>,
}

/// What can happen to a mount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Change {
    /// The events so far have described the mounts as they were found. Those to come are news.
    Ready,
    /// It is there.
    Mounted,
    /// It has lost its right to write.
    Lapsed,
    /// It writes again.
    Rejoined,
    /// Its daemon has died, and the mount is still there.
    Died,
    /// It has gone.
    Unmounted,
    /// Something that only a later release knows.
    #[serde(other)]
    Other,
}
