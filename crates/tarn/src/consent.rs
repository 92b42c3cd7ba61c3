//! Asking before something is deleted for good.

use std::io::{self, IsTerminal};

use crate::failure::Failure;

/// Fails unless the person at the terminal says yes.
pub(crate) fn ask(question: &str) -> Result<(), Failure> {
    if !io::stdin().is_terminal() {
        return Err(
            Failure::new("there is no terminal to ask on").hint("Pass --yes if you mean it.")
        );
    }
    eprint!("{question} [y/N] ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    match answer.trim().to_lowercase().as_str() {
        "y" | "yes" => Ok(()),
        _ => Err(Failure::new("you did not say yes")),
    }
}
