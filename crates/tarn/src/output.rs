//! What a command prints.

use std::io::{self, ErrorKind, Write};

use crate::failure::Failure;

/// Prints `lines`. A reader that has seen enough, as `head` soon has, is no failure.
pub(crate) fn print(lines: impl IntoIterator<Item = String>) -> Result<(), Failure> {
    let mut output = io::stdout().lock();
    match lines.into_iter().try_for_each(|line| writeln!(output, "{line}")) {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}
