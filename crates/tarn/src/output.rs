//! What a command prints.

use std::io::{self, ErrorKind, Write};
use std::time::{Duration, SystemTime};

use jiff::Timestamp;
use serde::Serialize;

use crate::failure::Failure;

/// Whether a command reports to a person or to a program.
#[derive(Clone, Copy, clap::Args)]
pub(crate) struct Format {
    /// Report in JSON on standard output, one object to a line
    #[arg(long)]
    pub(crate) json: bool,
}

impl Format {
    /// Prints the answer that the command was run for.
    pub(crate) fn report(
        self,
        json: impl Serialize,
        text: impl IntoIterator<Item = String>,
    ) -> Result<(), Failure> {
        match self.json {
            true => print([serde_json::to_string(&json).map_err(Failure::new)?]),
            false => print(text),
        }
    }

    /// Says what the command has done. For a person that is a remark, on standard error.
    pub(crate) fn confirm(
        self,
        json: impl Serialize,
        text: impl IntoIterator<Item = String>,
    ) -> Result<(), Failure> {
        if !self.json {
            text.into_iter().for_each(|line| eprintln!("{line}"));
        }
        self.report(json, [])
    }
}

/// A time in RFC 3339, in UTC and to the second, unless it is beyond the year 9999.
pub(crate) fn time(time: SystemTime) -> Option<String> {
    Some(format!("{:.0}", Timestamp::try_from(time).ok()?))
}

/// The same for the time that was `age` ago.
pub(crate) fn time_ago(age: Duration) -> Option<String> {
    time(SystemTime::now().checked_sub(age)?)
}

/// Prints `lines`. A reader that has seen enough, as `head` soon has, is no failure.
pub(crate) fn print(lines: impl IntoIterator<Item = String>) -> Result<(), Failure> {
    let mut output = io::stdout().lock();
    match lines.into_iter().try_for_each(|line| writeln!(output, "{line}")) {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}
