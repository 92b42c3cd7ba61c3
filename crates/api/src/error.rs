//! A failure, in the form in which it passes between processes.

use std::fmt;
use std::process::Output;

use serde::{Deserialize, Serialize};

/// What a program can do about a failure. Each number is a command's exit status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    /// There is no such volume, snapshot, mount or mark.
    Absent = 3,
    /// The name or the directory is taken.
    Exists = 4,
    /// These keys, this user or this release may not do that. Trying again will not help.
    Refused = 5,
    /// Something is using it. It may work once that has ended.
    Busy = 6,
    /// The store, the steward, the daemon or the agent did not answer. The request may have taken effect.
    Unreachable = 7,
    /// A merge has met a path that both sides have changed.
    Conflict = 8,
    /// Anything else, including a kind that only a later release knows.
    #[serde(other)]
    Other = 1,
}

impl Kind {
    /// The kind that a command's exit status stands for.
    pub fn of_status(status: Option<i32>) -> Self {
        let kinds = [
            Self::Absent,
            Self::Exists,
            Self::Refused,
            Self::Busy,
            Self::Unreachable,
            Self::Conflict,
        ];
        kinds.into_iter().find(|kind| Some(*kind as i32) == status).unwrap_or(Self::Other)
    }
}

/// Shown as an `Error:` line and any number of `Hint:` lines.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Error {
    /// For programs.
    pub kind: Kind,
    /// What failed, and why.
    pub message: String,
    /// What to try.
    pub hints: Vec<String>,
}

impl Error {
    /// One with no hints.
    pub fn new(kind: Kind, message: impl fmt::Display) -> Self {
        Self { kind, message: message.to_string(), hints: Vec::new() }
    }

    /// That of a `tarn` command which has failed. Its hints stay in the message.
    pub fn of_command(Output { status, stderr, .. }: &Output) -> Self {
        let kind = Kind::of_status(status.code());
        match String::from_utf8_lossy(stderr).trim_end() {
            "" => Self::new(kind, format!("the command was ended ({status})")),
            said => Self::new(kind, said.strip_prefix("Error: ").unwrap_or(said)),
        }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Error: {}", self.message)?;
        self.hints.iter().try_for_each(|hint| write!(formatter, "\nHint: {hint}"))
    }
}

impl std::error::Error for Error {}
