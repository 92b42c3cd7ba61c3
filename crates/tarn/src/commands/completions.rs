//! `tarn completions`

use clap_complete::Shell;

use crate::failure::Failure;
use crate::output;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tarn completions bash > /usr/share/bash-completion/completions/tarn
  tarn completions fish > ~/.config/fish/completions/tarn.fish")]
pub(crate) struct Args {
    /// The shell to complete for
    shell: Shell,
}

pub(crate) fn run(Args { shell }: Args, mut grammar: clap::Command) -> Result<(), Failure> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut grammar, "tarn", &mut script);
    output::print(String::from_utf8_lossy(&script).lines().map(String::from))
}
