//! What an observer outside a `tarn run` was told.
//!
//! The run's program closes files that are numbered from 1, and tells of each by one channel.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::{OperationId, Time};

/// Holds what programs show in the volume. Its bytes name no operation, so no survey reads it.
pub(crate) const SIGNS: &str = "signs";

/// A way out of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Channel {
    /// `/dev/tty`.
    Terminal,
    Stdout,
    Stderr,
    /// An inherited pipe.
    Descriptor,
    /// Only the exit status, which every run has besides its own channel.
    Status,
    TcpOut,
    TcpIn,
    /// A connection for each file, with no bytes on it.
    Connects,
    Udp,
    Dns,
    UnixOut,
    UnixIn,
    Signal,
    /// An outsider looks on the run's own mount.
    Here(Sign),
    /// An outsider looks on another mount.
    There(Sign),
    /// A second run looks on another mount, and prints what it sees.
    Relayed(Sign),
}

/// How a count shows in the volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Sign {
    /// A directory with that name can be looked up.
    Lookup,
    /// It is listed.
    Listing,
    /// inotify reports it.
    Inotify,
    /// `tarn watch` reports it.
    Watch,
    /// A file that stays open has that size.
    Size,
    /// Its first byte reads as the count.
    Read,
    /// That byte is seen through a mapping.
    Mapping,
    /// That many of its bytes have been unlocked.
    Lock,
}

impl Channel {
    pub(crate) fn all() -> impl Iterator<Item = Self> {
        use Channel::*;
        use Sign::*;
        let descriptors = [Terminal, Stdout, Stderr, Descriptor, Status, Signal];
        let sockets = [TcpOut, TcpIn, Connects, Udp, Dns, UnixOut, UnixIn];
        let signs = [Lookup, Listing, Inotify, Watch, Size, Read, Mapping, Lock];
        let volume = [signs.map(Here), signs.map(There)].into_iter().flatten();
        descriptors.into_iter().chain(sockets).chain(volume).chain([Lookup, Lock].map(Relayed))
    }

    pub(crate) fn sign(self) -> Option<Sign> {
        match self {
            Self::Here(sign) | Self::There(sign) | Self::Relayed(sign) => Some(sign),
            _ => None,
        }
    }
}

/// What one run's program is to do.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Errand {
    /// A run is recorded as a batch, whose success promises the same.
    pub run: OperationId,
    pub channel: Channel,
    /// How many files it closes. Having done so, it exits with this number.
    pub files: u8,
}

impl Errand {
    pub(crate) fn file(&self, number: u8) -> String {
        format!("told/{}/{number}", self.run.0)
    }

    pub(crate) fn signs(&self) -> String {
        format!("{SIGNS}/{}", self.run.0)
    }
}

impl fmt::Display for Errand {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&serde_json::to_string(self).expect("an errand is plain data"))
    }
}

impl FromStr for Errand {
    type Err = serde_json::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        serde_json::from_str(text)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Hearing {
    pub errand: Errand,
    /// The node on whose mount the observer looked.
    pub looked_on: u32,
    /// When each number arrived.
    pub heard: Vec<(Time, u8)>,
    /// That of `tarn run`, unless it hung or died of a signal.
    pub status: Option<i32>,
    /// The program was still alive well after `tarn run` had exited.
    pub outlived: bool,
    /// Whatever was said besides numbers.
    pub remarks: Vec<String>,
}

impl Hearing {
    /// The status of a run that has been ended.
    pub(crate) const FAILED: i32 = 125;
}
